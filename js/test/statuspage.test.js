import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { assertFitsPhone, openPage } from "./browser.js";
import { startCluster } from "./cluster.js";
import { REPOSITORY_DIRECTORY } from "./fixture.js";

const REFERENCE = '<img src="x"> & Bjørnøya';
const CONTROL_TEXT = "  MSKU\u202e7654321\u202c\u200b\u3164\\u202e";
const QUOTED_REFERENCE = String.raw`"<img src=\"x\"> & Bjørnøya  MSKU\u202e7654321\u202c\u200b\u3164\\u202e"`;
const PARAMETERS = "min_c=-50&max_c=50";

test("the status page of a running cluster", { timeout: 300_000 }, async (t) => {
  const { directory, binaryPath, runTallyport, stopCluster } = await startCluster(t);
  const ownerDirectory = join(directory, "cluster/owners/0");
  const address = /^operator_address = .(.+).$/m.exec(readFileSync(join(ownerDirectory, "seat.toml"), "utf8"))?.[1];
  const { page, problems } = await openPage(t, `http://${address}/`);
  const getToken = (/** @type {string} */ seat) => runTallyport("token", "--device", "cluster/reader", "--seat", seat).stdout.trim();
  const waitForText = (/** @type {string} */ selector, /** @type {string | RegExp} */ hasText) =>
    page.locator(selector, { hasText }).first().waitFor();
  /** @type {(token: string, jobID: string) => Promise<void>} */
  const lookUpJob = async (token, jobID) => {
    await page.fill("#token", token);
    await page.fill("#job-id", jobID);
    await page.click("form button");
  };

  const signalProcesses = (/** @type {RegExp} */ pattern, signal = "SIGTERM") => {
    for (const { name, pid } of JSON.parse(readFileSync(join(directory, "cluster/processes.json"), "utf8"))) {
      if (pattern.test(name)) process.kill(pid, signal);
    }
  };

  await waitForText("#throughput-chart", "certified 0/s");
  await t.test("names the cause of an empty list and of a malformed token", async () => {
    await lookUpJob(getToken("owner0"), "");
    assert.match(await page.locator("#timeline", { hasNotText: "Waiting for the seat" }).innerText(), /has seen no job.*since it started/);
    await lookUpJob(`\u201c${getToken("owner0")}\u201d`, "");
    assert.match(await page.locator("#timeline .banner").innerText(), /token is malformed/);
  });
  const jobArgs = ["--kernel", "cold-chain", "--parameters", PARAMETERS, "--reference", REFERENCE + CONTROL_TEXT];
  jobArgs.push(join(REPOSITORY_DIRECTORY, "samples/reefer.csv"));
  const jobID = JSON.parse(runTallyport("submit", "--device", "cluster/device", "--json", ...jobArgs).stdout).job_id;

  await t.test("shows the seats and the history without a credential", async () => {
    await page.locator('#job-chart path[d^="M"]').first().waitFor({ state: "attached" });
    await page.reload();
    await page.locator('#job-chart path[d^="M"]').first().waitFor({ state: "attached" });
    await waitForText("#identity", "ready");
    assert.equal(await page.locator("#owners tbody tr").count(), 7);
    assert.equal(await page.locator("#standing tbody td").count(), 49);
    await page.selectOption("#range", "24h");
  });

  await t.test("shows a timeline only for a valid token", async () => {
    await lookUpJob(getToken("owner1"), jobID);
    await waitForText("#timeline", "neither this seat's operator token");
    await lookUpJob(getToken("owner0"), "owner1/device/1");
    await waitForText("#timeline", "only the jobs of its own owner");
    await lookUpJob(getToken("owner0"), jobID);
    await waitForText("#timeline", /assignment.*(agrees.*){3}outcome +certified/);
    assert.deepEqual(await page.locator("#timeline bdi").allInnerTexts(), [`"${PARAMETERS}"`, QUOTED_REFERENCE]);
    await waitForText("#timeline", /cold-chain version 1, cost 50 ms.*SHA-256 [0-9a-f]{64}/);
    await waitForText("#timeline table", /owner0\/worker-0 \(relay\).*\d ms/);
    await lookUpJob(readFileSync(join(ownerDirectory, "operator.token"), "utf8").trim(), "");
    await page.locator("#recent-jobs .newest button", { hasText: `${jobID} certified` }).click();
    await waitForText("#timeline", "outcome");
    await assertFitsPhone(page);
  });

  await t.test("the metrics count the job", async () => {
    const metrics = await (await fetch(`http://${address}/metrics`)).text();
    assert.match(metrics, /^tallyport_seat_outcomes_total\{status="certified"\} 1$/m);
    assert.match(metrics, /^tallyport_seat_job_duration_seconds_count 1$/m);
    assert.match(metrics, /^tallyport_seat_disk_available_bytes [1-9]/m);
  });

  await t.test("shows a rejection as such", async () => {
    const { stdout } = runTallyport("submit", "--device", "cluster/device", "--json", "--kernel", "plate-read", ...jobArgs.slice(-1));
    await lookUpJob(getToken("owner0"), JSON.parse(stdout).job_id);
    await waitForText("#timeline", /plate-read.*outcome/);
    assert.match(await page.locator("#timeline").innerText(), /outcome\s+rejected/);
  });

  await t.test("puts the job of an evidence record into the field", async () => {
    await page.route("**/page/overview*", async (route) => {
      const evidence = [{ kind: "forged_vote", accused: "owner5", height: 4, time_ms: 1, job_key: "4-0" }];
      await route.fulfill({ json: { ...(await (await route.fetch()).json()), evidence } });
    });
    await page.route("**/page/timeline*", (route) => route.continue({ url: `http://${address}/page/timeline?job_id=${jobID}` }));
    await page.click("#evidence button");
    await waitForText("#timeline", "cold-chain");
    await page.unrouteAll({ behavior: "wait" });
    assert.equal(await page.inputValue("#job-id"), jobID);
  });

  await t.test("dates an open job's state, and shows no previous job during a lookup", async () => {
    await page.route("**/page/timeline*", async (route) => {
      const timeline = await (await route.fetch()).json();
      const shownDuringLookup = await page.locator("#timeline").innerText();
      await route.fulfill({ json: { ...timeline, reference: shownDuringLookup, events: timeline.events.slice(0, 1), wait_ms: null } });
    });
    await lookUpJob(getToken("owner0"), jobID);
    await waitForText("#timeline", "still open");
    assert.match(await page.locator("#timeline").innerText(), /reference "Waiting for the seat\."[^]*was still open at \d{4}-/);
  });

  /**
   * Runs a job while the processes that match pattern are paused for pauseMs, and requires its timeline to match its wait.
   * @param {RegExp} pattern
   * @param {number} pauseMs
   */
  const checkWaitDuringPause = async (pattern, pauseMs) => {
    signalProcesses(pattern, "SIGSTOP");
    const resumed = sleep(pauseMs).then(() => signalProcesses(pattern, "SIGCONT"));
    const startMs = Date.now();
    const args = ["submit", "--manifest", "cluster/consortium.toml", "--device", "cluster/device", "--json", ...jobArgs];
    const submission = promisify(execFile)(binaryPath, args, { cwd: directory });
    const printed = new Promise((resolve) => submission.child.stdout?.once("data", () => resolve(Date.now())));
    const id = JSON.parse((await submission).stdout).job_id;
    const measuredMs = (await printed) - startMs;
    await resumed;
    do await lookUpJob(getToken("owner0"), id);
    while ((await page.locator("#timeline", { hasNotText: "Waiting for the seat" }).innerText()).match(/lacks the job|still open|neither/));
    const shownMs = Number((await page.locator("#timeline .wait").innerText()).replace(/\D/g, ""));
    const parts = (await page.locator("#timeline .stage-legend span").allInnerTexts()).map((text) => Number(text.replace(/\D/g, "")));
    t.diagnostic(`${pattern}: measured ${measuredMs} ms, shown ${shownMs} ms`);
    assert.equal(parts.reduce((sum, part) => sum + part), shownMs);
    // The measurement also has the start of the process, which a command without any network shows.
    const baselineStartMs = Date.now();
    getToken("owner0");
    const toleranceMs = 250 + 0.15 * measuredMs + 3 * (Date.now() - baselineStartMs);
    assert.ok(Math.abs(measuredMs - shownMs) <= toleranceMs, `the device waited ${measuredMs} ms, and the timeline shows ${shownMs} ms`);
    return { id, measuredMs };
  };

  await t.test("a timeline matches the device's wait while its own seat is paused", async () => {
    await page.unrouteAll({ behavior: "wait" });
    await checkWaitDuringPause(/^seat:0$/, 2000);
    await waitForText("#owners tbody tr", /owner0this seat (lags|has lagged|stutters|has stuttered)/);
  });

  await t.test("a timeline matches the device's wait while the log stalls, and the job is among the slowest", async () => {
    const { id, measuredMs } = await checkWaitDuringPause(/^seat:[456]$/, 3000);
    assert.ok(measuredMs >= 2900, `the job took ${measuredMs} ms without a quorum`);
    for (const owner of [4, 5, 6]) await waitForText("#owners tbody tr", new RegExp(`owner${owner}(lags|has lagged|stutters|has stuttered)`));
    await lookUpJob(getToken("owner0"), "");
    await page.locator("#recent-jobs .slowest button", { hasText: id }).waitFor();
    await assertFitsPhone(page);
  });

  await t.test("flags a seat that stutters, and remembers it", async () => {
    const banner = page.locator("#banners", { hasText: /owner1 stutters: it fell behind \d+ times/ });
    for (let cycleCount = 0; (await banner.count()) === 0; cycleCount++) {
      assert.ok(cycleCount < 20, "owner1 is not flagged");
      signalProcesses(/^seat:1$/, "SIGSTOP");
      await sleep(700);
      signalProcesses(/^seat:1$/, "SIGCONT");
      await sleep(700);
    }
    await page.reload();
    await waitForText("#owners tbody tr", /owner1(stutters|has stuttered).*ms, \d+ s ago/);
    await page.route("**/page/overview*", async (route) => {
      const overview = await (await route.fetch()).json();
      Object.assign(overview.delays[1], { age_ms: 123_000, ongoing: false });
      await route.fulfill({ json: overview });
    });
    await waitForText("#owners tbody tr", /owner1.*123 s ago/);
    const text = await page.locator("body").innerText();
    await page.unrouteAll({ behavior: "wait" });
    assert.match(text, /owner1 has stuttered: it fell behind/);
    assert.doesNotMatch(text, /owner1\s+stutters/);
  });

  await t.test("names the cause of an extension first, and no suspect without evidence", async () => {
    await page.route("**/page/timeline*", async (route) => {
      const timeline = await (await route.fetch()).json();
      timeline.events.push({ kind: "extension", height: 9, offset_ms: 9, detail: "overdue", workers: ["owner4/new"], causes: ["owner3/late"] });
      await route.fulfill({ json: timeline });
    });
    await page.route("**/page/overview*", async (route) => {
      const overview = await (await route.fetch()).json();
      for (const owner of overview.status.owners) owner.standing = owner.standing.map(() => ({ score: 0, suspect: false }));
      overview.status.owners[0].standing.fill({ score: 4000, suspect: true }, 5);
      overview.status.owners[6].evidence_count = "1";
      await route.fulfill({ json: overview });
    });
    await lookUpJob(getToken("owner0"), jobID);
    await waitForText("#timeline li", /extension because of owner3\/late.*adds owner4\/new/);
    await waitForText("#standing tbody tr", "owner000000avoidedsuspect");
    await page.unrouteAll({ behavior: "wait" });
  });

  await t.test("counts a silent seat as failed, and points to the archive for pruned evidence", async () => {
    await page.route("**/page/overview*", async (route) => {
      const overview = await (await route.fetch()).json();
      Object.assign(overview.status.owners[5], { lag_rounds: "5000", evidence_count: "1" });
      overview.status.owners[6].connected = false;
      await route.fulfill({ json: overview });
    });
    await waitForText("#banners", "no connection to owner6");
    const text = await page.locator("body").innerText();
    await page.unrouteAll({ behavior: "wait" });
    assert.match(text, /owner5 is connected.*One more failure stops the log/);
    assert.match(text, /ledger holds none.*archive/);
  });

  await t.test("warns when fewer than three owners have a worker", async () => {
    signalProcesses(/^worker:[3-6]:/);
    await waitForText("#owners tbody", /(0 of \d.*){4}/);
    await waitForText("#identity .good", "ready");
    signalProcesses(/^worker:2:/);
    await waitForText("#banners", "Every job is refused: fewer than 3 owners have a worker up.");
    await waitForText("#identity .bad", "too few workers");
  });

  await t.test("warns when two seats stop", async () => {
    signalProcesses(/^seat:[56]$/);
    await waitForText("#banners", "no connection to owner5 and owner6. One more failure stops the log.");
  });

  await t.test("marks the figures as old when the seat stops", async () => {
    await stopCluster();
    await waitForText("#banners", "The seat does not answer");
    await waitForText("#identity .bad", "no answer");
  });
  assert.deepEqual(problems, []);
});
