import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { startCluster } from "./cluster.js";
import { REPOSITORY_DIRECTORY, runVerifier } from "./fixture.js";

test("verifies the certificates of a running cluster", { timeout: 300_000 }, async (t) => {
  const { directory, runTallyport } = await startCluster(t);
  const certificatePath = join(directory, "certificate.json");
  const manifestPath = join(directory, "cluster/consortium.toml");
  const jobs = [
    { kernel: "plate-read", sample: "plate.png", exitCode: 0 },
    { kernel: "damage-check", sample: "container.jpg", exitCode: 0 },
    { kernel: "cold-chain", sample: "reefer.csv", exitCode: 0 },
    { kernel: "plate-read", sample: "reefer.csv", exitCode: 5 },
  ];
  for (const { kernel, sample, exitCode } of jobs) {
    const inputPath = join(REPOSITORY_DIRECTORY, "samples", sample);
    const jobArgs = ["--kernel", kernel, "--reference", '<b>Ø\\"&🚢', "--output", certificatePath, inputPath];
    const submission = runTallyport("submit", "--device", "cluster/device", ...jobArgs);
    assert.equal(submission.status, exitCode, submission.stderr);
    const verification = runVerifier("--manifest", manifestPath, "--input", inputPath, certificatePath);
    assert.equal(verification.status, exitCode, verification.stderr);
    assert.match(verification.stdout, /^Claimed reference +<b>Ø\\"&🚢$/mu);
  }
});
