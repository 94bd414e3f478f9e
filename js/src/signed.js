// Votes and checkpoints, which both certificates and evidence contain.
import { areBytesEqual, requireCondition } from "./bytes.js";
import { TAGS, encodeBytes, encodeLayout, encodeU16, encodeU32, encodeU53, encodeU8 } from "./layout.js";
import { OWNER_COUNT, getOwnerIndex } from "./manifest.js";
import { isPathValid } from "./merkle.js";
import { decodeDigest, decodeName, decodeSignature, decodeU16, decodeU32, decodeU53 } from "./schema.js";
import { defineList, defineObject } from "./schema.js";
import { isSignatureValid } from "./signature.js";

/** @typedef {import("./bytes.js").Bytes} Bytes */
/** @typedef {import("./epochs.js").Epoch} Manifest */
/** @typedef {{[Name in keyof typeof VOTE_FIELDS]: ReturnType<typeof VOTE_FIELDS[Name]>}} Vote */
/** @typedef {ReturnType<typeof decodeCheckpoint>} Checkpoint */

export const MAX_OUTPUT_BYTES = 1024;
export const VOTE_QUORUM = 3;
export const CHECKPOINT_QUORUM = 5;

export const decodeEpoch = decodeU32;
export const decodePath = defineList(32, decodeDigest);

export const VOTE_FIELDS = {
  owner: decodeName,
  worker: decodeU16,
  index: decodeU32,
  path: decodePath,
  epoch: decodeEpoch,
  vote_count: decodeU32,
  votes_root: decodeDigest,
  signature: decodeSignature,
};

export const decodeCheckpoint = defineObject({
  epoch: decodeEpoch,
  height: decodeU53,
  previous_digest: decodeDigest,
  clock_ms: decodeU53,
  wall_time_ms: decodeU53,
  record_count: decodeU32,
  records_root: decodeDigest,
  state_digest: decodeDigest,
  signatures: defineList(OWNER_COUNT, defineObject({ owner: decodeName, signature: decodeSignature })),
});

/** @param {{owner: string}[]} votes */
export function countOwners(votes) {
  return new Set(votes.map((vote) => vote.owner)).size;
}

/**
 * @param {Manifest} manifest
 * @param {string} name
 */
export function encodeOwner(manifest, name) {
  return encodeU8(getOwnerIndex(manifest, name));
}

/**
 * @param {Manifest} manifest
 * @param {Vote} vote
 * @param {Bytes} requestDigest
 * @param {Bytes} output
 */
export function encodeVote(manifest, vote, requestDigest, output) {
  const worker = [encodeOwner(manifest, vote.owner), encodeU16(vote.worker)];
  return encodeLayout(TAGS.vote, manifest.id, [requestDigest, ...worker, encodeBytes(output, 2)]);
}

/**
 * @param {Manifest} manifest
 * @param {Pick<Vote, "epoch" | "owner" | "vote_count" | "votes_root">} vote
 */
export function encodeVoteBatch(manifest, vote) {
  const fields = [encodeU32(vote.epoch), encodeOwner(manifest, vote.owner), encodeU32(vote.vote_count), vote.votes_root];
  return encodeLayout(TAGS.voteBatch, manifest.id, fields);
}

/**
 * @param {Manifest} manifest
 * @param {Checkpoint} checkpoint
 */
export function encodeCheckpoint(manifest, checkpoint) {
  return encodeLayout(TAGS.checkpoint, manifest.id, [
    encodeU32(checkpoint.epoch),
    encodeU53(checkpoint.height),
    checkpoint.previous_digest,
    encodeU53(checkpoint.clock_ms),
    encodeU53(checkpoint.wall_time_ms),
    encodeU32(checkpoint.record_count),
    checkpoint.records_root,
    checkpoint.state_digest,
  ]);
}

/**
 * @param {Manifest} manifest
 * @param {{owner: string, signature: Bytes}} signed
 * @param {Bytes} layout
 * @param {string} label names the layout in the error
 */
export async function verifySeatSignature(manifest, { owner, signature }, layout, label) {
  const key = manifest.owners[getOwnerIndex(manifest, owner)].seat_signing_key;
  requireCondition(await isSignatureValid(key, layout, signature), `the ${label} signature of ${owner} is invalid`);
}

/**
 * Verifies that the vote's owner signed this output for this request.
 * @param {Manifest} manifest
 * @param {Vote} vote
 * @param {Bytes} requestDigest
 * @param {Bytes} output
 */
export async function verifyVote(manifest, vote, requestDigest, output) {
  // A vote of an earlier epoch counts only if its key is still in force.
  const [seat, voteManifest] = [getOwnerIndex(manifest, vote.owner), manifest.earlier?.[vote.epoch]];
  if (!voteManifest || !areBytesEqual(voteManifest.owners[seat].seat_signing_key, manifest.owners[seat].seat_signing_key)) {
    requireEpoch(manifest, vote.epoch);
  }
  const layout = encodeVote(manifest, vote, requestDigest, output);
  const isInBatch = await isPathValid(layout, vote, vote.vote_count, vote.votes_root);
  requireCondition(isInBatch, `the vote batch of ${vote.owner} has no vote for this request and output`);
  await verifySeatSignature(manifest, vote, encodeVoteBatch(manifest, vote), "vote");
}

/**
 * Verifies every signature that the checkpoint carries.
 * @param {Manifest} manifest
 * @param {Checkpoint} checkpoint
 */
export async function verifyCheckpointSignatures(manifest, checkpoint) {
  const layout = encodeCheckpoint(manifest, checkpoint);
  for (const signed of checkpoint.signatures) await verifySeatSignature(manifest, signed, layout, "checkpoint");
}

/**
 * @param {Manifest} manifest that of the file's last epoch proof
 * @param {number} epoch
 */
export function requireEpoch({ earlier = [] }, epoch) {
  requireCondition(epoch === earlier.length, `a signature is of epoch ${epoch}, but the file proves epoch ${earlier.length}`);
}

/**
 * Verifies that a final checkpoint of the manifest's epoch contains the record.
 * @param {Manifest} manifest
 * @param {Bytes} layout
 * @param {{index: number, path: Bytes[]}} inclusion
 * @param {Checkpoint} checkpoint
 * @param {string} label names the record in the error
 */
export async function verifyRecord(manifest, layout, inclusion, checkpoint, label) {
  requireEpoch(manifest, checkpoint.epoch);
  requireCondition(checkpoint.height > (manifest.baseHeight ?? -1), `height ${checkpoint.height} is outside its epoch`);
  const isLogged = await isPathValid(layout, inclusion, checkpoint.record_count, checkpoint.records_root);
  requireCondition(isLogged, `the checkpoint at height ${checkpoint.height} does not contain this ${label}`);

  const seats = checkpoint.signatures.map(({ owner }) => getOwnerIndex(manifest, owner));
  requireCondition(
    seats.length === CHECKPOINT_QUORUM && seats.every((seat, index) => index === 0 || seats[index - 1] < seat),
    `the checkpoint must have ${CHECKPOINT_QUORUM} signatures of distinct seats in the manifest's order`,
  );
  await verifyCheckpointSignatures(manifest, checkpoint);
}
