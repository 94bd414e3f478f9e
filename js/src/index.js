// The package's public API. docs/verifier.md and docs/clients.md have examples.
export { VerificationError } from "./bytes.js";
export { Gateway, GatewayError } from "./gateway.js";
export { verifyJob } from "./job.js";
export { parseManifest } from "./manifest.js";
export { verifyConsortiumID, verifyProof } from "./proof.js";
export { summarizeProof } from "./summary.js";
