import { areBytesEqual, requireCondition } from "./bytes.js";
import { decodeForgery, verifyForgery } from "./forgery.js";
import { TAGS, encodeLayout, encodeList, encodeU32, encodeU53 } from "./layout.js";
import { OWNER_COUNT } from "./manifest.js";
import { isUserKernel } from "./manifestrules.js";
import { computeDigest } from "./merkle.js";
import { JOB_FIELDS, encodeRequest } from "./request.js";
import { decodeDigest, decodeName, decodeSignature, decodeU53, defineInteger } from "./schema.js";
import { decodeEpochProofs, defineBase64, defineEnum, defineList, defineObject, defineOptional } from "./schema.js";
import { MAX_OUTPUT_BYTES, VOTE_FIELDS, VOTE_QUORUM, countOwners, decodeCheckpoint, decodeEpoch, requireEpoch } from "./signed.js";
import { encodeCheckpoint, encodeOwner, verifyCheckpointSignatures, verifySeatSignature, verifyVote } from "./signed.js";

/** @typedef {import("./epochs.js").Epoch} Manifest */
/** @typedef {ReturnType<typeof decodeEvidence>} Evidence */

/** The list that each kind uses, that list's length, and the check of its elements. */
const EVIDENCE_RULES = /** @type {const} */ ({
  forged_vote: { listName: "votes", count: 1 + VOTE_QUORUM, verifyElements: verifyVoteEvidence },
  conflicting_votes: { listName: "votes", count: 2, verifyElements: verifyVoteEvidence },
  conflicting_blocks: { listName: "blocks", count: 2, verifyElements: verifyBlockEvidence },
  conflicting_checkpoints: { listName: "checkpoints", count: 2, verifyElements: verifyCheckpointEvidence },
});

const decodeBlock = defineObject({
  epoch: decodeEpoch,
  round: decodeU53,
  author: decodeName,
  clock_ms: decodeU53,
  wall_time_ms: decodeU53,
  parents: defineList(OWNER_COUNT, defineObject({ round: decodeU53, author: decodeName, digest: decodeDigest })),
  payload_digest: decodeDigest,
  signature: decodeSignature,
});

/** The versions, in any epoch, of a file with seats' votes that names its job, and of one with a forgery. */
const [JOB_EVIDENCE_VERSION, FORGERY_VERSION] = [3, 4];

export const decodeEvidence = defineObject({
  format: defineEnum(["tallyport-evidence"]),
  version: defineInteger(1, FORGERY_VERSION),
  consortium_id: decodeDigest,
  kind: defineEnum(["forged_vote", "conflicting_votes", "conflicting_blocks", "conflicting_checkpoints"]),
  accused: decodeName,
  job: defineOptional(defineObject(JOB_FIELDS)),
  forgery: defineOptional(decodeForgery),
  votes: defineList(4, defineObject({ ...VOTE_FIELDS, request_digest: decodeDigest, output_base64: defineBase64(MAX_OUTPUT_BYTES) })),
  blocks: defineList(2, decodeBlock),
  checkpoints: defineList(2, decodeCheckpoint),
  epoch_proofs: decodeEpochProofs,
}, { epoch_proofs: [] });

/**
 * @param {Manifest} manifest
 * @param {Evidence} evidence
 * @returns {Promise<void>}
 */
export async function verifyEvidence(manifest, evidence) {
  const { version, kind, accused, job, forgery, votes, blocks, checkpoints } = evidence;
  const totalCount = votes.length + blocks.length + checkpoints.length;
  requireCondition((version === FORGERY_VERSION) === (forgery !== undefined), `a file must have a forgery exactly if its version is ${FORGERY_VERSION}`);
  if (forgery) {
    requireCondition(kind === "forged_vote" && totalCount === 0, "a file with a forgery must have the kind forged_vote, and only empty lists");
    await verifyForgery(manifest, accused, forgery);
  } else {
    const { listName, count, verifyElements } = EVIDENCE_RULES[kind];
    requireCondition(evidence[listName].length === count && totalCount === count, `${kind} must have ${count} ${listName} and no other elements`);
    for (const { epoch } of evidence[listName]) requireEpoch(manifest, epoch);
    await verifyElements(manifest, evidence);
    requireCondition((version === JOB_EVIDENCE_VERSION) === (job !== undefined), `a file must have a job exactly if its version is ${JOB_EVIDENCE_VERSION}`);
    requireCondition(!job?.request.nonce, `a request has a nonce only in version ${FORGERY_VERSION}`);
  }
  const votedDigest = (forgery ?? votes[0])?.request_digest;
  if (votedDigest) requireBuiltInKernel(manifest, job, forgery !== undefined);
  if (job === undefined) return;
  requireCondition(!job.request.seal || job.request.parameters + job.request.reference === "", "the parameters and reference of a sealed request must be empty");
  const requestDigest = await computeDigest(encodeRequest(manifest, job));
  requireCondition(votedDigest && areBytesEqual(requestDigest, votedDigest), "the votes are not for the file's job");
}

/**
 * Honest votes may differ for a user's kernel. A job keeps its kernel after an amendment has retired it.
 * @param {Manifest} manifest
 * @param {Evidence["job"]} job
 * @param {boolean} isWorkerVote which may also be for a released kernel, that no manifest shows
 */
function requireBuiltInKernel(manifest, job, isWorkerVote) {
  const kernels = [...(manifest.earlier ?? []), manifest].flatMap((epoch) => epoch.kernels);
  for (const { name, version } of kernels.filter(isUserKernel)) {
    requireCondition(job !== undefined, "evidence about votes must name its job, since the consortium has had a user's kernel");
    const isOtherKernel = job.request.kernel !== name || job.request.kernel_version !== version;
    requireCondition(isOtherKernel, `${name} is a user's kernel, for which honest votes may differ`);
  }
  const isListed = kernels.some(({ name, version }) => job?.request.kernel === name && job.request.kernel_version === version);
  requireCondition(isListed || !isWorkerVote, "evidence about a worker's vote must name a job of a built-in kernel");
}

/**
 * @param {Manifest} manifest
 * @param {Evidence} evidence
 */
async function verifyVoteEvidence(manifest, { kind, accused, votes }) {
  const [first, ...others] = votes;
  requireCondition(first.owner === accused, `the first vote is of ${first.owner}, not of the accused`);
  if (kind === "conflicting_votes") {
    requireCondition(others[0].owner === accused, `the second vote is of ${others[0].owner}, not of the accused`);
  } else {
    requireCondition(countOwners(others) === VOTE_QUORUM, `the other votes must be of ${VOTE_QUORUM} distinct owners`);
  }
  for (const vote of others) {
    requireCondition(areBytesEqual(vote.request_digest, first.request_digest), "the votes are for different requests");
    requireCondition(!areBytesEqual(vote.output_base64, first.output_base64), "a vote agrees with the first vote");
    requireCondition(areBytesEqual(vote.output_base64, others[0].output_base64), "the other votes do not agree");
  }
  for (const vote of votes) await verifyVote(manifest, vote, vote.request_digest, vote.output_base64);
}

/**
 * @param {Manifest} manifest
 * @param {Evidence} evidence
 */
async function verifyBlockEvidence(manifest, { accused, blocks }) {
  const layouts = blocks.map((block) => encodeBlockHeader(manifest, block));
  requireCondition(blocks[0].round === blocks[1].round, "the blocks are of different rounds");
  requireCondition(!areBytesEqual(layouts[0], layouts[1]), "the two block headers are identical");
  for (const [index, { author, signature }] of blocks.entries()) {
    requireCondition(author === accused, `blocks[${index}] is of ${author}, not of the accused`);
    await verifySeatSignature(manifest, { owner: author, signature }, layouts[index], "block");
  }
}

/**
 * @param {Manifest} manifest
 * @param {Evidence} evidence
 */
async function verifyCheckpointEvidence(manifest, { accused, checkpoints }) {
  const layouts = checkpoints.map((checkpoint) => encodeCheckpoint(manifest, checkpoint));
  requireCondition(checkpoints[0].height === checkpoints[1].height, "the checkpoints are of different heights");
  requireCondition(!areBytesEqual(layouts[0], layouts[1]), "the two checkpoints are identical");
  for (const [index, checkpoint] of checkpoints.entries()) {
    const isSignedByAccused = checkpoint.signatures.length === 1 && checkpoint.signatures[0].owner === accused;
    requireCondition(isSignedByAccused, `checkpoints[${index}] must have the signature of the accused alone`);
    await verifyCheckpointSignatures(manifest, checkpoint);
  }
}

/**
 * @param {Manifest} manifest
 * @param {ReturnType<typeof decodeBlock>} block
 */
function encodeBlockHeader(manifest, block) {
  return encodeLayout(TAGS.blockHeader, manifest.id, [
    encodeU32(block.epoch),
    encodeU53(block.round),
    encodeOwner(manifest, block.author),
    encodeU53(block.clock_ms),
    encodeU53(block.wall_time_ms),
    encodeList(block.parents, (parent) => [encodeU53(parent.round), encodeOwner(manifest, parent.author), parent.digest]),
    block.payload_digest,
  ]);
}
