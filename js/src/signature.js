// Ed25519 under the strict rule of docs/formats.md. WebCrypto evaluates the verification equation.
// This file adds the checks on S, R and the key, on which WebCrypto implementations differ.
import { encodeHex } from "./bytes.js";

/** @typedef {import("./bytes.js").Bytes} Bytes */
/** @typedef {[x: bigint, y: bigint, z: bigint]} Point A curve point in projective coordinates. */

const FIELD_PRIME = 2n ** 255n - 19n;
const GROUP_ORDER = 2n ** 252n + 27742317777372353535851937790883648493n;
const CURVE_D = reduceElement(-121665n * raiseElement(121666n, FIELD_PRIME - 2n));
const SQUARE_ROOT_OF_MINUS_ONE = raiseElement(2n, (FIELD_PRIME - 1n) / 4n);
const MAX_CACHED_KEYS = 4096;

/** The values of y that have passed isPrimeOrderCoordinate, which takes milliseconds. */
const primeOrderCoordinates = new Set();

/**
 * @param {Bytes} key has prime order, so the identity is the only R of small order that can verify
 * @param {Bytes} message
 * @param {Bytes} signature
 */
export async function isSignatureValid(key, message, signature) {
  if (decodeLittleEndian(signature.slice(0, 32)) === 1n) return false;
  if (decodeLittleEndian(signature.slice(32)) >= GROUP_ORDER) return false;
  const importedKey = await crypto.subtle.importKey("raw", key, "Ed25519", false, ["verify"]);
  return crypto.subtle.verify("Ed25519", importedKey, signature, message);
}

/**
 * Reports whether the key is the canonical encoding of a point of order L. The sign of x does not
 * affect the order, and both points with x = 0 have small order, so the sign bit is ignored.
 * @param {Bytes} key
 */
export function hasPrimeOrder(key) {
  const y = BigInt.asUintN(255, decodeLittleEndian(key));
  if (!primeOrderCoordinates.has(y) && !isPrimeOrderCoordinate(y)) return false;
  if (primeOrderCoordinates.size === MAX_CACHED_KEYS) primeOrderCoordinates.clear();
  primeOrderCoordinates.add(y);
  return true;
}

/** @param {bigint} y */
function isPrimeOrderCoordinate(y) {
  if (y >= FIELD_PRIME || y === 1n) return false;
  const xSquared = reduceElement((y * y - 1n) * raiseElement(CURVE_D * y * y + 1n, FIELD_PRIME - 2n));
  let x = raiseElement(xSquared, (FIELD_PRIME + 3n) / 8n);
  if (reduceElement(x * x) !== xSquared) x = reduceElement(x * SQUARE_ROOT_OF_MINUS_ONE);
  if (reduceElement(x * x) !== xSquared) return false;
  /** @type {Point} */
  let product = [0n, 1n, 1n];
  for (const bit of GROUP_ORDER.toString(2)) {
    product = addPoints(product, product);
    if (bit === "1") product = addPoints(product, [x, y, 1n]);
  }
  return product[0] === 0n && product[1] === product[2];
}

/**
 * Applies the complete addition law of the twisted Edwards curve with a = -1.
 * @param {Point} first
 * @param {Point} second
 * @returns {Point}
 */
function addPoints([x1, y1, z1], [x2, y2, z2]) {
  const [xx, yy, zz] = [x1 * x2, y1 * y2, z1 * z2].map(reduceElement);
  const xDenominator = reduceElement(zz * zz + CURVE_D * xx * yy);
  const yDenominator = reduceElement(2n * zz * zz - xDenominator);
  return [
    reduceElement(zz * yDenominator * (x1 * y2 + y1 * x2)),
    reduceElement(zz * xDenominator * (yy + xx)),
    reduceElement(xDenominator * yDenominator),
  ];
}

/** @param {bigint} value */
function reduceElement(value) {
  const remainder = value % FIELD_PRIME;
  return remainder < 0n ? remainder + FIELD_PRIME : remainder;
}

/**
 * @param {bigint} base
 * @param {bigint} exponent
 */
function raiseElement(base, exponent) {
  let power = 1n;
  for (const bit of exponent.toString(2)) power = reduceElement(power * power * (bit === "1" ? base : 1n));
  return power;
}

/** @param {Bytes} bytes */
function decodeLittleEndian(bytes) {
  return BigInt(`0x${encodeHex(bytes.slice().reverse())}`);
}
