// The byte encodings of docs/formats.md. Callers pass values whose ranges schema.js has checked.
import { concatenateBytes } from "./bytes.js";

const LAYOUT_VERSION = 1;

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
 * Encodes a job's output, which is bytes(1024).
 * @param {Uint8Array} output
 */
export function encodeOutput(output) {
  return concatenateBytes([encodeU16(output.length), output]);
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
