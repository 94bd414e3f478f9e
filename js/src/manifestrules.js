// The rules on a manifest's values. They equal Go's: both run internal/config/testdata/manifest-edits.json.
import { decodeHex, encodeHex, requireCondition } from "./bytes.js";
import { TAGS, encodeLayout } from "./layout.js";
import { hasPrimeOrder, isSignatureValid } from "./signature.js";

/** @param {import("./manifest.js").Manifest} manifest */
export async function checkManifest({ id, owners, kernels }) {
  const seenKeys = new Set();
  for (const owner of owners) {
    for (const keyName of /** @type {const} */ (["root_key", "seat_signing_key", "seat_tls_key"])) {
      const [key, label] = [owner[keyName], `manifest: ${keyName} of ${owner.name}`];
      requireCondition(hasPrimeOrder(key), `${label} is not an Ed25519 key of prime order`);
      requireCondition(!seenKeys.has(encodeHex(key)), `${label} repeats another key`);
      seenKeys.add(encodeHex(key));
    }
    const port = Number(/^(?:[\w.%-]*|\[[\w.%:-]*\]):(\d+)$/.exec(owner.seat_address)?.[1]);
    requireCondition(port >= 1 && port <= 65535, `manifest: seat_address of ${owner.name} must be host:port`);
    requireCondition(owner.worker_networks.length > 0, `manifest: ${owner.name} has no worker network`);
    const isUnsigned = /^0*$/.test(owner.approval);
    requireCondition(
      isUnsigned || (await isSignatureValid(owner.root_key, encodeLayout(TAGS.approval, id, []), decodeHex(owner.approval))),
      `manifest: approval of ${owner.name} does not match; the manifest changed after it was signed`,
    );
  }
  const kernelCount = new Set(kernels.map(({ name, version }) => `${name}/${version}`)).size;
  requireCondition(kernelCount > 0 && kernelCount === kernels.length, "manifest must have a kernel, and no version twice");
  for (const kernel of kernels) {
    requireCondition(kernel.min_cost_ms <= kernel.max_cost_ms, `manifest: min_cost_ms of ${kernel.name} exceeds max_cost_ms`);
    requireCondition(
      [kernel.memory_mib, kernel.vectors.length].every((value) => value > 0 === isUserKernel(kernel)),
      `manifest: digest, memory_mib and vectors of ${kernel.name} must be set together`,
    );
    requireCondition(isUserKernel(kernel) || !hasJobLimits(kernel), `manifest: ${kernel.name} has max_output_bytes or max_named_inputs, but no digest`);
    requireCondition(kernel.max_output_bytes === 0 || kernel.max_output_bytes > 1024, `manifest: max_output_bytes of ${kernel.name} must exceed 1024`);
  }
}

/** @param {{ digest: Uint8Array }} kernel */
export function isUserKernel({ digest }) {
  return digest.some((byte) => byte !== 0);
}

/** @param {{ max_output_bytes: number, max_named_inputs: number }} kernel */
export function hasJobLimits(kernel) {
  return kernel.max_output_bytes !== 0 || kernel.max_named_inputs !== 0;
}
