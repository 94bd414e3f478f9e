// Usage: node verify.mjs MANIFEST CERTIFICATE... It prints the status of each certificate, and fails at an invalid one.
import { readFileSync } from "node:fs";
import { parseManifest, verifyProof } from "../../../js/src/index.js";

const [manifestPath, ...paths] = process.argv.slice(2);
const manifest = await parseManifest(readFileSync(manifestPath));
for (const path of paths) console.log((await verifyProof(manifest, readFileSync(path))).status);
