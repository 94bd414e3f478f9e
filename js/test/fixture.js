// The test vectors, and helpers that several test files share.
import { spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { parseManifest } from "../src/index.js";

export const REPOSITORY_DIRECTORY = fileURLToPath(new URL("../..", import.meta.url));

/** @param {string} name */
export function getVectorPath(name) {
  return `${REPOSITORY_DIRECTORY}docs/vectors/${name}`;
}

/** @param {string} name */
export function readVector(name) {
  return new Uint8Array(readFileSync(getVectorPath(name)));
}

/** @param {string} name */
export function readVectorText(name) {
  return readFileSync(getVectorPath(name), "utf8");
}

/** @param {string[]} args */
export function runVerifier(...args) {
  return spawnSync(process.execPath, [`${REPOSITORY_DIRECTORY}js/cli.js`, ...args], { encoding: "utf8" });
}

export const manifest = await parseManifest(readVector("consortium.toml"));

/** @type {Record<string, string>} */
export const layouts = JSON.parse(readVectorText("layouts.json"));
