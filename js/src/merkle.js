// SHA-256 and the Merkle paths of RFC 9162.
import { areBytesEqual, concatenateBytes } from "./bytes.js";

/** @typedef {import("./bytes.js").Bytes} Bytes */

/** @param {Bytes} bytes */
export async function computeDigest(bytes) {
  return new Uint8Array(await crypto.subtle.digest("SHA-256", bytes));
}

/** @param {Bytes} layout */
export function hashLeaf(layout) {
  return computeDigest(concatenateBytes([[0], layout]));
}

/**
 * Reports whether the layout is leaf `index` of the tree with that leaf count and root.
 * @param {Bytes} layout
 * @param {{index: number, path: Bytes[]}} proof
 * @param {number} leafCount
 * @param {Bytes} root
 */
export async function isPathValid(layout, { index, path }, leafCount, root) {
  if (index >= leafCount) return false;
  let hash = await hashLeaf(layout);
  let lastIndex = leafCount - 1;
  for (const sibling of path) {
    if (lastIndex === 0) return false;
    const isRightChild = index % 2 === 1 || index === lastIndex;
    hash = await computeDigest(concatenateBytes(isRightChild ? [[1], sibling, hash] : [[1], hash, sibling]));
    while (isRightChild && index % 2 === 0 && index !== 0) [index, lastIndex] = [index >>> 1, lastIndex >>> 1];
    [index, lastIndex] = [index >>> 1, lastIndex >>> 1];
  }
  return lastIndex === 0 && areBytesEqual(hash, root);
}
