// The verifier's public API. docs/verifier.md has an example.
export { VerificationError } from "./bytes.js";
export { parseManifest } from "./manifest.js";
export { verifyConsortiumID, verifyProof } from "./proof.js";
export { summarizeProof } from "./summary.js";
