# N49-3: a program that ran one job and exited failed the job of an earlier process

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A photo was queued offline. Later `examples/submit`, or a program with one `Device.Run`, ran a small job and exited. The photo's job ended as `input_unavailable` in 7 of 8 cases.
- **Cause.** `Start` takes over a dead process's job, and logs it. [N2-5's fix](n2-5-short-submit-fails-stopped-job.md) waited only for the inputs of live processes' jobs, so `Close` ended that upload.
- **Fix.** `Collect` also waits for the inputs of the jobs that were taken over, unless `Resume` has returned them. On real processes, 0 of 8 now fail with each program.
- **Test.** `TestShortProcessUploadsTheInputOfAJobThatItTookOver`.
- **Cost.** `Collect` returns only after those uploads, or when its context ends. Pacing leaves about 1 s of them when it releases the next job.
