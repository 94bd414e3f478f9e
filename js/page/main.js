// The offline page. File content reaches the document only as text nodes.
import { MAX_FILE_BYTES, VerificationError, encodeHex, escapeUnprintable, requireCondition } from "../src/bytes.js";
import { parseManifest } from "../src/manifest.js";
import { MAX_INPUT_BYTES, verifyConsortiumID, verifyProof } from "../src/proof.js";
import { summarizeProof } from "../src/summary.js";

/** @typedef {{className: string, children: HTMLElement[]}} View */

const form = /** @type {HTMLFormElement} */ (document.getElementById("form"));
const resultSection = /** @type {HTMLElement} */ (document.getElementById("result"));
const [manifestField, proofField, inputField, expectedIDField] = ["manifest", "proof", "input", "expected-id"].map(
  (id) => /** @type {HTMLInputElement} */ (document.getElementById(id)),
);

/** Counts updates, so that a slow verification cannot overwrite the result for newer files. */
let updateCount = 0;

/**
 * @param {string} tagName
 * @param {(Node | string)[]} children
 */
function createElement(tagName, ...children) {
  const element = document.createElement(tagName);
  element.append(...children);
  return element;
}

/**
 * @param {string} className
 * @param {string} title
 * @param {string} text
 * @returns {View}
 */
function createMessage(className, title, text) {
  return { className, children: [createElement("h2", title), createElement("p", escapeUnprintable(text))] };
}

/**
 * @param {HTMLInputElement} field
 * @param {number} maxBytes
 */
async function readField(field, maxBytes) {
  const file = field.files?.[0];
  if (!file) return undefined;
  requireCondition(file.size <= maxBytes, `${file.name} is larger than ${maxBytes} bytes`);
  return new Uint8Array(await file.arrayBuffer());
}

/** @returns {Promise<View>} */
async function verifyFields() {
  const manifestContent = await readField(manifestField, MAX_FILE_BYTES);
  if (!manifestContent) return createMessage("", "Nothing verified yet", "Choose the consortium's manifest.");
  const manifest = await parseManifest(manifestContent);
  const isIDChecked = expectedIDField.value.trim() !== "";
  if (isIDChecked) verifyConsortiumID(manifest, expectedIDField.value);
  const proofContent = await readField(proofField, MAX_FILE_BYTES);
  if (!proofContent) {
    const text = `Choose a certificate or evidence file. The consortium ID of ${manifest.name} is ${encodeHex(manifest.id)}.`;
    return createMessage("", "Nothing verified yet", text);
  }
  const input = await readField(inputField, MAX_INPUT_BYTES);
  const proof = await verifyProof(manifest, proofContent, input);
  const summary = summarizeProof(manifest, proof, { isInputChecked: input !== undefined, isIDChecked });
  const facts = summary.facts.flatMap(([label, value]) => [createElement("dt", label), createElement("dd", value)]);
  const children = [
    createElement("h2", summary.title),
    createElement("p", createElement("b", "Proven: "), summary.proven),
    createElement("p", createElement("b", "Not proven: "), summary.notProven),
    createElement("p", createElement("b", "This rests on: "), summary.trust),
    createElement("dl", ...facts),
  ];
  return { className: summary.verdict, children };
}

/**
 * @param {unknown} error
 * @returns {View}
 */
function describeError(error) {
  if (error instanceof VerificationError) return createMessage("invalid", "Not valid", error.message);
  if (error instanceof DOMException && ["NotReadableError", "NotFoundError"].includes(error.name)) {
    return createMessage("invalid", "Could not verify", "A file has changed or cannot be read. Choose it again.");
  }
  const advice = "The files must be readable, and the browser must have Ed25519 in WebCrypto.";
  return createMessage("invalid", "Could not verify", `${error} ${advice}`);
}

/** @param {View} view */
function showView({ className, children }) {
  resultSection.className = className;
  resultSection.replaceChildren(...children);
}

async function updateResult() {
  const updateNumber = ++updateCount;
  showView(createMessage("", "Verifying", ""));
  const view = await verifyFields().catch(describeError);
  if (updateNumber === updateCount) showView(view);
}

/**
 * Selects the field for a dropped file by its content.
 * @param {File} file
 */
async function selectField(file) {
  const text = await file.slice(0, MAX_FILE_BYTES).text();
  if (/"tallyport-(certificate|evidence)"/.test(text)) return proofField;
  return text.includes("seat_signing_key") ? manifestField : inputField;
}

/** @param {DragEvent} event */
async function handleDrop(event) {
  event.preventDefault();
  try {
    const files = Array.from(event.dataTransfer?.files ?? []);
    const fields = await Promise.all(files.map(selectField));
    if (new Set(fields).size < fields.length) {
      form.reset();
      updateCount++;
      showView(createMessage("invalid", "Too many files", "Drop at most one manifest, one proof file and one input."));
      return;
    }
    for (const [index, field] of fields.entries()) {
      const transfer = new DataTransfer();
      transfer.items.add(files[index]);
      field.files = transfer.files;
    }
    await updateResult();
  } catch (error) {
    showView(describeError(error));
  }
}

form.addEventListener("input", updateResult);
// Chromium fires "cancel" when the same path is chosen again, although its content may have changed.
form.addEventListener("cancel", updateResult);
// Another window may have edited a chosen file.
window.addEventListener("focus", updateResult);
form.addEventListener("submit", (event) => event.preventDefault());
document.getElementById("clear")?.addEventListener("click", () => {
  form.reset();
  updateResult();
});
document.addEventListener("dragover", (event) => event.preventDefault());
document.addEventListener("drop", handleDrop);
updateResult();
