# One answer on every CPU

A float32 ONNX network on three AVX2 and four AVX-512 owners certified two outputs for one photo. `kernel test` passed on both CPUs, and no metric showed it.
All figures are from a Zen 3 virtual machine without AVX-512, at a load average of 50 to 250 on 32 cores.

## Comparing CPU classes

| Option | Verdict |
|---|---|
| Mask CPUID by making it fault | Native speed, but it only removes features, needs `cpuid_fault`, is reset by `execve`, and has no counterpart on Arm. Not built. |
| qemu-user on the command | A program that the kernel executes runs on the real CPU, so the Tesseract example would pass unexamined. |
| `binfmt_misc` | Needs privileges, and on the host's own architecture it would match qemu itself. |
| **qemu-user, with a tracer that re-executes it after each `execve`** | Chosen. 130 lines, without privileges, inside the sandbox. 41 images took Tesseract 8 to 11 s a class. |

The tracer was also run on an Arm Linux under `qemu-system-aarch64`, where it reported the class of a kernel's grandchild. There an `int8` kernel built on x86-64 passed its vectors and four emulated classes, and crashed on `neon`.
qemu has no AVX-512, so the record lists what was not compared, and another machine can add its class.

The record is a file in the kernel's digest. Signers see only the manifest, so its summary takes the place of one vector's digest. That needs no new layout, and workers already
check each listed vector. Requiring the directory at `manifest sign` would have broken the documented steps. Writing the record by default was rejected too:
owners run `kernel test` on pinned directories, whose digest must not change.

## Blaming a kernel

A count of differing votes is something that one liar can raise. So each seat keeps the graph of owners that differed on some job, and blames the kernel only if no two owners
cover all edges. It costs 1.1 µs a job. A split of 3 against 4 showed after 2 to 9 sequential jobs in most trials. In some it took 300 to 1,300 or did not show, because an idle fleet
gave one of the three owners no run; with seven jobs at a time, 30 of 30 trials showed it within 13 s. Comparing outputs across jobs with one input would find that case,
but is wrong once outputs can be sealed.

## The ONNX kernel

onnxruntime's own quantizer gives identical outputs only by luck: it leaves `Softmax`, `Sigmoid` and others in floating point, and fuses operators by the CPU. It also needs Python.
Its WebAssembly build is exact for any model, but needs a just-in-time compiler, which the worker's unit forbids; it was not measured.
We rewrite the graph ourselves, from operators that are exact by construction, and run it without optimization. `int8` alone was too coarse for trained models:
the detector had an error of 0.064. `wide` sums integers in float32 within its 24 bits, which brought that to 0.012 for about twice the time, and four times on MobileNetV2's depthwise layers.
[The manual](../docs/onnx.md#speed-and-accuracy) has the table. Version 1.24.3 is pinned, since the libraries of 1.31.1 contain a telemetry client.

Outputs that differ from the AVX2 host's. AVX-512 ran under Bochs 2.7, as Skylake-X and as Ice Lake with VNNI.

| Model | qemu: SSE4.2, AVX2 and three Arm classes | Skylake-X | Ice Lake |
|---|---|---|---|
| MobileNetV2, `float32` | 8 of 8 on SSE4.2, where the test stops | 0 of 5 | 0 of 5 |
| Text direction, `float32` | not run | not run | 10 of 10 |
| ResNet-50, `float32` | not run | not run | 3 of 3 |
| ResNet-50, `int8`; `wide` | 0 of 10; 0 of 5 | 0 of 3; not run | 0 of 3; not run |
| MobileNetV2, `int8`; `wide` | 0 of 43; not run | 0 of 5; 0 of 5 | 0 of 5; 0 of 5 |
| Text direction, each precision | 0 of 103 | 0 of 10 | 0 of 10 |
| Text recognition, each precision | 0 of 23 | 0 of 3 | 0 of 3 |
| Text detection, `int8`; `wide` | 0 of 5; 0 of 5 | 0 of 1; not run | 0 of 1; not run |

A wrong guess: that every float network differs between AVX2 and AVX-512. MobileNetV2 did not, so comparing two classes is not enough.
On the emulated Ice Lake Go's garbage collector crashed until `GODEBUG=cpu.all=off`, which does not affect onnxruntime. We suspect Bochs's GFNI, and did not confirm it. AMX, AVX-VNNI and SME were not run.

A whole job, with 7 seats and 7 workers on two shared cores, as three medians in ms. The workers' CPU time is for each of a job's three runs, without the model's process.

| Model and input | Direct call | SDK | CLI | Workers' CPU |
|---|---|---|---|---|
| Text direction, 3 KB | 6.2, 4.1, 4.9 | 91, 85, 91 | 114, 117, 125 | 3.7 to 4.4 |
| MobileNetV2, 130 KB | 23, 25, 32 | 168, 156, 194 | 224, 197, 234 | 7.2 to 10.0 |
| The same, with fewer checks (below) | 22, 23, 31 | 140, 148, 193 | 183, 184, 195 | 5.4 to 8.6 |

So a slot is held under 2 ms longer, but a nearly idle worker spends more CPU than that on a run. In a profile of the last row, 21% was the running of the kernel, mostly one scan of `/proc`.
47% was Go's scheduler and `sysmon` waking up, and most of the rest moved the input.

## The pool

After one input crashed a model that loads in 6 s, the next job took 6.19 s. With a spare that loads in the background it takes 0.09 s. Only one spare loads at a time, since a device can cause crashes at will.

The share of a core that watching one sleeping process takes:

| Threads, mappings | Before | Scans limited to 1% | To 0.4%, and checks up to 100 ms apart |
|---|---|---|---|
| 1, few | 2.8 to 3.1% | 2.4 to 2.5% | 0.6% |
| 450, few | 32 to 35% | 3.2 to 3.4% | 0.9% |
| 1, 40,000 | 108 to 115% | 3.1 to 3.4% | 1.9% |
| 450, 40,000 | 103 to 110% | 2.3 to 3.7% | 0.4% |

The last column is one run. The wrong guess was that the scans were all of the cost: 50 wake-ups a second took 2% by themselves. A process within 80 MiB of its limit is still checked that often, and cost 2.1 and 2.6%.
