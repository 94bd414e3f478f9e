// The byte encodings of docs/formats.md. Callers pass values whose ranges schema.js has checked.
import { concatenateBytes } from "./bytes.js";

const LAYOUT_VERSION = 1;
/** Starts the body of a request or outcome of version 2. */
export const VERSION_2_MARKER = 0x82;

export const TAGS = {
  manifest: 1,
  approval: 2,
  request: 3,
  outcome: 8,
  vote: 9,
  voteBatch: 10,
  checkpoint: 13,
  blockHeader: 14,
  amendment: 18,
  signedAmendment: 19,
  delegation: 20,
  outputCommitment: 21,
  workerVote: 22,
  countedVote: 23,
  sealKey: 24,
  triple: 27,
};

/**
 * @param {number} tag
 * @param {Uint8Array} consortiumID
 * @param {ArrayLike<number>[]} fields the body
 */
export function encodeLayout(tag, consortiumID, fields) {
  return concatenateBytes([[LAYOUT_VERSION, tag], consortiumID, ...fields]);
}

/**
 * @param {number} value
 * @param {number} byteCount
 */
function encodeInteger(value, byteCount) {
  const view = new DataView(new ArrayBuffer(8));
  view.setBigUint64(0, BigInt(value));
  return new Uint8Array(view.buffer, 8 - byteCount);
}

export const encodeU8 = (/** @type {number} */ value) => encodeInteger(value, 1);
export const encodeU16 = (/** @type {number} */ value) => encodeInteger(value, 2);
export const encodeU32 = (/** @type {number} */ value) => encodeInteger(value, 4);
export const encodeU53 = (/** @type {number} */ value) => encodeInteger(value, 8);

/**
 * Encodes text(N) for N up to 255.
 * @param {string} text
 */
export function encodeText(text) {
  const bytes = new TextEncoder().encode(text);
  return concatenateBytes([encodeU8(bytes.length), bytes]);
}

/**
 * Encodes bytes(N).
 * @param {Uint8Array} bytes
 * @param {2 | 4} lengthByteCount follows from N
 */
export function encodeBytes(bytes, lengthByteCount) {
  return concatenateBytes([encodeInteger(bytes.length, lengthByteCount), bytes]);
}

/**
 * Encodes list(N, T) for N up to 255.
 * @template T
 * @param {T[]} elements
 * @param {(element: T) => ArrayLike<number>[]} encodeFields
 */
export function encodeList(elements, encodeFields) {
  return concatenateBytes([encodeU8(elements.length), ...elements.flatMap(encodeFields)]);
}
