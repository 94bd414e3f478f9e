import assert from "node:assert/strict";
import { test } from "node:test";
import { getVectorPath, layouts, runVerifier } from "./fixture.js";

const certificatePath = getVectorPath("valid/certificate.json");

/** @type {[args: string[], exitCode: number, output: RegExp][]} */
const cases = [
  [[certificatePath], 0, /no file was compared/],
  [["--input", getVectorPath("input.csv"), certificatePath], 0, /your file matches/],
  [["--id", layouts.consortium_id.toUpperCase(), certificatePath], 0, /has the ID that you gave/],
  [[getVectorPath("valid/evidence-forged-vote.json")], 0, /Valid evidence against owner3/],
  [[getVectorPath("valid/failure.json")], 3, /the input did not reach the workers/],
  [["--id", "", certificatePath], 1, /not valid: the manifest's consortium ID is/],
  [["--input", certificatePath, certificatePath], 1, /not valid: the input is not the job's/],
  [[getVectorPath("invalid/two-votes.json")], 1, /not valid: the votes are of 2 owners/],
  [[getVectorPath("valid")], 1, /error: cannot read .*valid: EISDIR/],
  [[], 2, /expected 1 file to verify, got 0/],
  [["--unknown", certificatePath], 2, /Usage:/],
  [["--help"], 0, /Usage:/],
];

for (const [args, exitCode, output] of cases) {
  test(`exits with ${exitCode} and prints ${output}`, () => {
    const { status, stdout, stderr } = runVerifier("--manifest", getVectorPath("consortium.toml"), ...args);
    assert.match(stdout + stderr, output);
    assert.equal(status, exitCode);
  });
}
