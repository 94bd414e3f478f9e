// A job's ID and request, which both certificates and evidence contain.
import { concatenateBytes, requireCondition } from "./bytes.js";
import { TAGS, VERSION_2_MARKER, encodeBytes, encodeLayout, encodeList, encodeText } from "./layout.js";
import { encodeU16, encodeU32, encodeU53, encodeU8 } from "./layout.js";
import { decodeDigest, decodeName, decodeNonce, decodeU16, decodeU32, decodeU53 } from "./schema.js";
import { defineBase64, defineInteger, defineList, defineObject, defineOptional, defineString, defineText } from "./schema.js";
import { encodeOwner } from "./signed.js";

/** @typedef {import("./epochs.js").Epoch} Manifest */
/** @typedef {{job_id: string, request: ReturnType<typeof JOB_FIELDS.request>}} Job */

const [MAX_NAMED_INPUTS, MAX_SEAL_FIELD_BYTES] = [16, 1024];

export const JOB_FIELDS = {
  job_id: defineString(/^[^/]+\/[^/]+\/[1-9][0-9]*$/, "owner/device/sequence"),
  request: defineObject({
    previous_digest: decodeDigest,
    kernel: decodeName,
    kernel_version: decodeU16,
    cost_ms: decodeU32,
    parameters: defineText(255),
    input_sha256: decodeDigest,
    input_bytes: decodeU32,
    capture_time_ms: decodeU53,
    reference: defineText(128),
    nonce: defineOptional(decodeNonce),
    named_inputs: defineOptional(defineList(MAX_NAMED_INPUTS, defineObject({ name: decodeName, sha256: decodeDigest, bytes: decodeU32 }))),
    seal: defineOptional(defineObject({
      key_digest: decodeDigest,
      blinded_reference: defineText(128),
      fields_base64: defineBase64(MAX_SEAL_FIELD_BYTES),
      wrapped_keys_base64: defineBase64(MAX_SEAL_FIELD_BYTES),
    })),
  }),
};

/**
 * @param {Manifest} manifest
 * @param {string} jobID
 */
export function encodeJobID(manifest, jobID) {
  const [owner, device, sequence] = jobID.split("/");
  return concatenateBytes([
    encodeOwner(manifest, decodeName(owner, "the owner in job_id")),
    encodeText(decodeName(device, "the device in job_id")),
    encodeU53(defineInteger(1, Number.MAX_SAFE_INTEGER)(Number(sequence), "the sequence in job_id")),
  ]);
}

/**
 * Encodes the fields that only a request of version 2 has.
 * @param {Job["request"]} request
 */
function encodeRequestExtension({ nonce, named_inputs, seal, input_bytes }) {
  if (!nonce) {
    requireCondition(!named_inputs && !seal, "a request with named_inputs or a seal must have a nonce");
    return [];
  }
  requireCondition(nonce.some(Boolean) && (!seal || seal.key_digest.some(Boolean)), "the nonce and the key_digest must not be zero");
  if (named_inputs) {
    const nameCount = new Set(named_inputs.map(({ name }) => name)).size;
    requireCondition(nameCount > 0 && nameCount === named_inputs.length, "named_inputs must have elements, with distinct names");
    requireCondition(named_inputs.reduce((sum, { bytes }) => sum + bytes, 0) === input_bytes, "the sizes of named_inputs must add up to input_bytes");
  }
  return [
    nonce,
    encodeList(named_inputs ?? [], ({ name, sha256, bytes }) => [encodeText(name), sha256, encodeU32(bytes)]),
    ...(seal ? [encodeU8(1), seal.key_digest, encodeBytes(seal.fields_base64, 2), encodeBytes(seal.wrapped_keys_base64, 2)] : [encodeU8(0)]),
  ];
}

/**
 * The layout of a sealed request does not cover its plain parameters and reference.
 * @param {Manifest} manifest
 * @param {Job} job
 */
export function encodeRequest(manifest, { job_id, request }) {
  return encodeLayout(TAGS.request, manifest.id, [
    request.nonce ? [VERSION_2_MARKER] : [],
    encodeJobID(manifest, job_id),
    request.previous_digest,
    encodeText(request.kernel),
    encodeU16(request.kernel_version),
    encodeU32(request.cost_ms),
    encodeText(request.seal ? "" : request.parameters),
    request.input_sha256,
    encodeU32(request.input_bytes),
    encodeU53(request.capture_time_ms),
    encodeText(request.seal?.blinded_reference ?? request.reference),
    ...encodeRequestExtension(request),
  ]);
}
