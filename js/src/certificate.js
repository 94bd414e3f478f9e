import { areBytesEqual, encodeHex, requireCondition } from "./bytes.js";
import { DIRECT_VERSION, decodeAck, decodeEndorsements, verifyEndorsements } from "./direct.js";
import { TAGS, VERSION_2_MARKER, encodeBytes, encodeLayout, encodeList, encodeU53, encodeU8 } from "./layout.js";
import { computeDigest } from "./merkle.js";
import { JOB_FIELDS, encodeJobID, encodeRequest } from "./request.js";
import { decodeDigest, decodeEpochProofs, decodeU32, decodeU53 } from "./schema.js";
import { defineBase64, defineEnum, defineInteger, defineList, defineObject, defineOptional, defineText } from "./schema.js";
import { verifyOpening } from "./seal.js";
import { MAX_OUTPUT_BYTES, VOTE_FIELDS, VOTE_QUORUM, countOwners, decodeCheckpoint, decodePath, verifyRecord, verifyVote } from "./signed.js";
import { MAX_LOGGED_OUTPUT_BYTES, WORKER_VOTE_FIELDS, computeCommitment, decodeCommittee } from "./workervote.js";
import { encodeCommittee, encodeWorker, verifyWorkerVote } from "./workervote.js";

/** @typedef {import("./bytes.js").Bytes} Bytes */
/** @typedef {import("./epochs.js").Epoch} Manifest */
/**
 * @typedef {ReturnType<typeof decodeCertificate> & {matched_input_names?: string[]}} Certificate
 * `matched_input_names` is not in the file. It has the named inputs that equal the bytes given to verifyInput, if there are any.
 */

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

/** The version of a file whose votes the workers signed, in any epoch. */
export const WORKER_VOTES_VERSION = 3;

const decodeSeatVote = defineObject({ ...VOTE_FIELDS, height: decodeU53 });
const decodeWorkerVote = defineObject({ ...WORKER_VOTE_FIELDS, height: defineOptional(decodeU53) });

/** @param {unknown} value @param {string} path */
function decodeVote(value, path) {
  return value instanceof Map && value.has("key") ? decodeWorkerVote(value, path) : decodeSeatVote(value, path);
}

export const decodeCertificate = defineObject({
  format: defineEnum(["tallyport-certificate"]),
  version: defineInteger(1, DIRECT_VERSION),
  consortium_id: decodeDigest,
  ...JOB_FIELDS,
  status: defineEnum(STATUSES),
  output: defineText(MAX_LOGGED_OUTPUT_BYTES),
  sealed_output_base64: defineOptional(defineBase64(MAX_LOGGED_OUTPUT_BYTES)),
  job_key: defineOptional(decodeDigest),
  committee: defineOptional(decodeCommittee),
  votes: defineList(VOTE_QUORUM, decodeVote),
  outcome: defineOptional(defineObject({ index: decodeU32, path: decodePath })),
  checkpoint: defineOptional(decodeCheckpoint),
  ack: defineOptional(decodeAck),
  endorsements: defineOptional(decodeEndorsements),
  epoch_proofs: decodeEpochProofs,
}, { epoch_proofs: [] });

/**
 * @param {Manifest} manifest
 * @param {Pick<Certificate, "job_id" | "status" | "committee"> & {votes: {owner: string, worker: number, height?: number}[]}} outcome
 * @param {Bytes} requestDigest
 * @param {Bytes} output as the log holds it
 */
export function encodeOutcome(manifest, { job_id, status, committee, votes }, requestDigest, output) {
  return encodeLayout(TAGS.outcome, manifest.id, [
    ...(committee ? [[VERSION_2_MARKER], ...encodeCommittee(committee)] : []),
    encodeJobID(manifest, job_id),
    requestDigest,
    encodeU8(STATUSES.indexOf(status) + 1),
    encodeBytes(output, committee ? 4 : 2),
    encodeList(votes, (vote) => {
      requireCondition(vote.height !== undefined, `the vote of ${vote.owner} has no height`);
      return [...encodeWorker(manifest, vote), encodeU53(vote.height)];
    }),
  ]);
}

/**
 * @param {Manifest} manifest
 * @param {Certificate} certificate
 */
export async function verifyCertificate(manifest, certificate) {
  const { version, status, request, committee, votes, outcome, checkpoint } = certificate;
  const [output, hasWorkerVotes] = [await verifyOpening(manifest.id, certificate), version >= WORKER_VOTES_VERSION];
  requireCondition(
    hasWorkerVotes ? committee : !committee && !request.nonce && output.length <= MAX_OUTPUT_BYTES,
    `a file has a committee exactly from version ${WORKER_VOTES_VERSION}, and only then a nonce or an output of over ${MAX_OUTPUT_BYTES} bytes`,
  );
  const committeeEpoch = manifest.committeeEpoch ?? 0;
  requireCondition(!committee || committee.epoch === committeeEpoch, `the committee is of epoch ${committee?.epoch}, but the file proves that of epoch ${committeeEpoch}`);
  if (status === "certified") {
    const ownerCount = countOwners(votes);
    requireCondition(ownerCount === VOTE_QUORUM, `the votes are of ${ownerCount} owners, expected ${VOTE_QUORUM}`);
  } else {
    requireCondition(votes.length === 0 && output.length === 0, `status ${status} allows no votes and no output`);
  }
  const requestDigest = await computeDigest(encodeRequest(manifest, certificate));
  for (const vote of votes) {
    requireCondition("key" in vote === hasWorkerVotes, `a vote has a key exactly from version ${WORKER_VOTES_VERSION}`);
    if ("key" in vote) await verifyWorkerVote(manifest, vote, requestDigest, await computeCommitment(manifest, vote.owner, requestDigest, output));
    else await verifyVote(manifest, vote, requestDigest, output);
  }
  if (version === DIRECT_VERSION) return verifyEndorsements(manifest, certificate, requestDigest, output);
  requireCondition(outcome && checkpoint && !certificate.ack && !certificate.endorsements, `version ${version} has outcome and checkpoint, and no ack or endorsements`);
  await verifyRecord(manifest, encodeOutcome(manifest, certificate, requestDigest, output), outcome, checkpoint, "outcome");
}

/**
 * Returns the epoch, height and wall time of the certificate's outcome, or in a direct one of its ack.
 * @param {Certificate} certificate
 */
export function getPosition({ checkpoint, ack }) {
  const position = checkpoint ?? ack;
  requireCondition(position, "the certificate has neither a checkpoint nor an ack");
  return position;
}

/**
 * Verifies that the certificate's job ran on these bytes, as its input or as one of its named inputs, and sets matched_input_names.
 * @param {Certificate} certificate
 * @param {Bytes} input
 */
export async function verifyInput(certificate, input) {
  const [{ request }, digest] = [certificate, await computeDigest(input)];
  /** @param {{bytes: number, sha256: Bytes}} expected */
  const isMatch = ({ bytes, sha256 }) => input.length === bytes && areBytesEqual(digest, sha256);
  const names = (request.named_inputs ?? []).filter(isMatch).map(({ name }) => name);
  requireCondition(
    names.length > 0 || isMatch({ bytes: request.input_bytes, sha256: request.input_sha256 }),
    `the input is not the job's: it has ${input.length} bytes with SHA-256 ${encodeHex(digest)}, ` +
      `expected ${request.input_bytes} bytes with SHA-256 ${encodeHex(request.input_sha256)}`,
  );
  if (names.length > 0) certificate.matched_input_names = names;
}
