// Votes that workers sign under their seats' delegations, and the committee that an outcome with such votes names.
import { requireCondition } from "./bytes.js";
import { TAGS, encodeLayout, encodeU16, encodeU32 } from "./layout.js";
import { OWNER_COUNT } from "./manifest.js";
import { computeDigest } from "./merkle.js";
import { decodeDigest, decodeName, decodeNonce, decodeSignature, decodeU16, defineInteger, defineObject } from "./schema.js";
import { hasPrimeOrder, isSignatureValid } from "./signature.js";
import { CHECKPOINT_QUORUM, VOTE_QUORUM, decodeEpoch, encodeOwner, verifySeatSignature } from "./signed.js";

/** @typedef {import("./bytes.js").Bytes} Bytes */
/** @typedef {import("./epochs.js").Epoch} Manifest */
/** @typedef {{[Name in keyof typeof WORKER_VOTE_FIELDS]: ReturnType<typeof WORKER_VOTE_FIELDS[Name]>}} WorkerVote */

export const MAX_LOGGED_OUTPUT_BYTES = 65 << 10;

export const WORKER_VOTE_FIELDS = {
  owner: decodeName,
  worker: decodeU16,
  acceptance_nonce: decodeNonce,
  kernel_revision: decodeU16,
  signature: decodeSignature,
  key: decodeDigest,
  delegation_signature: decodeSignature,
};

export const decodeCommittee = defineObject({
  epoch: decodeEpoch,
  owner_count: defineInteger(OWNER_COUNT, OWNER_COUNT),
  quorum: defineInteger(CHECKPOINT_QUORUM, CHECKPOINT_QUORUM),
  vote_quorum: defineInteger(VOTE_QUORUM, VOTE_QUORUM),
});

/** @param {ReturnType<typeof decodeCommittee>} committee */
export function encodeCommittee({ epoch, owner_count, quorum, vote_quorum }) {
  return [encodeU32(epoch), [owner_count, quorum, vote_quorum]];
}

/**
 * @param {Manifest} manifest
 * @param {{owner: string, worker: number}} vote
 */
export function encodeWorker(manifest, { owner, worker }) {
  return [encodeOwner(manifest, owner), encodeU16(worker)];
}

/**
 * @param {Manifest} manifest
 * @param {string} owner
 * @param {Bytes} requestDigest
 * @param {Bytes} output
 */
export async function computeCommitment(manifest, owner, requestDigest, output) {
  return computeDigest(encodeLayout(TAGS.outputCommitment, manifest.id, [requestDigest, encodeOwner(manifest, owner), await computeDigest(output)]));
}

/**
 * Returns the body of a worker vote.
 * @param {Manifest} manifest
 * @param {WorkerVote} vote
 * @param {Bytes} requestDigest
 * @param {Bytes} commitment
 */
export function listWorkerVoteFields(manifest, vote, requestDigest, commitment) {
  return [requestDigest, ...encodeWorker(manifest, vote), vote.acceptance_nonce, encodeU16(vote.kernel_revision), commitment];
}

/**
 * Verifies that a key which the vote's owner has delegated signed this commitment for this request.
 * @param {Manifest} manifest
 * @param {WorkerVote} vote
 * @param {Bytes} requestDigest
 * @param {Bytes} commitment
 */
export async function verifyWorkerVote(manifest, vote, requestDigest, commitment) {
  const delegation = encodeLayout(TAGS.delegation, manifest.id, [...encodeWorker(manifest, vote), vote.key]);
  await verifySeatSignature(manifest, { owner: vote.owner, signature: vote.delegation_signature }, delegation, "delegation");
  const label = `worker ${vote.worker} of ${vote.owner}`;
  requireCondition(hasPrimeOrder(vote.key), `the key of ${label} is not of prime order`);
  const layout = encodeLayout(TAGS.workerVote, manifest.id, listWorkerVoteFields(manifest, vote, requestDigest, commitment));
  requireCondition(await isSignatureValid(vote.key, layout, vote.signature), `${label} has not signed a vote for this request and output`);
}
