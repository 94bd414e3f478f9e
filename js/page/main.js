// The offline page. File content reaches the document only as text nodes.
import { MAX_FILE_BYTES, MAX_PROOF_FILE_BYTES, VerificationError, encodeHex, escapeUnprintable, requireCondition } from "../src/bytes.js";
import { verifyInput } from "../src/certificate.js";
import { parseManifest } from "../src/manifest.js";
import { ConsortiumMismatchError, MAX_INPUT_BYTES, verifyConsortiumID, verifyProof } from "../src/proof.js";
import { summarizeProof } from "../src/summary.js";

/** @typedef {{className: string, children: HTMLElement[]}} View */

const form = /** @type {HTMLFormElement} */ (document.getElementById("form"));
const resultSection = /** @type {HTMLElement} */ (document.getElementById("result"));
const [manifestField, proofField, inputField, expectedIDField] = ["manifest", "proof", "input", "expected-id"].map(
  (id) => /** @type {HTMLInputElement} */ (document.getElementById(id)),
);
const fileFields = [manifestField, proofField, inputField];

const PROBLEMS = {
  manifest: "is not a valid manifest.",
  id: "is not the manifest of the consortium whose ID you gave.",
  malformedID: "was not checked, since the trusted consortium ID is malformed: it must have 64 hexadecimal digits.",
  proof: "was altered, or is not a certificate or evidence file of this consortium. It proves nothing about any job or owner.",
  input: "is not the file that this job ran on.",
};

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

/** @param {HTMLInputElement} field */
function hasFile(field) {
  return Boolean(field.files?.length);
}

/** @param {HTMLInputElement} field */
function getFileName(field) {
  return escapeUnprintable(field.files?.[0]?.name ?? "");
}

/** @param {boolean} isInputChecked */
function describeValidFiles(isInputChecked) {
  const sentence = `${getFileName(proofField)} is valid under ${getFileName(manifestField)}`;
  if (isInputChecked) return `${sentence}, and ${getFileName(inputField)} is its job's input.`;
  return hasFile(inputField) ? `${sentence}. ${getFileName(inputField)} was not checked, which takes a certificate.` : `${sentence}.`;
}

/**
 * @param {HTMLInputElement} field
 * @param {number} maxBytes
 */
async function readField(field, maxBytes) {
  const [file] = field.files ?? [];
  requireCondition(file.size <= maxBytes, `${file.name} is larger than ${maxBytes} bytes`);
  return new Uint8Array(await file.arrayBuffer());
}

/** A VerificationError, with one plain sentence that names the file. */
class FileError extends Error {}

/**
 * Returns the result of a check, or throws a FileError whose cause is the message of its VerificationError.
 * @template T
 * @param {HTMLInputElement} field
 * @param {string} problem continues a sentence that starts with the file's name
 * @param {() => T | Promise<T>} check
 */
async function checkFile(field, problem, check) {
  try {
    return await check();
  } catch (error) {
    if (error instanceof ConsortiumMismatchError) {
      const sentence = `${getFileName(manifestField)} is the manifest of another consortium than the one that ${getFileName(field)} names.`;
      throw new FileError(`${sentence} Under this manifest, that file proves nothing about any job or owner.`, { cause: error.message });
    }
    throw error instanceof VerificationError ? new FileError(`${getFileName(field)} ${problem}`, { cause: error.message }) : error;
  }
}

/** @returns {Promise<View>} */
async function verifyFields() {
  if (!hasFile(manifestField)) return createMessage("", "Nothing verified yet", "Choose the consortium's manifest.");
  const manifest = await checkFile(manifestField, PROBLEMS.manifest, async () => parseManifest(await readField(manifestField, MAX_FILE_BYTES)));
  const isIDChecked = expectedIDField.value.trim() !== "";
  const idProblem = /^[0-9a-f]{64}$/i.test(expectedIDField.value.replace(/\s/g, "")) ? PROBLEMS.id : PROBLEMS.malformedID;
  if (isIDChecked) await checkFile(manifestField, idProblem, () => verifyConsortiumID(manifest, expectedIDField.value));
  if (!hasFile(proofField)) {
    const text = `Choose a certificate or evidence file. The consortium ID of ${manifest.name} is ${encodeHex(manifest.id)}.`;
    return createMessage("", "Nothing verified yet", text);
  }
  const proof = await checkFile(proofField, PROBLEMS.proof, async () => verifyProof(manifest, await readField(proofField, MAX_PROOF_FILE_BYTES)));
  const isInputChecked = hasFile(inputField) && proof.format === "tallyport-certificate";
  const inputProblem = `${PROBLEMS.input} The certificate in ${getFileName(proofField)} is valid.`;
  if (isInputChecked) await checkFile(inputField, inputProblem, async () => verifyInput(proof, await readField(inputField, MAX_INPUT_BYTES)));
  const summary = summarizeProof(manifest, proof, { isInputChecked, isIDChecked });
  const facts = summary.facts.flatMap(([label, value]) => [createElement("dt", label), createElement("dd", value)]);
  const children = [
    createElement("h2", summary.title),
    createElement("p", describeValidFiles(isInputChecked)),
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
  if (error instanceof FileError) {
    const view = createMessage("invalid", "Not valid", error.message);
    view.children.push(createElement("small", `The first check that failed: ${escapeUnprintable(String(error.cause))}`));
    return view;
  }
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

/** @param {string} [note] follows the result's first sentence */
async function showResult(note) {
  const updateNumber = ++updateCount;
  showView(createMessage("", "Verifying", ""));
  const view = await verifyFields().catch(describeError);
  if (note) view.children.splice(2, 0, createElement("p", note));
  if (updateNumber === updateCount) showView(view);
}

function updateResult() {
  return showResult();
}

/**
 * Explains why several dropped files selected one field.
 * @param {File[]} files
 * @param {HTMLInputElement} field
 */
function describeCollision(files, field) {
  const names = new Intl.ListFormat("en").format(files.map(({ name, size }) => `${name} (${size === 0 ? "empty" : `${size} bytes`})`));
  const kinds = ["manifests", "certificate or evidence files", "neither a manifest nor a certificate or evidence file, so each would be the input"];
  return `${names} are ${kinds[fileFields.indexOf(field)]}. Drop at most one manifest, one proof file and one input.`;
}

/**
 * Selects the field for a file that was not dropped on one, by its content.
 * @param {File} file
 */
async function selectField(file) {
  // The epoch proofs may stand anywhere in a proof file, so its other fields are near its start or its end.
  const text = await new Blob([file.slice(0, MAX_FILE_BYTES), file.slice(MAX_FILE_BYTES).slice(-MAX_FILE_BYTES)]).text();
  if (/"tallyport-(certificate|evidence)"/.test(text) || ['"consortium_id"', '"votes"'].every((key) => text.includes(key))) return proofField;
  return text.includes("seat_signing_key") ? manifestField : inputField;
}

/** @param {DragEvent} event */
async function handleDrop(event) {
  event.preventDefault();
  try {
    const files = Array.from(event.dataTransfer?.files ?? []);
    const directory = Array.from(event.dataTransfer?.items ?? [], (item) => item.webkitGetAsEntry()).find((entry) => entry?.isDirectory);
    if (directory) {
      updateCount++;
      showView(createMessage("invalid", "Could not verify", `${directory.name} is a directory. Drop the files in it.`));
      return;
    }
    const target = fileFields.find((field) => field.parentElement?.contains(/** @type {Node} */ (event.target)));
    const fields = target && files.length === 1 ? [target] : await Promise.all(files.map(selectField));
    const repeatedField = fields.find((field, index) => fields.indexOf(field) < index);
    if (repeatedField) {
      for (const field of fileFields) field.value = "";
      updateCount++;
      showView(createMessage("invalid", "Too many files", describeCollision(files.filter((_, index) => fields[index] === repeatedField), repeatedField)));
      return;
    }
    const replacedInputName = fields.includes(inputField) && target !== inputField ? getFileName(inputField) : "";
    for (const [index, field] of fields.entries()) {
      const transfer = new DataTransfer();
      transfer.items.add(files[index]);
      field.files = transfer.files;
    }
    const note = `${getFileName(inputField)} is neither a manifest nor a certificate or evidence file, so it replaced ${replacedInputName} as the input.`;
    await showResult(replacedInputName && note);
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
