import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { openPage } from "./browser.js";
import { startCluster } from "./cluster.js";
import { REPOSITORY_DIRECTORY } from "./fixture.js";

const PAUSE_COUNT = 3;
const PAUSE_MS = 3000;

test("the status page while a device's relay is paused under load", { timeout: 300_000 }, async (t) => {
  const { directory } = await startCluster(t, 14);
  const ownerDirectory = join(directory, "cluster/owners/0");
  const address = /^operator_address = .(.+).$/m.exec(readFileSync(join(ownerDirectory, "seat.toml"), "utf8"))?.[1];
  const { page, problems } = await openPage(t, `http://${address}/`);
  await page.fill("#token", readFileSync(join(ownerDirectory, "operator.token"), "utf8").trim());
  /** @param {string} jobID */
  const readTimeline = async (jobID) => {
    for (;;) {
      await page.fill("#job-id", jobID);
      await page.click("form button");
      const text = await page.locator("#timeline", { hasNotText: "Waiting for the seat" }).innerText();
      if (!/lacks the job|still open/.test(text)) return text;
    }
  };
  const loadPath = join(directory, "timedload");
  execFileSync("go", ["build", "-o", loadPath, "./js/test/testdata/timedload"], { cwd: REPOSITORY_DIRECTORY });
  /** @type {{name: string, pid: number}[]} */
  const processes = JSON.parse(readFileSync(join(directory, "cluster/processes.json"), "utf8"));

  for (let pauseIndex = 0; pauseIndex < PAUSE_COUNT; pauseIndex++) {
    await page.locator("#owners tbody tr", { hasText: /^owner0.*2 of 2/ }).waitFor();
    const args = ["cluster/consortium.toml", "cluster/device", join(REPOSITORY_DIRECTORY, "samples/reefer.csv")];
    const load = spawn(loadPath, args, { cwd: directory, stdio: ["pipe", "pipe", "inherit"] });
    t.after(() => load.kill());
    const closed = once(load, "close");
    /** @type {{id: string, waitMs: number}[]} */
    const jobs = [];
    const lines = createInterface(load.stdout).on("line", (line) => jobs.push({ id: line.split(" ")[0], waitMs: Number(line.split(" ")[1]) }));
    const waitForJob = () => Promise.race([once(lines, "line"), closed.then(() => assert.fail("timedload has exited"))]);
    while (jobs.length < 40) await waitForJob();
    const [, relay, relayIndex] = /relay (owner0\/worker-(\d))/.exec(await readTimeline(jobs[jobs.length - 1].id)) ?? assert.fail("the job has no relay");
    const { pid } = processes.find(({ name }) => name === `worker:0:${relayIndex}`) ?? assert.fail(`${relay} has no process`);
    const earlierCount = jobs.length;
    // The measurement also has the device's verification, which on a busy machine grows with the wait of a job without a fault.
    const toleranceMs = 250 + jobs.map((job) => job.waitMs).sort((first, second) => first - second)[earlierCount >> 1];
    process.kill(pid, "SIGSTOP");
    try {
      await Promise.all([sleep(PAUSE_MS), page.locator("#banners", { hasText: `are down: ${relay}` }).waitFor(), waitForJob()]);
    } finally {
      process.kill(pid, "SIGCONT");
    }
    load.stdin.end();
    await closed;
    await page.locator("#owners tbody tr", { hasText: /^owner0.*2 of 2/ }).waitFor();
    for (const { id, waitMs } of jobs.slice(earlierCount).sort((first, second) => second.waitMs - first.waitMs).slice(0, 20)) {
      const text = await readTimeline(id);
      const shownMs = Number(/waited ([\d,]+) ms/.exec(text)?.[1].replaceAll(",", ""));
      assert.ok(Math.abs(waitMs - shownMs) <= toleranceMs, `the device waited ${waitMs} ms, and the timeline is: ${text}`);
      assert.ok(text.includes(relay), `${relay} is not in ${text}`);
    }
  }
  assert.deepEqual(problems, []);
});
