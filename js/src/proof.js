import { VerificationError, areBytesEqual, encodeHex, quoteText, requireCondition } from "./bytes.js";
import { WORKER_VOTES_VERSION, decodeCertificate, getPosition, verifyCertificate, verifyInput } from "./certificate.js";
import { followCommitteeProofs, followEpochProofs } from "./epochs.js";
import { decodeEvidence, verifyEvidence } from "./evidence.js";
import { parseJSON } from "./json.js";

/** @typedef {import("./manifest.js").Manifest} Manifest */
/** @typedef {import("./certificate.js").Certificate | import("./evidence.js").Evidence} Proof */

/** Bounds the input that the command line and the page read into memory. */
export const MAX_INPUT_BYTES = 1 << 30;

/** The file's consortium_id differs from the manifest's ID. */
export class ConsortiumMismatchError extends VerificationError {}

/**
 * Verifies a certificate or evidence file and returns its fields, or throws a VerificationError.
 * A valid certificate may prove a failure, so check its status.
 * @param {Manifest} manifest
 * @param {Uint8Array} content
 * @param {import("./bytes.js").Bytes} [input] must be the job's input, if given
 * @returns {Promise<Proof>}
 */
export async function verifyProof(manifest, content, input) {
  const value = parseJSON(content);
  const isEvidence = value instanceof Map && value.get("format") === "tallyport-evidence";
  const proof = isEvidence ? decodeEvidence(value, "evidence") : decodeCertificate(value, "certificate");
  if (!areBytesEqual(proof.consortium_id, manifest.id)) {
    throw new ConsortiumMismatchError(`the file is of consortium ${encodeHex(proof.consortium_id)}, but the manifest's ID is ${encodeHex(manifest.id)}`);
  }
  const isVersionValid = value instanceof Map && value.has("epoch_proofs") ? proof.version > 1 && proof.epoch_proofs.length > 0 : proof.version !== 2;
  requireCondition(isVersionValid, "version 1 allows no epoch_proofs, version 2 needs some, and an empty list must be omitted");
  const epoch = proof.format === "tallyport-certificate" && proof.version >= WORKER_VOTES_VERSION
    ? await followCommitteeProofs(manifest, proof.epoch_proofs, getPosition(proof).epoch)
    : await followEpochProofs(manifest, proof.epoch_proofs);
  if (proof.format === "tallyport-evidence") {
    requireCondition(input === undefined, "an input can be checked only against a certificate, and this is evidence");
    await verifyEvidence(epoch, proof);
  } else {
    await verifyCertificate(epoch, proof);
    if (input !== undefined) await verifyInput(proof, input);
  }
  return proof;
}

/**
 * Verifies that the manifest has the ID that the user got from a trusted party.
 * @param {Manifest} manifest
 * @param {string} expectedID hexadecimal, in either case; whitespace is ignored
 */
export function verifyConsortiumID(manifest, expectedID) {
  const id = encodeHex(manifest.id);
  const isMatch = id === expectedID.replace(/\s/g, "").toLowerCase();
  requireCondition(isMatch, `the manifest's consortium ID is ${id}, expected ${quoteText(expectedID)}`);
}
