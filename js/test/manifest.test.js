import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { decodeHex, encodeHex } from "../src/bytes.js";
import { parseManifest } from "../src/index.js";
import { decodeNetwork } from "../src/network.js";
import { hasPrimeOrder } from "../src/signature.js";
import { REPOSITORY_DIRECTORY, layouts, manifest, readVectorText } from "./fixture.js";

const manifestText = readVectorText("consortium.toml");
const [firstKey, secondKey] = manifest.owners.map((owner) => encodeHex(owner.seat_signing_key));

/** @param {string} text */
async function computeID(text) {
  return encodeHex((await parseManifest(Buffer.from(text))).id);
}

test("edits of form and of unhashed values keep the consortium ID", async () => {
  const editedTexts = [
    `\ufeff# Bjørnøya's "copy"\n${manifestText.replaceAll("\n", " # it's [fine] = 1\r\n")}`,
    manifestText.replaceAll("'", '"').replace('"test"', '"t\\u0065st"').trimEnd(),
    manifestText.replaceAll("['127.0.0.0/8']", "[ # loopback\n\t'127.0.0.0/8' , # only\n\n]"),
    manifestText.replaceAll("100000", "100_000").replaceAll("[[owners]]", "  [[ owners ]]").replaceAll(" = ", "="),
    manifestText.replaceAll(/^name/gm, '"name"').replace("127.0.0.1:7000", "seat-1.example:443"),
    manifestText.replaceAll(/^\w+ = 0$/gm, ""),
    manifestText.replaceAll(/ = 0$/gm, " = -0").replace("= 256", "= 0x1_00").replace("= 256", "= 0o400").replace("= 256", "= 0b1_0000_0000"),
    manifestText.replace("max_workers", `approval = '${"00".repeat(64)}'\nmax_workers`),
  ];
  for (const text of editedTexts) assert.equal(await computeID(text), layouts.consortium_id);
  assert.notEqual(await computeID(manifestText.replace("256", "255")), layouts.consortium_id);
});

test("a malformed manifest gets an error that names the line or key", async () => {
  /** @type {[string | RegExp, string, RegExp][]} */
  const cases = [
    ["name = 'test'", "name = 'test", /line 2: expected an integer, a single-line string/],
    ["name = 'test'", "name = '''test'''", /line 2: expected .* single-line string/],
    ["name = 'test'", "name = 'test' name = 'x'", /line 2: expected the end of the line/],
    ["name = 'test'", "name = 'test'\n'name' = 'x'", /line 3: key "name" is repeated/],
    ["name = 'test'", "name = 'test'\nowners = []", /key "owners" is repeated/],
    ["name = 'test'", "name.first = 'test'", /line 2: expected "=" after key "name"/],
    ["name = 'test'", "title = 'test'", /unknown field "title"/],
    ["name = 'test'", "", /manifest.name is missing/],
    ["format_version = 1", "format_version = 2", /format_version must be 1/],
    ["= 256", "= 2.5", /line 16: expected an integer/],
    ["= 256", "= 65536", /owners\[0\].max_workers must be an integer from 1 to 65535/],
    ["[[owners]]", "[owners]", /line 8: expected a TOML key or a \[\[table\]\] header/],
    ["0/8']", "0/8' '10.0.0.0/8']", /line 17: expected single-line strings separated by/],
    ["127.0.0.1:7000", "seat#1.example:443", /seat_address of owner0 must be host:port/],
    ["0/8", "0/33", /worker_networks\[0\] must be a network/],
    ["'owner1'", "'owner0'", /6 distinct owners/],
    [firstKey, secondKey, /seat_signing_key of owner1 repeats another key/],
    [firstKey, "00".repeat(32), /seat_signing_key of owner0 is not an Ed25519 key of prime order/],
    [/[^]*/, "{}", /line 1: expected a TOML key/],
  ];
  for (const [original, replacement, message] of cases) {
    await assert.rejects(computeID(manifestText.replace(original, replacement)), { name: "VerificationError", message });
  }
});

test("agrees with Go on which manifests are valid", async () => {
  const edits = JSON.parse(readFileSync(`${REPOSITORY_DIRECTORY}internal/config/testdata/manifest-edits.json`, "utf8"));
  for (const [pattern, replacement] of edits.valid) await computeID(manifestText.replace(RegExp(pattern), replacement));
  for (const [pattern, replacement] of edits.invalid) {
    await assert.rejects(computeID(manifestText.replace(RegExp(pattern), replacement)), { name: "VerificationError" }, replacement);
  }
});

test("decodes IPv4 and IPv6 networks", () => {
  const expectedHexByText = {
    "10.1.0.0/16": "0a01000010",
    "::/0": "00".repeat(17),
    "::1/128": `${"00".repeat(15)}0180`,
    "FD00:ab::/32": `fd0000ab${"00".repeat(12)}20`,
    "1:2:3:4:5:6:7:8/128": "0001000200030004000500060007000880",
    "64:ff9b::10.0.0.0/104": `0064ff9b${"00".repeat(8)}0a00000068`,
  };
  for (const [text, expectedHex] of Object.entries(expectedHexByText)) {
    assert.equal(encodeHex(Uint8Array.from(decodeNetwork(text, "network"))), expectedHex);
  }
  for (const text of ["10.0.0.0", "010.0.0.0/8", "10.0.0/8", "256.0.0.0/8", "1::2::3/64", "fe80::%eth0/64", "::/129"]) {
    assert.throws(() => decodeNetwork(text, "network"), /must be a network/, text);
  }
});

test("only keys of prime order pass", () => {
  const prime = 2n ** 255n - 19n;
  const encodeY = (/** @type {bigint} */ y) => decodeHex(y.toString(16).padStart(64, "0")).reverse();
  const baseY = BigInt(`0x${"66".repeat(31)}58`);
  assert.ok(hasPrimeOrder(encodeY(baseY)));
  // Orders 1, 2 and 4; not on the curve; not canonical; the base point plus the point of order 2.
  for (const y of [1n, prime - 1n, 0n, 2n, prime + 1n, prime - baseY]) assert.ok(!hasPrimeOrder(encodeY(y)), `y = ${y}`);
});
