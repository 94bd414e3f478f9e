#!/usr/bin/env python3
"""Restarts the seats of a dev directory with two builds in a random order, and checks every signature.

Usage: mixed-builds.py OLD_BINARY NEW_BINARY SEED. journal/upgrade.md says how to build the two binaries.
"""
import collections, glob, json, os, random, shutil, subprocess, sys, tempfile, time, urllib.request

builds, seed = {"old": sys.argv[1], "new": sys.argv[2]}, int(sys.argv[3])
generator, directory, running, history = random.Random(seed), tempfile.mkdtemp(prefix="mixed-"), {}, []
os.chdir(directory)
os.environ.update(SIGNATURE_LOG=directory + "/signatures", GOMAXPROCS="2")


def stop_owner(owner):
    for process in running.pop(owner, []):
        process.kill()
        process.wait()


def restart_owners(owners, build):
    history.append(build + "".join(map(str, owners)))
    for owner in owners:
        stop_owner(owner)
        running[owner] = [
            subprocess.Popen([builds[build], role, "run", "--config", f"owners/{owner}/{name}.toml"], stderr=open(f"logs/{role}-{owner}.log", "a"))
            for role, name in (("seat", "seat"), ("worker", "worker-0"))
        ]


def submit_job(timeout):
    """Submits with the old build, as a device that was not upgraded does."""
    arguments = "submit --manifest consortium.toml --device device --kernel cold-chain samples/reefer.csv --timeout".split()
    return subprocess.run([builds["old"], *arguments, timeout], capture_output=True).returncode == 0


def wait_until_ready(seat_count, timeout_s):
    def is_ready(address):
        try:
            return urllib.request.urlopen(f"http://{address}/readyz", timeout=1).status == 200
        except OSError:
            return False

    addresses, deadline = json.load(open("cluster.json"))["operator_addresses"], time.time() + timeout_s
    while time.time() < deadline:
        if sum(map(is_ready, addresses)) >= seat_count:
            return True
        time.sleep(0.1)
    return False


subprocess.run([builds["old"], "samples", "--directory", "samples"], capture_output=True, check=True)
dev = subprocess.Popen([builds["old"], "dev", "--directory", ".", "--workers", "7"], stdout=subprocess.PIPE)
dev.stdout.readline()
time.sleep(generator.uniform(0, 4))
dev.terminate()
dev.wait()
try:
    wiped_owner = generator.randrange(7)
    restart_owners(range(7), "old")
    for _ in range(12):
        if generator.random() < 0.3:
            history.append("job" if submit_job("1s") else "no-job")
        if generator.random() < 0.1:
            stop_owner(wiped_owner)
            shutil.rmtree(f"owners/{wiped_owner}/data", ignore_errors=True)
            history.append(f"wipe{wiped_owner}")
        time.sleep(generator.choice([0.03, 0.06, 0.1, 0.2, 1, 3]) * generator.uniform(0.5, 1.5))
        restart_owners(generator.sample(range(7), generator.choice([1, 2, 3, 4, 5, 5, 6, 7, 7])), generator.choice(["old", "new"]))
    restart_owners(range(7), "new")
    remedy_count = 0
    while not wait_until_ready(5, 8):
        remedy_count += 1
        assert remedy_count <= 5, (directory, history)
        restart_owners(range(7), "old")
        submit_job("10s")
        time.sleep(5)
        restart_owners(range(7), "new")
    assert submit_job("60s") and wait_until_ready(7, 60), (directory, history)
    status = json.loads(subprocess.check_output([builds["new"], "status", "--manifest", "consortium.toml", "--json"]))
finally:
    for owner in range(7):
        stop_owner(owner)

digests = collections.defaultdict(set)
for line in open("signatures"):
    *key, digest = line.split()
    digests[tuple(key)].add(digest)
logs = "".join(open(path).read() for path in glob.glob("logs/seat-*"))
conflicts = [key for key, values in digests.items() if len(values) > 1]
assert not conflicts and "differs from the quorum" not in logs, (directory, history, conflicts)
assert not any(owner["evidence_count"] for owner in status["owners"]), (directory, history)
old_exit_count = logs.count("has format version 2") + logs.count("snapshot version")
print(f"seed {seed}: signatures {len(digests)} remedies {remedy_count} old_exits {old_exit_count}:", *history)
shutil.rmtree(directory)
