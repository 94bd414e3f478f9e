import { MAX_FILE_BYTES, requireCondition } from "./bytes.js";
import { TAGS, encodeLayout, encodeList, encodeText, encodeU16, encodeU32, encodeU8 } from "./layout.js";
import { checkManifest, hasJobLimits, isUserKernel } from "./manifestrules.js";
import { computeDigest } from "./merkle.js";
import { decodeNetwork } from "./network.js";
import { decodeDigest, decodeName, decodeU16, decodeU32 } from "./schema.js";
import { defineInteger, defineList, defineObject, defineString, defineText } from "./schema.js";
import { parseTOML } from "./toml.js";

/** @typedef {ReturnType<typeof decodeManifest>} ManifestFields */
/** @typedef {ManifestFields & {id: import("./bytes.js").Bytes}} Manifest */

export const OWNER_COUNT = 7;
const MAX_RULES_VERSION = 52;

const decodeManifestOwner = defineObject(
  {
    name: decodeName,
    root_key: decodeDigest,
    seat_signing_key: decodeDigest,
    seat_tls_key: decodeDigest,
    seat_address: defineText(MAX_FILE_BYTES),
    contracted_slots: defineInteger(1, 1 << 20),
    share: defineInteger(0, 1 << 20),
    max_devices: defineInteger(1, 0xffffffff),
    max_workers: defineInteger(1, 0xffff),
    worker_networks: defineList(255, decodeNetwork),
    approval: defineString(/^[0-9a-f]{128}$/, "128 lowercase hexadecimal digits"),
  },
  { share: 0, approval: "0".repeat(128) },
);

const decodeManifestKernel = defineObject(
  {
    name: decodeName,
    version: decodeU16,
    min_cost_ms: decodeU32,
    max_cost_ms: defineInteger(0, 10_000),
    max_input_bytes: decodeU32,
    input_cost_ms_per_mib: decodeU16,
    digest: decodeDigest,
    memory_mib: decodeU32,
    vectors: defineList(16, decodeDigest),
    max_output_bytes: defineInteger(0, 65_536),
    max_named_inputs: defineInteger(0, 16),
  },
  {
    version: 0,
    min_cost_ms: 0,
    max_cost_ms: 0,
    max_input_bytes: 0,
    input_cost_ms_per_mib: 0,
    digest: "0".repeat(64),
    memory_mib: 0,
    vectors: [],
    max_output_bytes: 0,
    max_named_inputs: 0,
  },
);

const decodeManifest = defineObject({
  format_version: defineInteger(1, 3),
  name: decodeName,
  rules_version: defineInteger(1, MAX_RULES_VERSION),
  gc_depth_rounds: defineInteger(16, 100_000),
  leaders_per_round: defineInteger(1, OWNER_COUNT),
  snapshot_interval_ms: defineInteger(100, 0xffffffff),
  owners: defineList(OWNER_COUNT, decodeManifestOwner),
  kernels: defineList(255, decodeManifestKernel),
});

/**
 * Parses a manifest's TOML file and computes its consortium ID. Only the ID can establish trust, since
 * the keys that check the approvals are in the same file.
 * @param {Uint8Array} content
 * @returns {Promise<Manifest>}
 */
export async function parseManifest(content) {
  const fields = decodeManifest(parseTOML(content), "manifest");
  const { owners } = fields;
  const nameCount = new Set(owners.map((owner) => owner.name)).size;
  requireCondition(nameCount === OWNER_COUNT, `manifest has ${nameCount} distinct owners, expected ${OWNER_COUNT}`);
  const version = getLayoutVersion(fields);
  requireCondition(fields.format_version === version, `manifest.format_version must be ${version}`);
  const manifest = { ...fields, id: await computeDigest(encodeManifest(fields)) };
  await checkManifest(manifest);
  return manifest;
}

/** @param {ManifestFields} manifest */
function getLayoutVersion({ owners, kernels }) {
  if (kernels.some(hasJobLimits)) return 3;
  return owners.some((owner) => owner.share !== 0) || kernels.some(isUserKernel) ? 2 : 1;
}

/**
 * Encodes the fields of versions 2 and 3, which follow those of version 1.
 * @param {ManifestFields} manifest
 */
function encodeManifestExtension(manifest) {
  const [{ owners, kernels }, version] = [manifest, getLayoutVersion(manifest)];
  return [
    encodeU8(version),
    ...owners.map((owner) => encodeU32(owner.share)),
    ...kernels.flatMap((kernel) => [
      kernel.digest,
      encodeU32(kernel.memory_mib),
      encodeList(kernel.vectors, (vector) => [vector]),
      ...(version === 3 ? [encodeU32(kernel.max_output_bytes), encodeU8(kernel.max_named_inputs)] : []),
    ]),
  ];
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
    ...(getLayoutVersion(manifest) > 1 ? encodeManifestExtension(manifest) : []),
  ]);
}

/**
 * @param {{owners: {name: string}[]}} manifest
 * @param {string} name
 */
export function getOwnerIndex(manifest, name) {
  const index = manifest.owners.findIndex((owner) => owner.name === name);
  requireCondition(index >= 0, `owner ${name} is not in the manifest`);
  return index;
}
