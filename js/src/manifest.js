import { encodeHex, requireCondition } from "./bytes.js";
import { TAGS, encodeLayout, encodeList, encodeText, encodeU16, encodeU32, encodeU8 } from "./layout.js";
import { computeDigest } from "./merkle.js";
import { decodeNetwork } from "./network.js";
import { decodeDigest, decodeName, decodeU16, decodeU32, decodeU8, decodeVersion } from "./schema.js";
import { defineList, defineObject, defineString, defineText } from "./schema.js";
import { hasPrimeOrder } from "./signature.js";
import { parseTOML } from "./toml.js";

/** @typedef {ReturnType<typeof decodeManifest>} ManifestFields */
/** @typedef {ManifestFields & {id: import("./bytes.js").Bytes}} Manifest */

export const OWNER_COUNT = 7;

const decodeManifestOwner = defineObject(
  {
    name: decodeName,
    root_key: decodeDigest,
    seat_signing_key: decodeDigest,
    seat_tls_key: decodeDigest,
    seat_address: defineText(1024),
    contracted_slots: decodeU32,
    max_devices: decodeU32,
    max_workers: decodeU16,
    worker_networks: defineList(255, decodeNetwork),
    approval: defineString(/^([0-9a-f]{128})?$/, "128 lowercase hexadecimal digits"),
  },
  { seat_address: "", approval: "" },
);

const decodeManifestKernel = defineObject(
  {
    name: decodeName,
    version: decodeU16,
    min_cost_ms: decodeU32,
    max_cost_ms: decodeU32,
    max_input_bytes: decodeU32,
    input_cost_ms_per_mib: decodeU16,
  },
  { version: 0, min_cost_ms: 0, max_cost_ms: 0, max_input_bytes: 0, input_cost_ms_per_mib: 0 },
);

const decodeManifest = defineObject({
  format_version: decodeVersion,
  name: decodeName,
  rules_version: decodeU16,
  gc_depth_rounds: decodeU32,
  leaders_per_round: decodeU8,
  snapshot_interval_ms: decodeU32,
  owners: defineList(OWNER_COUNT, decodeManifestOwner),
  kernels: defineList(255, decodeManifestKernel),
});

/**
 * Parses a manifest's TOML file and computes its consortium ID. Approvals are not checked: the keys
 * that would check them are in the same file, so only the ID can establish trust.
 * @param {Uint8Array} content
 * @returns {Promise<Manifest>}
 */
export async function parseManifest(content) {
  const fields = decodeManifest(parseTOML(content), "manifest");
  const { owners } = fields;
  const nameCount = new Set(owners.map((owner) => owner.name)).size;
  requireCondition(nameCount === OWNER_COUNT, `manifest has ${nameCount} distinct owners, expected ${OWNER_COUNT}`);
  const seenKeys = new Set();
  for (const owner of owners) {
    for (const keyName of /** @type {const} */ (["root_key", "seat_signing_key", "seat_tls_key"])) {
      const [key, label] = [owner[keyName], `manifest: ${keyName} of ${owner.name}`];
      requireCondition(hasPrimeOrder(key), `${label} is not an Ed25519 key of prime order`);
      requireCondition(!seenKeys.has(encodeHex(key)), `${label} repeats another key`);
      seenKeys.add(encodeHex(key));
    }
  }
  return { ...fields, id: await computeDigest(encodeManifest(fields)) };
}

/** @param {ManifestFields} manifest */
export function encodeManifest(manifest) {
  return encodeLayout(TAGS.manifest, new Uint8Array(32), [
    encodeText(manifest.name),
    encodeU16(manifest.rules_version),
    encodeU32(manifest.gc_depth_rounds),
    encodeU8(manifest.leaders_per_round),
    encodeU32(manifest.snapshot_interval_ms),
    ...manifest.owners.flatMap((owner) => [
      encodeText(owner.name),
      owner.root_key,
      owner.seat_signing_key,
      owner.seat_tls_key,
      encodeU32(owner.contracted_slots),
      encodeU32(owner.max_devices),
      encodeU16(owner.max_workers),
      encodeList(owner.worker_networks, (network) => [encodeU8(network.length), network]),
    ]),
    encodeList(manifest.kernels, (kernel) => [
      encodeText(kernel.name),
      encodeU16(kernel.version),
      encodeU32(kernel.min_cost_ms),
      encodeU32(kernel.max_cost_ms),
      encodeU32(kernel.max_input_bytes),
      encodeU16(kernel.input_cost_ms_per_mib),
    ]),
  ]);
}

/**
 * @param {Manifest} manifest
 * @param {string} name
 */
export function getOwnerIndex(manifest, name) {
  const index = manifest.owners.findIndex((owner) => owner.name === name);
  requireCondition(index >= 0, `owner ${name} is not in the manifest`);
  return index;
}
