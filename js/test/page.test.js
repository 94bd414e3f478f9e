import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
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
 */
function dropVectors(page, names) {
  return page.evaluate((texts) => {
    const dataTransfer = new DataTransfer();
    for (const text of texts) dataTransfer.items.add(new File([text], "download"));
    document.body.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true }));
  }, names.map(readVectorText));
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

test("the page takes dropped files and states what is proven", async (t) => {
  const { page, problems } = await openPage(t, PAGE_URL.href);
  await dropVectors(page, ["input.csv", "valid/certificate.json", "consortium.toml"]);
  const text = await readResult(page, /^Valid certificate$/);
  for (const expected of ['MSKU1234565 <Bjørnøya> "7"', "your file matches", "Not proven", layouts.consortium_id]) {
    assert.ok(text.includes(expected), `${expected} is not in ${text}`);
  }
  await assertFitsPhone(page);

  await page.fill("#expected-id", "<img src=x>");
  assert.match(await readResult(page, /^Not valid/), /expected "<img src=x>"/);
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
