import { areBytesEqual, concatenateBytes, encodeHex, requireCondition } from "./bytes.js";
import { TAGS, encodeLayout, encodeList, encodeOutput, encodeText } from "./layout.js";
import { encodeU16, encodeU32, encodeU53, encodeU8 } from "./layout.js";
import { computeDigest } from "./merkle.js";
import { decodeDigest, decodeName, decodeU16, decodeU32, decodeU53, decodeVersion } from "./schema.js";
import { decodeEpochProofs, defineEnum, defineInteger, defineList, defineObject, defineString, defineText } from "./schema.js";
import { MAX_OUTPUT_BYTES, VOTE_FIELDS, VOTE_QUORUM, countOwners, decodeCheckpoint, decodePath } from "./signed.js";
import { encodeOwner, verifyRecord, verifyVote } from "./signed.js";

/** @typedef {import("./bytes.js").Bytes} Bytes */
/** @typedef {import("./epochs.js").Epoch} Manifest */
/** @typedef {ReturnType<typeof decodeCertificate>} Certificate */

/** The statuses in the order of their codes, which start at 1. */
const STATUSES = /** @type {const} */ ([
  "certified",
  "invalid_request",
  "input_unavailable",
  "no_agreement",
  "deadline_exceeded",
  "kernel_unavailable",
  "kernel_crashed",
  "kernel_timeout",
  "kernel_memory_exceeded",
  "kernel_output_invalid",
]);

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
  }),
};

export const decodeCertificate = defineObject({
  format: defineEnum(["tallyport-certificate"]),
  version: decodeVersion,
  consortium_id: decodeDigest,
  ...JOB_FIELDS,
  status: defineEnum(STATUSES),
  output: defineText(MAX_OUTPUT_BYTES),
  votes: defineList(VOTE_QUORUM, defineObject({ ...VOTE_FIELDS, height: decodeU53 })),
  outcome: defineObject({ index: decodeU32, path: decodePath }),
  checkpoint: decodeCheckpoint,
  epoch_proofs: decodeEpochProofs,
}, { epoch_proofs: [] });

/**
 * @param {Manifest} manifest
 * @param {string} jobID
 */
function encodeJobID(manifest, jobID) {
  const [owner, device, sequence] = jobID.split("/");
  return concatenateBytes([
    encodeOwner(manifest, decodeName(owner, "the owner in job_id")),
    encodeText(decodeName(device, "the device in job_id")),
    encodeU53(defineInteger(1, Number.MAX_SAFE_INTEGER)(Number(sequence), "the sequence in job_id")),
  ]);
}

/**
 * @param {Manifest} manifest
 * @param {Pick<Certificate, "job_id" | "request">} job
 */
export function encodeRequest(manifest, { job_id, request }) {
  return encodeLayout(TAGS.request, manifest.id, [
    encodeJobID(manifest, job_id),
    request.previous_digest,
    encodeText(request.kernel),
    encodeU16(request.kernel_version),
    encodeU32(request.cost_ms),
    encodeText(request.parameters),
    request.input_sha256,
    encodeU32(request.input_bytes),
    encodeU53(request.capture_time_ms),
    encodeText(request.reference),
  ]);
}

/**
 * @param {Manifest} manifest
 * @param {Certificate} certificate
 * @param {Bytes} requestDigest
 */
export function encodeOutcome(manifest, { job_id, status, output, votes }, requestDigest) {
  return encodeLayout(TAGS.outcome, manifest.id, [
    encodeJobID(manifest, job_id),
    requestDigest,
    encodeU8(STATUSES.indexOf(status) + 1),
    encodeOutput(new TextEncoder().encode(output)),
    encodeList(votes, (vote) => [encodeOwner(manifest, vote.owner), encodeU16(vote.worker), encodeU53(vote.height)]),
  ]);
}

/**
 * @param {Manifest} manifest
 * @param {Certificate} certificate
 */
export async function verifyCertificate(manifest, certificate) {
  const { status, output, votes, outcome, checkpoint } = certificate;
  if (status === "certified") {
    const ownerCount = countOwners(votes);
    requireCondition(ownerCount === VOTE_QUORUM, `the votes are of ${ownerCount} owners, expected ${VOTE_QUORUM}`);
  } else {
    requireCondition(votes.length === 0 && output === "", `status ${status} allows no votes and no output`);
  }
  const requestDigest = await computeDigest(encodeRequest(manifest, certificate));
  for (const vote of votes) await verifyVote(manifest, vote, requestDigest, new TextEncoder().encode(output));

  await verifyRecord(manifest, encodeOutcome(manifest, certificate, requestDigest), outcome, checkpoint, "outcome");
}

/**
 * Verifies that the certificate's job ran on these bytes.
 * @param {Certificate} certificate
 * @param {Bytes} input
 */
export async function verifyInput({ request }, input) {
  const digest = await computeDigest(input);
  requireCondition(
    input.length === request.input_bytes && areBytesEqual(digest, request.input_sha256),
    `the input is not the job's: it has ${input.length} bytes with SHA-256 ${encodeHex(digest)}, ` +
      `expected ${request.input_bytes} bytes with SHA-256 ${encodeHex(request.input_sha256)}`,
  );
}
