import { requireCondition } from "./bytes.js";

/** Reads the byte encodings of docs/formats.md from an epoch proof. */
export class ByteReader {
  offset = 0;

  /** @param {import("./bytes.js").Bytes} bytes */
  constructor(bytes) {
    this.bytes = bytes;
  }

  /** @param {number} byteCount */
  readBytes(byteCount) {
    this.offset += byteCount;
    requireCondition(this.offset <= this.bytes.length, "an epoch proof is truncated");
    return this.bytes.slice(this.offset - byteCount, this.offset);
  }

  /** @param {number} byteCount */
  readInteger(byteCount) {
    const value = this.readBytes(byteCount).reduce((sum, byte) => sum * 256 + byte, 0);
    requireCondition(Number.isSafeInteger(value), "an epoch proof has an integer above 2^53 - 1");
    return value;
  }

  /** Reads bytes(N) for N up to 255. */
  readShortBytes() {
    return this.readBytes(this.readInteger(1));
  }

  /**
   * Reads list(N, T) for N up to 255.
   * @template T
   * @param {() => T} readElement
   */
  readList(readElement) {
    return Array.from({ length: this.readInteger(1) }, readElement);
  }

  getConsumedBytes() {
    return this.bytes.slice(0, this.offset);
  }
}
