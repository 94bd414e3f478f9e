// Checks that the plain values in a sealed job's certificate are those that its job key opens.
import { areBytesEqual, concatenateBytes, requireCondition } from "./bytes.js";
import { TAGS, encodeLayout, encodeText } from "./layout.js";
import { computeDigest } from "./merkle.js";

/** @typedef {import("./bytes.js").Bytes} Bytes */

/** The purposes of the derived keys. Each encryption key follows its authentication key. */
const PURPOSES = { keyDigest: 0, fields: 1, output: 3 };
const [TAG_BYTES, COUNTER_BYTES, PADDING_MARKER] = [32, 16, 0x80];

/**
 * @param {(purpose: number) => Promise<Bytes>} deriveKey
 * @param {number} purpose
 * @param {Bytes} sealed
 */
async function openValue(deriveKey, purpose, sealed) {
  requireCondition(sealed.length > TAG_BYTES, `a sealed value must have more than ${TAG_BYTES} bytes`);
  const tag = sealed.slice(0, TAG_BYTES);
  const authenticationKey = await crypto.subtle.importKey("raw", await deriveKey(purpose), { name: "HMAC", hash: "SHA-256" }, false, ["verify"]);
  const encryptionKey = await crypto.subtle.importKey("raw", await deriveKey(purpose + 1), "AES-CTR", false, ["decrypt"]);
  const cipher = { name: "AES-CTR", counter: tag.slice(0, COUNTER_BYTES), length: 8 * COUNTER_BYTES };
  const padded = new Uint8Array(await crypto.subtle.decrypt(cipher, encryptionKey, sealed.slice(TAG_BYTES)));
  let markerIndex = padded.length - 1;
  while (padded[markerIndex] === 0) markerIndex--;
  const isValid = (await crypto.subtle.verify("HMAC", authenticationKey, tag, padded)) && padded[markerIndex] === PADDING_MARKER;
  requireCondition(isValid, "a value was not sealed with job_key");
  return padded.slice(0, markerIndex);
}

/**
 * Returns the output as the log holds it.
 * @param {Bytes} consortiumID
 * @param {import("./certificate.js").Certificate} certificate
 */
export async function verifyOpening(consortiumID, { status, output, request, sealed_output_base64: sealedOutput, job_key: jobKey }) {
  const plainOutput = new TextEncoder().encode(output);
  if (!request.seal) {
    requireCondition(!sealedOutput && !jobKey, "only a sealed request has the fields sealed_output_base64 and job_key");
    return plainOutput;
  }
  requireCondition(sealedOutput?.length !== 0, "an empty sealed_output_base64 must be omitted");
  const loggedOutput = sealedOutput ?? new Uint8Array();
  if (!jobKey) {
    requireCondition(output + request.parameters + request.reference === "", "without job_key, the parameters, reference and output of a sealed job must be empty");
    return loggedOutput;
  }
  const deriveKey = (/** @type {number} */ purpose) => computeDigest(encodeLayout(TAGS.sealKey, consortiumID, [jobKey, [purpose]]));
  requireCondition(areBytesEqual(await deriveKey(PURPOSES.keyDigest), request.seal.key_digest), "job_key is not that of the request");
  const fields = await openValue(deriveKey, PURPOSES.fields, request.seal.fields_base64);
  const openedOutput = status === "certified" ? await openValue(deriveKey, PURPOSES.output, loggedOutput) : new Uint8Array();
  requireCondition(
    areBytesEqual(fields, concatenateBytes([encodeText(request.parameters), encodeText(request.reference)])) && areBytesEqual(openedOutput, plainOutput),
    "the parameters, reference and output of a sealed job must be those that job_key opens",
  );
  return loggedOutput;
}
