import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { test } from "node:test";
import { encodeHex } from "../src/bytes.js";
import { decodeCertificate, encodeOutcome } from "../src/certificate.js";
import { VerificationError, summarizeProof, verifyJob, verifyProof } from "../src/index.js";
import { parseJSON } from "../src/json.js";
import { encodeManifest } from "../src/manifest.js";
import { computeDigest, hashLeaf } from "../src/merkle.js";
import { encodeRequest } from "../src/request.js";
import { encodeCheckpoint, encodeVote, encodeVoteBatch } from "../src/signed.js";
import { getVectorPath, layouts, manifest, readVector, readVectorText } from "./fixture.js";

const certificateText = readVectorText("valid/certificate.json");

/** @param {string} text */
function verifyText(text) {
  return verifyProof(manifest, Buffer.from(text));
}

/**
 * Yields copies of a JSON value that each differ from it in one place.
 * @param {unknown} value
 * @returns {Generator<unknown>}
 */
function* generateMutations(value) {
  yield null;
  if (typeof value === "number") yield* [value + 1, value + 2 ** 32, String(value)];
  else if (typeof value === "string") yield* [`${value}0`, value.slice(0, -1) + (value.endsWith("1") ? "2" : "1")];
  else if (Array.isArray(value)) {
    if (value.length > 0) yield* [value.slice(1), [...value, value[0]]];
    for (const [index, element] of value.entries()) {
      for (const mutation of generateMutations(element)) yield Object.assign([...value], { [index]: mutation });
    }
  } else if (value instanceof Object) {
    yield { ...value, note: "" };
    for (const [name, field] of Object.entries(value)) {
      for (const mutation of [undefined, ...generateMutations(field)]) yield { ...value, [name]: mutation };
    }
  }
}

for (const name of readdirSync(getVectorPath("valid"))) {
  test(`accepts ${name}, and rejects a change to any of its fields`, async () => {
    const original = JSON.parse(readVectorText(`valid/${name}`));
    const proof = await verifyProof(manifest, readVector(`valid/${name}`));
    assert.equal(proof.format, original.format);
    for (const mutation of generateMutations(original)) {
      const text = JSON.stringify(mutation);
      await assert.rejects(verifyText(text), VerificationError, text);
    }
  });

  test(`rejects every truncation of ${name}`, async () => {
    const text = readVectorText(`valid/${name}`).trimEnd();
    for (let length = 0; length < text.length; length++) {
      await assert.rejects(verifyText(text.slice(0, length)), VerificationError);
    }
  });
}

for (const name of readdirSync(getVectorPath("invalid"))) {
  test(`rejects ${name}`, () => assert.rejects(verifyProof(manifest, readVector(`invalid/${name}`)), VerificationError));
}

test("builds every layout and hash of layouts.json", async () => {
  const certificate = decodeCertificate(parseJSON(Buffer.from(certificateText)), "certificate");
  const requestLayout = encodeRequest(manifest, certificate);
  const requestDigest = await computeDigest(requestLayout);
  const [vote, output] = [certificate.votes[1], Buffer.from(certificate.output)];
  assert.ok("votes_root" in vote && certificate.checkpoint);
  const outcomeLayout = encodeOutcome(manifest, certificate, requestDigest, output);
  const voteLayout = encodeVote(manifest, vote, requestDigest, output);
  const actual = Object.entries({
    checkpoint_layout: encodeCheckpoint(manifest, certificate.checkpoint),
    consortium_id: manifest.id,
    manifest_layout: encodeManifest(manifest),
    outcome_layout: outcomeLayout,
    outcome_leaf_hash: await hashLeaf(outcomeLayout),
    request_digest: requestDigest,
    request_layout: requestLayout,
    vote_1_batch: encodeVoteBatch(manifest, vote),
    vote_1_layout: voteLayout,
    vote_1_leaf_hash: await hashLeaf(voteLayout),
  });
  assert.deepEqual(Object.fromEntries(actual.map(([name, bytes]) => [name, encodeHex(bytes)])), layouts);
});

test("verifies each named input alone", async () => {
  const [content, input] = [readVector("valid/worker-votes-named-inputs.json"), readVector("input.csv")];
  const rows = new Uint8Array(input.subarray(input.indexOf(10) + 1));
  await verifyProof(manifest, content, rows);
  await assert.rejects(verifyProof(manifest, content, rows.slice(1)), /not the job's/);
});

test("states which named input a file is", async () => {
  const [content, input] = [readVector("valid/worker-votes-named-inputs.json"), readVector("input.csv")];
  /** @type {[import("../src/bytes.js").Bytes, string, RegExp][]} */
  const cases = [
    [input.slice(0, 17), '42 bytes; your file matches only the input "header", of 17 bytes', /your file as the input "header",/],
    [input.slice(17), '42 bytes; your file matches only the input "rows", of 25 bytes', /your file as the input "rows",/],
    [input, "42 bytes; your file matches", /for the bytes of your input file,/],
  ];
  for (const [file, expectedFact, expectedSentence] of cases) {
    const { proven, facts } = summarizeProof(manifest, await verifyProof(manifest, content, file), { isInputChecked: true });
    assert.equal(new Map(facts).get("Input"), expectedFact);
    assert.match(proven, expectedSentence);
  }
});

test("rejects an object of named inputs whose order JavaScript does not keep", async () => {
  const [proof, content] = [await verifyProof(manifest, readVector("valid/worker-votes-named-inputs.json")), new Uint8Array(1)];
  for (const input of [{ 2: content, 1: content }, { front: content, 0: content }]) {
    await assert.rejects(verifyJob(proof, { input: /** @type {{}} */ (input), kernel: "sides" }), { name: "TypeError", message: /use a Map/ });
  }
  for (const input of [new Map([["2", content], ["1", content]]), { 1: content }, { "02": content, "01": content }]) {
    await assert.rejects(verifyJob(proof, { input: /** @type {{}} */ (input), kernel: "sides" }), /for another job/);
  }
});

test("claims no output for a sealed job without its key", async () => {
  const { title, facts } = summarizeProof(manifest, await verifyProof(manifest, readVector("valid/sealed.json")));
  assert.match(title, /sealed job/);
  assert.ok(facts.every(([label]) => label !== "Output"));
});

test("ignores a byte order mark, whitespace, key order and escapes", async () => {
  const reordered = Object.fromEntries(Object.entries(JSON.parse(certificateText)).reverse());
  const text = JSON.stringify(reordered, null, "\t").replaceAll("\n", "\r\n").replaceAll("ø", "\\u00F8");
  assert.deepEqual(await verifyText(`\ufeff${text}`), await verifyText(certificateText));
});

test("rejects JSON on which parsers disagree", async () => {
  /** @type {[string, string, RegExp][]} */
  const cases = [
    ['"cost_ms": 200', '"cost_ms": 2e2', /line 12: expected .* decimal integer/],
    ['"cost_ms": 200', '"cost_ms": 200.0', /decimal integer/],
    ['"cost_ms": 200', '"cost_ms": 0200', /decimal integer/],
    ['"epoch": 0', '"epoch": -0', /decimal integer/],
    ['"cost_ms": 200', '"cost_ms": 200, "\\u0063ost_ms": 200', /"cost_ms" is repeated/],
    ['"cost_ms"', '"Cost_ms"', /unknown field "Cost_ms"/],
    ['"cost_ms": 200', '"cost_ms": 200, "__proto__": {}', /unknown field "__proto__"/],
    ['"clock_ms": 20', '"clock_ms": 9007199254740992', /clock_ms must be an integer/],
    ["MSKU", "\\ud800", /unpaired surrogate/],
    ["17/42", "17/042", /job_id must be/],
    ["3ef07f", "3EF07F", /lowercase/],
    ["[]", "[".repeat(100_000), /nest deeper/],
    ["\n}", "\n}{}", /end of the file/],
    ["\n}", `\n}${" ".repeat(1 << 20)}`, /larger than/],
    ["MSKU", "x".repeat(1_000_000), /at most 128 bytes/],
  ];
  for (const [original, replacement, message] of cases) {
    await assert.rejects(verifyText(certificateText.replace(original, replacement)), { name: "VerificationError", message });
  }
  await assert.rejects(verifyProof(manifest, Buffer.from(certificateText, "latin1")), /not UTF-8/);
});

test("applies the size limit to the text outside the epoch proofs", () => {
  const proofs = Array.from({ length: 100 }, () => "A".repeat(16_000));
  /** @param {unknown} value */
  const parseValue = (value) => parseJSON(Buffer.from(JSON.stringify(value)));
  assert.deepEqual(parseValue({ epoch_proofs: proofs }), new Map([["epoch_proofs", proofs]]));
  for (const value of [{ votes: proofs }, { epoch_proofs: [], votes: proofs }, { job: { epoch_proofs: proofs } }, { epoch_proofs: Array(1 << 20).fill(0) }]) {
    assert.throws(() => parseValue(value), { name: "VerificationError", message: /apart from its epoch proofs/ });
  }
  assert.throws(() => parseValue({ epoch_proofs: ["A".repeat(30 << 20)] }), { name: "VerificationError", message: /string of at most/ });
});

test("compares the input", async () => {
  const input = readVector("input.csv");
  await verifyProof(manifest, readVector("valid/certificate.json"), input);
  input[0] ^= 1;
  await assert.rejects(verifyProof(manifest, readVector("valid/certificate.json"), input), /not the job's/);
  await assert.rejects(verifyProof(manifest, readVector("valid/evidence-forged-vote.json"), input), /this is evidence/);
});

test("the summary escapes control characters and accepts any capture time", () => {
  const certificate = decodeCertificate(parseJSON(Buffer.from(certificateText)), "certificate");
  Object.assign(certificate.request, { reference: "a\x1b[2J\n\u202eø", capture_time_ms: 2 ** 53 - 1 });
  const facts = Object.fromEntries(summarizeProof(manifest, certificate).facts);
  assert.equal(facts["Claimed reference"], "a\\u001b[2J\\u000a\\u202eø");
  assert.equal(facts["Claimed capture time"], "9007199254740991 ms after 1970");
});

test("a summary shows different references and outputs differently", async () => {
  const certificate = await verifyText(certificateText);
  assert.ok(certificate.format === "tallyport-certificate");
  const references = ["\u202e", String.raw`\u202e`, "\\\u202e", String.raw`\\u202e`].map((reference) => {
    const { facts } = summarizeProof(manifest, { ...certificate, request: { ...certificate.request, reference } });
    return new Map(facts).get("Claimed reference");
  });
  assert.equal(new Set(references).size, 4);

  const evidence = await verifyText(readVectorText("valid/evidence-forged-vote.json"));
  assert.ok(evidence.format === "tallyport-evidence");
  const outputs = [[0x31], [0xef, 0xbb, 0xbf, 0x31], [0xfe], [0xff]];
  const votes = evidence.votes.map((vote, index) => ({ ...vote, output_base64: Uint8Array.from(outputs[index]) }));
  const shown = summarizeProof(manifest, { ...evidence, votes }).facts.filter(([label]) => label.startsWith("Output of"));
  assert.equal(new Set(shown.map(([, value]) => value)).size, 4);
});

test("only the summary of the log's certificate excludes another outcome", async () => {
  assert.match(summarizeProof(manifest, await verifyText(certificateText)).proven, /no other outcome/);
  const direct = summarizeProof(manifest, await verifyText(readVectorText("valid/direct.json")));
  assert.doesNotMatch(direct.proven, /no other outcome/);
  assert.match(direct.notProven, /fetch the log's certificate/);
});
