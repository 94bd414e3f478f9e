import { MAX_FILE_BYTES, VerificationError, decodeFile } from "./bytes.js";

/** A cursor over a text file, shared by the JSON and TOML parsers. */
export class Scanner {
  offset = 0;

  /**
   * @param {Uint8Array} content
   * @param {string} label names the file in errors
   */
  constructor(content, label, maxBytes = MAX_FILE_BYTES) {
    this.text = decodeFile(content, label, maxBytes);
    this.label = label;
  }

  /**
   * Advances past a match at the cursor and returns its text, or undefined if there is none.
   * @param {RegExp} pattern has the sticky flag
   */
  acceptToken(pattern) {
    pattern.lastIndex = this.offset;
    const token = pattern.exec(this.text)?.[0];
    this.offset += token?.length ?? 0;
    return token;
  }

  /**
   * Is acceptToken, but throws if there is no match.
   * @param {RegExp} pattern has the sticky flag
   * @param {string} expected describes the pattern in the error
   */
  requireToken(pattern, expected) {
    const token = this.acceptToken(pattern);
    if (token === undefined) throw this.createError(`expected ${expected}`);
    return token;
  }

  isAtEnd() {
    return this.offset === this.text.length;
  }

  /**
   * Returns an error that names the cursor's line.
   * @param {string} message
   */
  createError(message) {
    const lineNumber = this.text.slice(0, this.offset).split("\n").length;
    return new VerificationError(`${this.label}, line ${lineNumber}: ${message}`);
  }
}
