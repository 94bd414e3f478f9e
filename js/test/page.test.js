import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, readdirSync, rmSync, utimesSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { PAGE_URL, buildPage } from "../scripts/page.js";
import { assertFitsPhone, openPage } from "./browser.js";
import { getVectorPath, layouts, readVectorText } from "./fixture.js";

/**
 * Waits for a verdict whose title matches, and returns the result's text.
 * @param {import("playwright-core").Page} page
 * @param {RegExp} title
 */
async function readResult(page, title) {
  await page.getByRole("heading", { name: title }).waitFor();
  return page.locator("#result").innerText();
}

/**
 * @param {import("playwright-core").Page} page
 * @param {string[]} names of test vectors
 * @param {string} [selector] of the element under the pointer
 */
function dropVectors(page, names, selector = "body") {
  return dropTexts(page, names.map(readVectorText), selector);
}

/**
 * @param {import("playwright-core").Page} page
 * @param {string[]} contents of the files
 * @param {string} selector of the element under the pointer
 */
function dropTexts(page, contents, selector) {
  return page.locator(selector).evaluate((target, texts) => {
    const dataTransfer = new DataTransfer();
    for (const text of texts) dataTransfer.items.add(new File([text], "download"));
    target.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true }));
  }, contents);
}

test("verifier.html is current", () => {
  assert.ok(readFileSync(PAGE_URL, "utf8") === buildPage(), 'verifier.html is stale; run "npm run build"');
});

test("the page gives every vector's verdict from file://", async (t) => {
  const { page, problems } = await openPage(t, PAGE_URL.href);
  await page.setInputFiles("#manifest", getVectorPath("consortium.toml"));
  for (const [directory, title] of Object.entries({ valid: /^Valid/, invalid: /^Not valid/ })) {
    for (const name of readdirSync(getVectorPath(directory))) {
      await page.setInputFiles("#proof", getVectorPath(`${directory}/${name}`));
      await readResult(page, title);
    }
  }
  assert.deepEqual(problems, []);
});

test("the page judges a file as it is now", async (t) => {
  const directory = mkdtempSync(join(tmpdir(), "tallyport-js-"));
  t.after(() => rmSync(directory, { recursive: true }));
  const { page } = await openPage(t, PAGE_URL.href);
  const session = await page.context().newCDPSession(page);
  let modifiedTimeS = 1e9;
  /** @type {(id: string, text: string) => void} */
  const saveFile = (id, text) => {
    writeFileSync(join(directory, id), text);
    modifiedTimeS += 10;
    utimesSync(join(directory, id), modifiedTimeS, modifiedTimeS);
  };
  /** @type {(id: string, text: string) => Promise<void>} Chromium itself selects the event, as after its file dialog. */
  const chooseFile = async (id, text) => {
    saveFile(id, text);
    const { result } = await session.send("Runtime.evaluate", { expression: `document.getElementById("${id}")` });
    await session.send("DOM.setFileInputFiles", { objectId: result.objectId, files: [join(directory, id)] });
  };
  const names = { manifest: "consortium.toml", proof: "valid/certificate.json", input: "input.csv" };
  for (const [id, name] of Object.entries(names)) await chooseFile(id, readVectorText(name));
  for (const [id, name] of Object.entries(names)) {
    await readResult(page, /^Valid certificate$/);
    await chooseFile(id, readVectorText(name).replaceAll("4", "5"));
    await readResult(page, /^Not valid/);
    await chooseFile(id, readVectorText(name));
  }
  await readResult(page, /^Valid certificate$/);
  saveFile("input", "edited in another window");
  await page.evaluate(() => window.dispatchEvent(new Event("focus")));
  assert.match(await readResult(page, /^Could not verify/), /has changed/);
});

test("the page states which named input a file is", async (t) => {
  const { page } = await openPage(t, PAGE_URL.href);
  await page.setInputFiles("#input", { name: "header.csv", mimeType: "text/csv", buffer: readFileSync(getVectorPath("input.csv")).subarray(17) });
  await dropVectors(page, ["valid/worker-votes-named-inputs.json", "consortium.toml"]);
  assert.match(await readResult(page, /^Valid certificate$/), /your file matches only the input "rows", of 25 bytes/);
});

test("the page takes dropped files and states what is proven", async (t) => {
  const { page, problems } = await openPage(t, PAGE_URL.href);
  await dropVectors(page, ["input.csv", "valid/certificate.json", "consortium.toml"]);
  const text = await readResult(page, /^Valid certificate$/);
  for (const expected of ['MSKU1234565 <Bjørnøya> "7"', "your file matches", 'parameters "min_c=2&max_c=8"', "Not proven", layouts.consortium_id]) {
    assert.ok(text.includes(expected), `${expected} is not in ${text}`);
  }
  await assertFitsPhone(page);

  await page.fill("#expected-id", "<img src=x>");
  assert.match(await readResult(page, /^Not valid/), /trusted consortium ID is malformed[^]*expected "<img src=x>"/);
  await page.fill("#expected-id", "a\u202eb\u3164c\ufe0f");
  assert.ok((await readResult(page, /^Not valid/)).includes(String.raw`a\u202eb\u3164c\ufe0f`));
  await page.fill("#expected-id", ` ${layouts.consortium_id} `);
  assert.match(await readResult(page, /^Valid/), /has the ID that you gave/);
  await dropVectors(page, ["layouts.json"]);
  assert.match(await readResult(page, /^Not valid/), /the input is not the job's/);
  await page.click("#clear");
  await readResult(page, /^Nothing verified/);
  await dropVectors(page, ["valid/certificate.json", "invalid/two-votes.json"]);
  await readResult(page, /^Too many files/);
  assert.deepEqual(problems, []);
});

test("the page names the file at fault before the detail", async (t) => {
  const { page, problems } = await openPage(t, PAGE_URL.href);
  const waitForSentence = (/** @type {RegExp} */ hasText) => page.locator("#result h2 + p", { hasText }).waitFor();
  await page.setInputFiles("#manifest", getVectorPath("input.csv"));
  await waitForSentence(/^input.csv is not a valid manifest/);
  await page.setInputFiles("#manifest", getVectorPath("consortium.toml"));

  await dropVectors(page, ["input.csv"], "label:has(#proof) b");
  await waitForSentence(/^download was altered, or is not a certificate/);
  assert.equal(await page.inputValue("#input"), "");
  await page.setInputFiles("#proof", getVectorPath("invalid/altered-reference.json"));
  await waitForSentence(/^altered-reference.json was altered.* proves nothing about any job or owner/);

  await page.setInputFiles("#proof", getVectorPath("valid/certificate.json"));
  await page.setInputFiles("#input", getVectorPath("layouts.json"));
  await waitForSentence(/^layouts.json is not the file that this job ran on/);
  await page.setInputFiles("#proof", getVectorPath("valid/evidence-forged-vote.json"));
  assert.match(await readResult(page, /^Valid evidence/), /layouts.json was not checked/);
  assert.deepEqual(problems, []);
});

test("a refused drop keeps the trusted consortium ID", async (t) => {
  const { page } = await openPage(t, PAGE_URL.href);
  const names = ["input.csv", "valid/certificate.json", "consortium.toml"];
  await page.fill("#expected-id", "0".repeat(64));
  await dropVectors(page, [...names, "layouts.json"]);
  await readResult(page, /^Too many files/);
  await dropVectors(page, names);
  assert.match(await readResult(page, /^(Not valid|Valid)/), /is not the manifest of the consortium whose ID you gave/);
});

test("a dropped certificate with an edited format is not taken for the input", async (t) => {
  const { page } = await openPage(t, PAGE_URL.href);
  await dropVectors(page, ["valid/certificate.json", "consortium.toml"]);
  await readResult(page, /^Valid certificate$/);
  await dropTexts(page, [readVectorText("valid/certificate.json").replace("tallyport-certificate", "edited")], "body");
  assert.match(await readResult(page, /^Not valid/), /is not a certificate/);
  await dropTexts(page, [readVectorText("valid/certificate.json"), '{"checkpoint": "north"}'], "body");
  await page.locator("#result", { hasText: "is not the file that this job ran on" }).waitFor();
});

test("a dropped file that starts with over 1 MiB of epoch proofs is not taken for the input", async (t) => {
  const { page } = await openPage(t, PAGE_URL.href);
  const text = JSON.stringify({ epoch_proofs: Array(40).fill("A".repeat(60_000)), ...JSON.parse(readVectorText("valid/certificate.json")) });
  await dropTexts(page, [text, readVectorText("consortium.toml")], "body");
  await page.waitForFunction(() => /** @type {HTMLInputElement} */ (document.getElementById("manifest")).value !== "");
  assert.match(await page.inputValue("#proof"), /download$/);
  assert.equal(await page.inputValue("#input"), "");
});

test("the page names another consortium's manifest and a truncated ID as the cause", async (t) => {
  const { page } = await openPage(t, PAGE_URL.href);
  const certificate = readVectorText("valid/certificate.json").replace(layouts.consortium_id, "0".repeat(64));
  await dropTexts(page, [certificate, readVectorText("consortium.toml")], "body");
  assert.match(await readResult(page, /^Not valid/), /download is the manifest of another consortium than the one that download names/);
  await page.fill("#expected-id", layouts.consortium_id.slice(0, 60));
  assert.match(await readResult(page, /^Not valid/), /trusted consortium ID is malformed/);
});

test("the page names the cause of an ambiguous or unreadable drop", async (t) => {
  const { page } = await openPage(t, PAGE_URL.href);
  await dropTexts(page, [readVectorText("consortium.toml"), "photo", ""], "body");
  assert.match(await readResult(page, /^Too many files/), /download \(5 bytes\) and download \(empty\) are neither a manifest nor a certificate/);

  await dropVectors(page, ["input.csv", "valid/certificate.json", "consortium.toml"]);
  await readResult(page, /^Valid certificate$/);
  await dropTexts(page, ["{}"], "body");
  assert.match(await readResult(page, /^Not valid/), /download is neither a manifest nor a certificate or evidence file, so it replaced download as the input/);

  const session = await page.context().newCDPSession(page);
  const data = { items: [], files: [getVectorPath("valid")], dragOperationsMask: 1 };
  for (const type of /** @type {const} */ (["dragEnter", "dragOver", "drop"])) await session.send("Input.dispatchDragEvent", { type, x: 5, y: 5, data });
  assert.match(await readResult(page, /^Could not verify/), /valid is a directory/);
});
