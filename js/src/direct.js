// The endorsements of a direct certificate.
import { requireCondition } from "./bytes.js";
import { TAGS, encodeBytes, encodeLayout, encodeU53 } from "./layout.js";
import { getOwnerIndex } from "./manifest.js";
import { isPathValid } from "./merkle.js";
import { decodeDigest, decodeName, decodeSignature, decodeU32, decodeU53, defineList, defineObject } from "./schema.js";
import { CHECKPOINT_QUORUM, MAX_OUTPUT_BYTES, decodeEpoch, decodePath, encodeVoteBatch, verifySeatSignature } from "./signed.js";
import { computeCommitment, encodeCommittee, listWorkerVoteFields } from "./workervote.js";

/** @typedef {import("./bytes.js").Bytes} Bytes */

export const DIRECT_VERSION = 4;

export const decodeAck = defineObject({ epoch: decodeEpoch, height: decodeU53, wall_time_ms: decodeU53 });
export const decodeEndorsements = defineList(
  CHECKPOINT_QUORUM,
  defineObject({ owner: decodeName, index: decodeU32, path: decodePath, vote_count: decodeU32, votes_root: decodeDigest, signature: decodeSignature }),
);

/**
 * Verifies that five seats have endorsed the certificate's votes.
 * @param {import("./epochs.js").Epoch} manifest that of the ack's epoch
 * @param {import("./certificate.js").Certificate} certificate
 * @param {Bytes} requestDigest
 * @param {Bytes} output
 */
export async function verifyEndorsements(manifest, { status, request, committee, votes, ack, endorsements, outcome, checkpoint }, requestDigest, output) {
  requireCondition(committee && ack && endorsements && !outcome && !checkpoint, `version ${DIRECT_VERSION} has ack and endorsements instead of outcome and checkpoint`);
  requireCondition(
    status === "certified" && !request.seal && output.length <= MAX_OUTPUT_BYTES,
    `version ${DIRECT_VERSION} needs the status certified, no seal, and an output of at most ${MAX_OUTPUT_BYTES} bytes`,
  );
  requireCondition(ack.height > (manifest.baseHeight ?? -1), `height ${ack.height} is outside its epoch`);
  const fields = [...encodeCommittee(committee), requestDigest, encodeU53(ack.height), encodeU53(ack.wall_time_ms), encodeBytes(output, 2)];
  for (const vote of votes) {
    requireCondition("key" in vote && vote.height === undefined, `a vote of version ${DIRECT_VERSION} has a key and no height`);
    const commitment = await computeCommitment(manifest, vote.owner, requestDigest, output);
    fields.push(...listWorkerVoteFields(manifest, vote, requestDigest, commitment).slice(1), vote.signature, vote.key, vote.delegation_signature);
  }
  const layout = encodeLayout(TAGS.triple, manifest.id, fields);
  const seats = endorsements.map(({ owner }) => getOwnerIndex(manifest, owner));
  requireCondition(
    seats.length === CHECKPOINT_QUORUM && seats.every((seat, index) => index === 0 || seats[index - 1] < seat),
    `the file must have ${CHECKPOINT_QUORUM} endorsements of distinct seats in the manifest's order`,
  );
  for (const endorsement of endorsements) {
    const isInBatch = await isPathValid(layout, endorsement, endorsement.vote_count, endorsement.votes_root);
    requireCondition(isInBatch, `the batch of ${endorsement.owner} does not contain these votes`);
    await verifySeatSignature(manifest, endorsement, encodeVoteBatch(manifest, { ...endorsement, epoch: ack.epoch }), "endorsement");
  }
}
