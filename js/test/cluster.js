// Builds the Go command and runs `tallyport dev` for the duration of a test.
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { REPOSITORY_DIRECTORY } from "./fixture.js";

/**
 * Returns once the cluster is ready. `runTallyport` runs a command in `directory`, which holds the
 * cluster's files in cluster/.
 * @param {import("node:test").TestContext} t
 * @param {number} [workerCount] of all owners
 */
export async function startCluster(t, workerCount = 7) {
  const directory = mkdtempSync(join(tmpdir(), "tallyport-js-"));
  const binaryPath = join(directory, "tallyport");
  execFileSync("go", ["build", "-o", binaryPath, "./cmd/tallyport"], { cwd: REPOSITORY_DIRECTORY });
  const args = ["dev", "--directory", "cluster", "--workers", `${workerCount}`, "--kernel", `${REPOSITORY_DIRECTORY}internal/userkernel/testdata/sides`];
  const child = spawn(binaryPath, args, { cwd: directory, stdio: ["ignore", "pipe", "inherit"] });
  const exit = once(child, "exit");
  const stopCluster = () => {
    child.kill();
    return exit;
  };
  t.after(async () => {
    await stopCluster();
    rmSync(directory, { recursive: true });
  });
  /** @param {string[]} commandArgs */
  const runTallyport = (...commandArgs) =>
    spawnSync(binaryPath, [...commandArgs, "--manifest", "cluster/consortium.toml"], { cwd: directory, encoding: "utf8" });
  for await (const line of createInterface(child.stdout)) {
    if (line.startsWith("ready")) return { directory, binaryPath, runTallyport, stopCluster };
  }
  throw new Error("tallyport dev exited before it was ready");
}
