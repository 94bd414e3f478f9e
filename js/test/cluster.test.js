import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Gateway, GatewayError, verifyJob, verifyProof } from "../src/index.js";
import { openPage } from "./browser.js";
import { REPOSITORY_DIRECTORY, manifest as vectorManifest, readVector, runVerifier } from "./fixture.js";
import { startGateway, startServer } from "./gatewayfixture.js";

const JOB = { input: readFileSync(`${REPOSITORY_DIRECTORY}samples/reefer.csv`), kernel: "cold-chain", parameters: "min_c=2&max_c=8", reference: "MSKU1234565" };
const VECTOR_JOB = {
  ...JOB,
  input: readVector("input.csv"),
  reference: 'MSKU1234565 <Bjørnøya> "7"',
  kernelVersion: 1,
  costMs: 200,
  captureTime: new Date("2027-01-01T00:00:00Z"),
  owner: "owner2",
  device: "reefer-17",
};

const getSequence = (/** @type {{job_id: string}} */ { job_id }) => Number(job_id.split("/")[2]);
const replaceWait = (/** @type {string} */ path, /** @type {string} */ duration) => path.replace(/wait=[^&]*/, `wait=${duration}`);

test("verifyJob compares every stated value", async () => {
  const verifyVector = async (/** @type {string} */ name, changes = {}) =>
    verifyJob(await verifyProof(vectorManifest, readVector(`valid/${name}.json`)), { ...VECTOR_JOB, ...changes });
  for (const name of ["certificate", "worker-votes", "sealed-and-opened"]) await verifyVector(name);
  for (const input of [VECTOR_JOB.input.buffer, new Blob([VECTOR_JOB.input])]) await verifyVector("worker-votes", { input });
  const changesByField = {
    input_bytes: { input: VECTOR_JOB.input.subarray(1) },
    input_sha256: { input: VECTOR_JOB.input.slice().reverse() },
    kernel: { kernel: "plate-read" },
    parameters: { parameters: undefined },
    reference: { reference: "" },
    kernel_version: { kernelVersion: 2 },
    cost_ms: { costMs: 0 },
    capture_time_ms: { captureTime: new Date("2027-01-01T00:00:00.001Z") },
    owner: { owner: "owner1" },
    device: { device: "reefer-1" },
  };
  for (const [field, changes] of Object.entries(changesByField)) {
    await assert.rejects(verifyVector("worker-votes", changes), { name: "VerificationError", message: RegExp(`another job: it has ${field} `) });
  }
  await assert.rejects(verifyVector("sealed"), /no job_key/);
  await assert.rejects(verifyVector("worker-votes-named-inputs"), /named inputs/);
  await assert.rejects(verifyVector("evidence-with-job"), /is evidence/);
  for (const changes of [{ params: "a=1" }, { parameters: { a: 1 } }, { input: "plate.png" }, { kernel: undefined }, { captureTime: 0 }]) {
    await assert.rejects(verifyVector("worker-votes", changes), { name: "TypeError", message: RegExp(`job.${Object.keys(changes)} `) });
  }
});

test("a running cluster with a gateway", { timeout: 300_000 }, async (t) => {
  const { directory, url, manifest, token, otherToken, createClient, runTallyport } = await startGateway(t);
  const client = await createClient();

  await t.test("named inputs and a large output", async () => {
    const job = { input: { left: Buffer.from("abc"), front: new Blob(["de".repeat(50_000)]) }, kernel: "sides", parameters: "60000" };
    const certificate = await client.submit(job);
    assert.deepEqual(JSON.parse(certificate.output), { names: "left:3 front:100000", padding: " ".repeat(60_000) });
    const input = new Map([["left", Buffer.from("abcde")], ["front", Buffer.from("de".repeat(49_999))]]);
    await assert.rejects(verifyJob(certificate, { ...job, input }), /it has named_inputs/);
    await assert.rejects(client.submit({ ...job, input: { "a,b": Buffer.from("a") } }), /has the name "a,b"/);
  });

  await t.test("the command verifies the certificates of tallyport submit", () => {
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

  await t.test("certifies every stated value, although the caller reuses its buffer", async () => {
    const input = Buffer.from(JOB.input);
    const job = { ...JOB, reference: '<b>Ø +%41\\"&🚢', kernelVersion: 1, costMs: 70, captureTime: new Date(1803873600123), owner: "owner0" };
    const submission = client.submit({ ...job, input });
    input.fill(0);
    const { request, content } = await submission;
    assert.deepEqual([request.parameters, request.reference, request.cost_ms, request.capture_time_ms], [job.parameters, job.reference, 70, 1803873600123]);
    await verifyJob(await verifyProof(manifest, content), job);
  });

  await t.test("runs a key once", async () => {
    assert.deepEqual(await client.submit({ ...JOB, key: "once" }), await client.submit({ ...JOB, key: "once" }));
    await assert.rejects(client.submit({ ...JOB, key: "once", parameters: "" }), { name: "GatewayError", code: "conflict" });
  });

  await t.test("errors name their cause", async () => {
    await assert.rejects(client.submit({ ...JOB, kernel: "plate-reed" }), { code: "invalid_request", message: /plate-read/ });
    await assert.rejects((await createClient((forward) => forward({ token: "a.b" }))).submit(JOB), { code: "unauthenticated" });
    await assert.rejects(new Gateway(url, token, manifest).submit(JOB), { code: "tls", message: /NODE_EXTRA_CA_CERTS/ });
    for (const body of ["<html>", "null", '{"status":"certified","output":"{}"}', new Uint8Array(87 << 20)]) {
      await assert.rejects((await createClient(() => [200, body])).submit(JOB), { code: "invalid_response" });
    }
    assert.throws(() => new Gateway("gateway:8443", token, manifest), /url/);
    assert.throws(() => new Gateway(url, "", manifest), /token/);
  });

  await t.test("another job's certificate is rejected", async () => {
    const earlier = await client.submit(JOB);
    /** @type {Record<string, Parameters<typeof createClient>[0]>} */
    const liarsByMessage = {
      "it has capture_time_ms ": () => [200, earlier.content],
      "it has kernel ": (forward, path) => forward({ path: path.replace("cold-chain", "plate-read") }),
      "it has parameters ": (forward, path) => forward({ path: path.replace("max_c%3D8", "max_c%3D80") }),
      "it has input_sha256 ": (forward) => forward({ body: Buffer.from(JOB.input).reverse() }),
      "it has device ": (forward) => forward({ token: otherToken }),
      "has not signed a vote": async (forward) => [200, String((await forward())[1]).replace(/"output": ?"\{/, "$& ")],
    };
    for (const [message, liar] of Object.entries(liarsByMessage)) {
      await assert.rejects((await createClient(liar)).submit(JOB), { name: "VerificationError", message: RegExp(message) });
    }
  });

  await t.test("a lost response and temporary refusals run one job", async () => {
    const firstSequence = getSequence(await client.submit(JOB));
    /** @type {(import("./gatewayfixture.js").Answer | undefined)[]} */
    const answers = [undefined, [503, "<html>"], [429, '{"status":"refused","code":"too_many_jobs","retry_after_s":1}']];
    const requestTimes = /** @type {number[]} */ ([]);
    const unreliable = await createClient(async (forward) => {
      requestTimes.push(performance.now());
      const answer = await forward();
      return answers.length > 0 ? answers.shift() : answer;
    });
    assert.equal(getSequence(await unreliable.submit(JOB)), firstSequence + 1);
    assert.ok(requestTimes[3] - requestTimes[2] >= 990);
    assert.equal(getSequence(await client.submit(JOB)), firstSequence + 2);
  });

  await t.test("a stored job is not uploaded again", async () => {
    const methods = /** @type {unknown[]} */ ([]);
    const pending = await createClient((forward, path, method) => forward({ path: methods.push(method) === 1 ? replaceWait(path, "0s") : path }));
    assert.equal((await pending.submit({ ...JOB, key: "a/b?c%2F +#" })).status, "certified");
    assert.deepEqual([methods[0], new Set(methods.slice(1))], ["POST", new Set(["GET"])]);
  });

  await t.test("the job of a timeout continues", async () => {
    const firstSequence = getSequence(await client.submit(JOB));
    const silent = await createClient(async (forward) => void (await forward()));
    const error = await silent.submit(JOB, { timeoutMs: 200 }).catch((error) => error);
    assert.ok(error instanceof GatewayError && error.code === "timeout", error);
    assert.equal(getSequence(await client.submit(error.job)), firstSequence + 1);
  });

  await t.test("only a certificate proves a failure", async () => {
    const claiming = await createClient(() => [424, '{"status":"failed","reason":"\\u001b[2J"}']);
    await assert.rejects(claiming.submit(JOB), { code: "failed", certificate: undefined, message: /\\u001b/ });
    const proving = await createClient(() => [200, readVector("valid/worker-votes-failure.json")], vectorManifest);
    const error = await proving.submit(VECTOR_JOB).catch((error) => error);
    assert.deepEqual([error.code, error.certificate.status], ["deadline_exceeded", "deadline_exceeded"]);
  });

  await t.test("a page of another origin submits", async (t) => {
    const { address } = await startServer(t, ({ url = "" }, response) => {
      if (url.endsWith(".js")) response.writeHead(200, { "Content-Type": "text/javascript" }).end(readFileSync(`${REPOSITORY_DIRECTORY}js${url}`));
      else response.writeHead(200, { "Content-Type": "text/html" }).end();
    });
    const { page } = await openPage(t, `http://${address}/`, { ignoreHTTPSErrors: true });
    const texts = [url, token, readFileSync(join(directory, "cluster/consortium.toml"), "utf8"), String(JOB.input), "/src/index.js"];
    const results = await page.evaluate(async ([url, token, manifestText, inputText, moduleURL]) => {
      const { Gateway, parseManifest } = await import(moduleURL);
      const manifest = await parseManifest(new TextEncoder().encode(manifestText));
      const submitFile = (/** @type {string} */ token) =>
        new Gateway(url, token, manifest).submit({ input: new File([inputText], "reefer.csv"), kernel: "cold-chain", key: crypto.randomUUID() }).then(
          (/** @type {{status: string}} */ certificate) => certificate.status,
          (/** @type {{code: string}} */ error) => error.code ?? String(error),
        );
      return [await submitFile(token), await submitFile("a.b")];
    }, texts);
    assert.deepEqual(results, ["certified", "unauthenticated"]);
  });

  const packageDirectory = join(directory, "package");
  for (const name of ["package.json", "js/package.json", "js/cli.js", "js/src"]) cpSync(REPOSITORY_DIRECTORY + name, join(packageDirectory, name), { recursive: true });
  const packageCommands = {
    "a tarball": 'echo "$PWD/$(npm pack --silent)"',
    "a git URL": 'git init --quiet && git add . && git -c user.name=test -c user.email=test@localhost commit --quiet --message package && echo "git+file://$PWD"',
  };
  for (const [source, command] of Object.entries(packageCommands)) {
    await t.test(`the camera example runs with the package from ${source}`, () => {
      const cwd = join(directory, source);
      mkdirSync(cwd);
      writeFileSync(join(cwd, "package.json"), "{}");
      const specifier = execFileSync("sh", ["-c", command], { cwd: packageDirectory, encoding: "utf8" }).trim();
      execFileSync("npm", ["install", "--offline", "--silent", specifier], { cwd });
      cpSync(`${REPOSITORY_DIRECTORY}examples/camera/camera.mjs`, join(cwd, "camera.mjs"));
      symlinkSync(`${REPOSITORY_DIRECTORY}samples`, join(cwd, "samples"));
      symlinkSync("../cluster", join(cwd, "port"));
      const env = { GATEWAY_URL: url, TOKEN: token, NODE_EXTRA_CA_CERTS: join(directory, "gw/tls-certificate.pem") };
      const output = JSON.parse(execFileSync(process.execPath, ["camera.mjs"], { cwd, env, encoding: "utf8" }));
      assert.equal(output.status, "read");
      execFileSync("node_modules/.bin/tallyport-verify", ["--manifest", "port/consortium.toml", "plate.json"], { cwd });
      assert.deepEqual(JSON.parse(runTallyport("verify", "--json", join(cwd, "plate.json")).stdout).output, output);
    });
  }
});
