// Decoders that check a parsed value's type and range. An object decoder requires each of its fields
// and rejects all others, so a file has no content that verification does not cover.
import { MAX_EPOCH, MAX_EPOCH_PROOF_BYTES, decodeHex, quoteText, requireCondition } from "./bytes.js";

/**
 * Checks and converts a value. `path` names the value in errors.
 * @template T
 * @typedef {(value: unknown, path: string) => T} Decoder
 */

/**
 * @param {number} minimum
 * @param {number} maximum
 * @returns {Decoder<number>}
 */
export function defineInteger(minimum, maximum) {
  const expected = minimum === maximum ? `${minimum}` : `an integer from ${minimum} to ${maximum}`;
  return (value, path) => {
    requireCondition(typeof value === "number" && value >= minimum && value <= maximum, `${path} must be ${expected}`);
    return value;
  };
}

/**
 * @param {RegExp} pattern
 * @param {string} expected describes the pattern in errors
 * @returns {Decoder<string>}
 */
export function defineString(pattern, expected) {
  return (value, path) => {
    requireCondition(typeof value === "string" && pattern.test(value), `${path} must be ${expected}`);
    return value;
  };
}

/**
 * @param {number} maxBytes
 * @returns {Decoder<string>}
 */
export function defineText(maxBytes) {
  return (value, path) => {
    const isValid = typeof value === "string" && new TextEncoder().encode(value).length <= maxBytes;
    requireCondition(isValid, `${path} must be a string of at most ${maxBytes} bytes`);
    return value;
  };
}

/**
 * @param {number} byteCount
 * @returns {Decoder<import("./bytes.js").Bytes>}
 */
function defineHex(byteCount) {
  const digitCount = 2 * byteCount;
  const decodeDigits = defineString(RegExp(`^[0-9a-f]{${digitCount}}$`), `${digitCount} lowercase hexadecimal digits`);
  return (value, path) => decodeHex(decodeDigits(value, path));
}

/**
 * @param {number} maxBytes
 * @returns {Decoder<import("./bytes.js").Bytes>}
 */
export function defineBase64(maxBytes) {
  const decodeCharacters = defineString(
    /^([A-Za-z0-9+/]{4})*([A-Za-z0-9+/][AQgw]==|[A-Za-z0-9+/]{2}[AEIMQUYcgkosw048]=)?$/,
    "canonical padded base64",
  );
  return (value, path) => {
    const bytes = Uint8Array.from(atob(decodeCharacters(value, path)), (character) => character.charCodeAt(0));
    requireCondition(bytes.length <= maxBytes, `${path} must hold at most ${maxBytes} bytes`);
    return bytes;
  };
}

/**
 * @template {string} const T
 * @param {readonly T[]} names
 * @returns {Decoder<T>}
 */
export function defineEnum(names) {
  return (value, path) => {
    const name = names.find((candidate) => candidate === value);
    requireCondition(name !== undefined, `${path} must be one of: ${names.join(", ")}`);
    return name;
  };
}

/**
 * @template T
 * @param {number} maxCount
 * @param {Decoder<T>} decodeElement
 * @returns {Decoder<T[]>}
 */
export function defineList(maxCount, decodeElement) {
  return (value, path) => {
    const isValid = Array.isArray(value) && value.length <= maxCount;
    requireCondition(isValid, `${path} must be a list of at most ${maxCount} elements`);
    return value.map((element, index) => decodeElement(element, `${path}[${index}]`));
  };
}

/** The results of defineOptional. */
const optionalDecoders = new WeakSet();

/**
 * Marks a field of defineObject that may be absent. The result then lacks it too.
 * @template T
 * @param {Decoder<T>} decodeValue
 * @returns {Decoder<T | undefined>}
 */
export function defineOptional(decodeValue) {
  /** @type {Decoder<T>} */
  const decodeOptional = (value, path) => decodeValue(value, path);
  optionalDecoders.add(decodeOptional);
  return decodeOptional;
}

/**
 * @template {Record<string, Decoder<unknown>>} Fields
 * @param {Fields} fields
 * @param {Record<string, unknown>} [defaults] stand in for absent fields
 * @returns {Decoder<{[Name in keyof Fields]: ReturnType<Fields[Name]>}>}
 */
export function defineObject(fields, defaults = {}) {
  return (value, path) => {
    requireCondition(value instanceof Map, `${path} must be an object`);
    for (const name of value.keys()) {
      requireCondition(Object.hasOwn(fields, name), `${path} has the unknown field ${quoteText(name)}`);
    }
    const entries = Object.entries(fields).flatMap(([name, decodeField]) => {
      const fieldValue = value.get(name) ?? defaults[name];
      if (fieldValue === undefined && optionalDecoders.has(decodeField)) return [];
      requireCondition(fieldValue !== undefined, `${path}.${name} is missing`);
      return [[name, decodeField(fieldValue, `${path}.${name}`)]];
    });
    return Object.fromEntries(entries);
  };
}

export const decodeU8 = defineInteger(0, 0xff);
export const decodeU16 = defineInteger(0, 0xffff);
export const decodeU32 = defineInteger(0, 0xffffffff);
export const decodeU53 = defineInteger(0, Number.MAX_SAFE_INTEGER);
export const decodeEpochProofs = defineList(MAX_EPOCH, defineBase64(MAX_EPOCH_PROOF_BYTES));
export const decodeNonce = defineHex(16);
export const decodeDigest = defineHex(32);
export const decodeSignature = defineHex(64);
export const decodeName = defineString(
  /^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$/,
  'a name of 1 to 64 letters, digits, ".", "_" or "-"',
);
