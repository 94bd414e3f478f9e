// The JSON subset of proof files. JSON.parse alone would accept a repeated field, a number such as
// 1e3 and an unpaired surrogate, each of which lets two readers see different values in one file.
import { MAX_FILE_BYTES, MAX_PROOF_FILE_BYTES, quoteText, requireCondition } from "./bytes.js";
import { Scanner } from "./scanner.js";

const MAX_JSON_DEPTH = 8;
const JSON_WHITESPACE = /[ \t\r\n]*/y;

/** A Scanner that applies MAX_FILE_BYTES to the text outside the epoch proofs, while it advances. */
class ProofFileScanner extends Scanner {
  /** The total length of the epoch proofs before the cursor. */
  epochProofLength = 0;
  isInEpochProofs = false;

  /** @param {number} length of the file, or of the part before the cursor */
  checkSize(length) {
    requireCondition(length - this.epochProofLength <= MAX_FILE_BYTES, `${this.label} is larger than ${MAX_FILE_BYTES} bytes, apart from its epoch proofs`);
  }
}

/**
 * Parses a file into Maps, arrays, strings and numbers.
 * @param {Uint8Array} content
 * @returns {unknown}
 */
export function parseJSON(content) {
  const scanner = new ProofFileScanner(content, "proof file", MAX_PROOF_FILE_BYTES);
  const value = parseJSONValue(scanner, 0);
  if (!scanner.isAtEnd()) throw scanner.createError("expected the end of the file");
  scanner.checkSize(content.length);
  return value;
}

/**
 * Parses a value and the whitespace around it.
 * @param {ProofFileScanner} scanner
 * @param {number} depth
 * @returns {unknown}
 */
function parseJSONValue(scanner, depth) {
  if (depth > MAX_JSON_DEPTH) throw scanner.createError(`values nest deeper than ${MAX_JSON_DEPTH} levels`);
  scanner.acceptToken(JSON_WHITESPACE);
  let value;
  if (scanner.acceptToken(/\{[ \t\r\n]*/y)) value = parseJSONObject(scanner, depth);
  else if (scanner.acceptToken(/\[[ \t\r\n]*/y)) value = parseJSONArray(scanner, depth);
  else if (scanner.text[scanner.offset] === '"') value = parseJSONString(scanner);
  else {
    const expected = "a JSON object, list, string or unsigned decimal integer";
    value = Number(scanner.requireToken(/(?:0|[1-9][0-9]*)(?![0-9.eE])/y, expected));
  }
  if (scanner.isInEpochProofs && typeof value === "string") scanner.epochProofLength += value.length;
  scanner.acceptToken(JSON_WHITESPACE);
  scanner.checkSize(scanner.offset);
  return value;
}

/**
 * @param {ProofFileScanner} scanner is past the opening brace
 * @param {number} depth
 */
function parseJSONObject(scanner, depth) {
  /** @type {Map<string, unknown>} */
  const fields = new Map();
  if (scanner.acceptToken(/\}/y)) return fields;
  do {
    const name = parseJSONString(scanner);
    if (fields.has(name)) throw scanner.createError(`field ${quoteText(name)} is repeated`);
    scanner.requireToken(/[ \t\r\n]*:/y, '":"');
    scanner.isInEpochProofs = depth === 0 && name === "epoch_proofs";
    fields.set(name, parseJSONValue(scanner, depth + 1));
  } while (scanner.acceptToken(/,[ \t\r\n]*/y));
  scanner.requireToken(/\}/y, '"," or "}"');
  return fields;
}

/**
 * @param {ProofFileScanner} scanner is past the opening bracket
 * @param {number} depth
 */
function parseJSONArray(scanner, depth) {
  /** @type {unknown[]} */
  const elements = [];
  if (scanner.acceptToken(/\]/y)) return elements;
  do elements.push(parseJSONValue(scanner, depth + 1));
  while (scanner.acceptToken(/,/y));
  scanner.requireToken(/\]/y, '"," or "]"');
  return elements;
}

/**
 * @param {ProofFileScanner} scanner
 * @returns {string}
 */
function parseJSONString(scanner) {
  const pattern = /"(?:[^"\\\x00-\x1f]|\\["\\/bfnrt]|\\u[0-9a-fA-F]{4}){0,1048576}"/y; // The bound is MAX_FILE_BYTES.
  const text = JSON.parse(scanner.requireToken(pattern, `a JSON string of at most ${MAX_FILE_BYTES} characters`));
  if (/\p{Surrogate}/u.test(text)) throw scanner.createError("a string has an unpaired surrogate escape");
  return text;
}
