// Evidence of a counted vote that contradicts its job's certified outcome.
import { areBytesEqual, requireCondition } from "./bytes.js";
import { encodeOutcome } from "./certificate.js";
import { TAGS, encodeBytes, encodeLayout } from "./layout.js";
import { JOB_FIELDS } from "./request.js";
import { decodeDigest, decodeName, decodeU16, decodeU32, decodeU53, defineBase64, defineList, defineObject } from "./schema.js";
import { VOTE_QUORUM, decodeCheckpoint, decodePath, verifyRecord } from "./signed.js";
import { MAX_LOGGED_OUTPUT_BYTES, WORKER_VOTE_FIELDS, computeCommitment, decodeCommittee, listWorkerVoteFields, verifyWorkerVote } from "./workervote.js";

const LOGGED_FIELDS = { output_base64: defineBase64(MAX_LOGGED_OUTPUT_BYTES), index: decodeU32, path: decodePath, checkpoint: decodeCheckpoint };

export const decodeForgery = defineObject({
  request_digest: decodeDigest,
  vote: defineObject({ ...WORKER_VOTE_FIELDS, commitment: decodeDigest, ...LOGGED_FIELDS }),
  outcome: defineObject({
    job_id: JOB_FIELDS.job_id,
    committee: decodeCommittee,
    votes: defineList(VOTE_QUORUM, defineObject({ owner: decodeName, worker: decodeU16, height: decodeU53 })),
    ...LOGGED_FIELDS,
  }),
});

/**
 * @param {import("./epochs.js").Epoch} manifest
 * @param {string} accused
 * @param {ReturnType<typeof decodeForgery>} forgery
 */
export async function verifyForgery(manifest, accused, { request_digest: requestDigest, vote, outcome }) {
  const commitsTo = async (/** @type {import("./bytes.js").Bytes} */ output) =>
    areBytesEqual(vote.commitment, await computeCommitment(manifest, vote.owner, requestDigest, output));
  requireCondition(vote.owner === accused, `the vote is of ${vote.owner}, not of the accused`);
  requireCondition(!(await commitsTo(outcome.output_base64)), "the vote agrees with the outcome");
  requireCondition(vote.output_base64.length === 0 || (await commitsTo(vote.output_base64)), "the vote does not commit to its output");
  await verifyWorkerVote(manifest, vote, requestDigest, vote.commitment);
  const proofFields = [vote.signature, vote.key, vote.delegation_signature, encodeBytes(vote.output_base64, 4)];
  const voteLayout = encodeLayout(TAGS.countedVote, manifest.id, [...listWorkerVoteFields(manifest, vote, requestDigest, vote.commitment), ...proofFields]);
  await verifyRecord(manifest, voteLayout, vote, vote.checkpoint, "vote");
  const outcomeLayout = encodeOutcome(manifest, { ...outcome, status: "certified" }, requestDigest, outcome.output_base64);
  await verifyRecord(manifest, outcomeLayout, outcome, outcome.checkpoint, "outcome");
}
