// Conversions between bytes and text, and the verifier's error type.

/** @typedef {Uint8Array<ArrayBuffer>} Bytes */

/** A manifest, proof or input that the verifier rejects. Any other error says nothing about the files. */
export class VerificationError extends Error {
  name = "VerificationError";
}

/** The size limit of a manifest, and of a certificate or evidence file apart from the base64 text of its epoch proofs. */
export const MAX_FILE_BYTES = 1 << 20;
export const MAX_EPOCH = 1024;
export const MAX_EPOCH_PROOF_BYTES = 64 << 10;
/** The size limit of a certificate or evidence file with its epoch proofs. */
export const MAX_PROOF_FILE_BYTES = MAX_FILE_BYTES + MAX_EPOCH * 4 * Math.ceil(MAX_EPOCH_PROOF_BYTES / 3);

/**
 * Throws a VerificationError with the message unless the condition holds.
 * @param {unknown} condition
 * @param {string} message
 * @returns {asserts condition}
 */
export function requireCondition(condition, message) {
  if (!condition) throw new VerificationError(message);
}

/**
 * Decodes a UTF-8 file and drops its byte order mark.
 * @param {Uint8Array} content
 * @param {string} label names the file in errors
 * @param {number} maxBytes
 */
export function decodeFile(content, label, maxBytes) {
  requireCondition(content.length <= maxBytes, `${label} is larger than ${maxBytes} bytes`);
  try {
    return new TextDecoder("utf-8", { fatal: true }).decode(content);
  } catch {
    throw new VerificationError(`${label} is not UTF-8 text`);
  }
}

/** @param {Uint8Array} bytes */
export function encodeHex(bytes) {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** @param {string} text an even number of hexadecimal digits */
export function decodeHex(text) {
  return Uint8Array.from(text.match(/../g) ?? [], (pair) => parseInt(pair, 16));
}

/**
 * @param {Uint8Array} first
 * @param {Uint8Array} second
 */
export function areBytesEqual(first, second) {
  return first.length === second.length && first.every((byte, index) => byte === second[index]);
}

/** @param {ArrayLike<number>[]} parts */
export function concatenateBytes(parts) {
  const bytes = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    bytes.set(part, offset);
    offset += part.length;
  }
  return bytes;
}

/**
 * Escapes control and invisible characters, which could otherwise drive a terminal, reorder the
 * surrounding text, or make different texts look equal.
 * @param {string} text
 */
export function escapeUnprintable(text) {
  return text.replace(/(?! )[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}]/gu, (character) =>
    character.replace(/[^]/g, (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`),
  );
}

/**
 * Quotes a file's text for an error message, truncated to 80 characters.
 * @param {string} text
 */
export function quoteText(text) {
  return `"${escapeUnprintable(text.slice(0, 80))}${text.length > 80 ? "..." : ""}"`;
}
