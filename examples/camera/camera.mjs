import { readFile, writeFile } from "node:fs/promises";
import { Gateway, parseManifest } from "tallyport-verifier";

const { GATEWAY_URL = "", TOKEN = "" } = process.env;
const gateway = new Gateway(GATEWAY_URL, TOKEN, await parseManifest(await readFile("port/consortium.toml")));
const certificate = await gateway.submit({ input: await readFile("samples/plate.png"), kernel: "plate-read", reference: "MSKU1234565" });
await writeFile("plate.json", certificate.content);
console.log(certificate.output);
