# Pinning the scheduler's rules

## The problem

A job that probed a straggler stayed in `changedJobs` until the next commit. No snapshot holds that list, so a restored seat diverged.
Two tests restored at every commit and missed it: they had two workers for each owner, and isolating a straggler takes four.
Separately, records and snapshot fields had changed several times under one version.

## The choice

`Apply` reviews new jobs in their own commit, and resets all per-commit state as one value.

Eleven workloads restore at every commit. A list of rules to assert would miss the next new rule, as the old tests did, so
`scripts/test-rules` uses statement coverage. Every block of the scheduler's rules must run, except for seven listed ones.
With the fix reverted, the restore test fails. It found no second fault of this kind.

The golden transcripts store those workloads' commits (560 KB) and the checkpoint digests that the executor computes from them. Generating the commits
in the test would have been smaller, but the model uses placement policies, the workers' queue and floating point, none of which is replicated.
Recording refuses an existing version, and the script compares each file with the commit that added it.

## What transcripts miss

The guess was that full statement coverage pins the constants too. Doubling each of 127 literal constants in turn changed a digest for 98.
Seven of the rest affect no record. The other 22 bind only at loads or sizes that the transcripts lack, such as 4,096 open jobs. So the constants' values
are a golden file as well. A change of an operator in a condition that never binds in a transcript still passes.
