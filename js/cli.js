#!/usr/bin/env node
// The command line of the verifier. Its exit codes are those of `tallyport verify`.
import { createReadStream } from "node:fs";
import { buffer } from "node:stream/consumers";
import { parseArgs } from "node:util";
import { MAX_FILE_BYTES, MAX_PROOF_FILE_BYTES, escapeUnprintable } from "./src/bytes.js";
import { VerificationError, parseManifest, summarizeProof, verifyConsortiumID, verifyProof } from "./src/index.js";
import { MAX_INPUT_BYTES } from "./src/proof.js";

const USAGE = `Usage: node cli.js --manifest FILE [--input FILE] [--id CONSORTIUM_ID] FILE

Verifies a Tallyport certificate or evidence file offline.

  --manifest  the consortium's TOML file
  --input     also verify that the job ran on these bytes
  --id        also verify that the manifest has this consortium ID

Exit codes: 0 valid, 1 invalid, 2 usage error, 3 valid proof that the job failed,
5 valid certificate whose output is the kernel's rejection of the input.`;

const EXIT_CODES = { certified: 0, evidence: 0, invalid: 1, usage: 2, failed: 3, rejected: 5 };

/** Returns the arguments, or prints the usage and exits. */
function parseCommandLine() {
  try {
    const text = /** @type {const} */ ({ type: "string" });
    const { values, positionals } = parseArgs({
      options: { manifest: text, input: text, id: text, help: { type: "boolean", short: "h" } },
      allowPositionals: true,
    });
    if (values.help) {
      console.log(USAGE);
      process.exit(0);
    }
    if (values.manifest === undefined) throw new Error("--manifest is required");
    if (positionals.length !== 1) throw new Error(`expected 1 file to verify, got ${positionals.length}`);
    return { manifestPath: values.manifest, proofPath: positionals[0], inputPath: values.input, expectedID: values.id };
  } catch (error) {
    console.error(`${/** @type {Error} */ (error).message}\n\n${USAGE}`);
    process.exit(EXIT_CODES.usage);
  }
}

/**
 * @param {string} path
 * @param {number} maxBytes
 */
async function readBoundedFile(path, maxBytes) {
  const content = await buffer(createReadStream(path, { end: maxBytes })).catch((error) => {
    throw new Error(`cannot read ${path}: ${error.message}`);
  });
  if (content.length > maxBytes) throw new Error(`${path} is larger than ${maxBytes} bytes`);
  return new Uint8Array(content);
}

const { manifestPath, proofPath, inputPath, expectedID } = parseCommandLine();
try {
  const manifest = await parseManifest(await readBoundedFile(manifestPath, MAX_FILE_BYTES));
  if (expectedID !== undefined) verifyConsortiumID(manifest, expectedID);
  const input = inputPath === undefined ? undefined : await readBoundedFile(inputPath, MAX_INPUT_BYTES);
  const proof = await verifyProof(manifest, await readBoundedFile(proofPath, MAX_PROOF_FILE_BYTES), input);
  const checks = { isInputChecked: input !== undefined, isIDChecked: expectedID !== undefined };
  const { verdict, title, proven, notProven, trust, facts } = summarizeProof(manifest, proof, checks);
  console.log(`${title}\n\nProven: ${proven}\nNot proven: ${notProven}\nThis rests on: ${trust}\n`);
  for (const [label, value] of facts) console.log(`${label.padEnd(21)} ${value}`);
  process.exitCode = EXIT_CODES[verdict];
} catch (error) {
  const prefix = error instanceof VerificationError ? "not valid" : "error";
  console.error(`${prefix}: ${escapeUnprintable(/** @type {Error} */ (error).message)}`);
  process.exitCode = EXIT_CODES.invalid;
}
