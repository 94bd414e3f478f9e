// The TOML subset that a manifest needs: comments, [[table]] headers, and keys whose values are
// integers, single-line strings or arrays of strings. Anything else is an error, never a guess.
import { quoteText } from "./bytes.js";
import { Scanner } from "./scanner.js";

const TOML_BLANK_LINES = /(?:[ \t]|\r?\n|#[^\x00-\x08\x0a-\x1f\x7f]*)*/y;
const TOML_LINE_END = /[ \t]*(?:#[^\x00-\x08\x0a-\x1f\x7f]*)?(?:\r?\n|$)/y;
const TOML_INTEGER = /(?:[+-]?(?:0|[1-9](?:_?[0-9])*)|0x[0-9A-Fa-f](?:_?[0-9A-Fa-f])*|0o[0-7](?:_?[0-7])*|0b[01](?:_?[01])*)(?![0-9A-Za-z_.:-])/y;
const TOML_LITERAL_STRING = /'[^'\x00-\x08\x0a-\x1f\x7f]*'(?!')/y;
const TOML_BASIC_STRING = /"(?:[^"\\\x00-\x1f\x7f]|\\["\\bfnrt]|\\u[0-9a-fA-F]{4})*"(?!")/y;

/**
 * Parses a file into Maps, arrays, strings and numbers.
 * @param {Uint8Array} content
 */
export function parseTOML(content) {
  const scanner = new Scanner(content, "manifest");
  /** @type {Map<string, unknown>} */
  const root = new Map();
  /** @type {Map<string, Map<string, unknown>[]>} */
  const tablesByName = new Map();
  let table = root;
  for (scanner.acceptToken(TOML_BLANK_LINES); !scanner.isAtEnd(); scanner.acceptToken(TOML_BLANK_LINES)) {
    if (scanner.acceptToken(/\[\[[ \t]*/y)) {
      const name = parseTOMLKey(scanner);
      scanner.requireToken(/[ \t]*\]\]/y, '"]]"');
      const tables = tablesByName.get(name) ?? [];
      if (tables.length === 0) addTOMLKey(scanner, root, name, tables);
      table = new Map();
      tables.push(table);
      tablesByName.set(name, tables);
    } else {
      const key = parseTOMLKey(scanner);
      scanner.requireToken(/[ \t]*=[ \t]*/y, `"=" after key ${quoteText(key)}`);
      addTOMLKey(scanner, table, key, parseTOMLValue(scanner));
    }
    scanner.requireToken(TOML_LINE_END, "the end of the line");
  }
  return root;
}

/**
 * @param {Scanner} scanner
 * @param {Map<string, unknown>} table
 * @param {string} key
 * @param {unknown} value
 */
function addTOMLKey(scanner, table, key, value) {
  if (table.has(key)) throw scanner.createError(`key ${quoteText(key)} is repeated`);
  table.set(key, value);
}

/** @param {Scanner} scanner */
function parseTOMLKey(scanner) {
  return acceptTOMLString(scanner) ?? scanner.requireToken(/[A-Za-z0-9_-]+/y, "a TOML key or a [[table]] header");
}

/** @param {Scanner} scanner */
function parseTOMLValue(scanner) {
  if (scanner.acceptToken(/\[/y)) return parseTOMLArray(scanner);
  const expected = "an integer, a single-line string or an array of strings";
  // Adding 0 converts -0 to 0.
  return acceptTOMLString(scanner) ?? Number(scanner.requireToken(TOML_INTEGER, expected).replaceAll("_", "")) + 0;
}

/** @param {Scanner} scanner is past the opening bracket */
function parseTOMLArray(scanner) {
  const elements = [];
  do {
    scanner.acceptToken(TOML_BLANK_LINES);
    const element = acceptTOMLString(scanner);
    if (element === undefined) break;
    elements.push(element);
    scanner.acceptToken(TOML_BLANK_LINES);
  } while (scanner.acceptToken(/,/y));
  scanner.requireToken(/\]/y, 'single-line strings separated by ",", then "]"');
  return elements;
}

/**
 * @param {Scanner} scanner
 * @returns {string | undefined}
 */
function acceptTOMLString(scanner) {
  const basicString = scanner.acceptToken(TOML_BASIC_STRING);
  return basicString ? JSON.parse(basicString) : scanner.acceptToken(TOML_LITERAL_STRING)?.slice(1, -1);
}
