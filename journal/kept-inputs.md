# Kept inputs

## Problem

A trial as a new user ended at the certificate. It names a photo by digest, the device had deleted the photo on receiving the
certificate, and the workers had held it only in memory. At the port a worker relays about 50 inputs of 800 KB a second, which is
4.3 million files and 3.5 TB a day. So keeping them is each owner's choice, and is off by default.

The rejected options below were reasoned about, not built.

## Writing

| Option | Verdict |
|---|---|
| Write and sync before the upload is confirmed | It would make "certified" imply "kept", but one owner's disk would be on every job's path. |
| Hold a reference to the job's buffer until it is written | The first plan. A buffer is charged to `input_memory_mib` until its last release, so a stalled disk would fill that in 25 s, and the worker would decline jobs. |
| **Copy on one goroutine, and write on another** | The job's buffer waits only for the copy. The copies have their own bound. |
| An index of all files in memory | At least 200 MB for each day of retention. |
| **Directories by time, without an index** | A read probes about 64 of them. A start lists only the newest, since the others record their size. |

Nothing is synced, since nobody is told that an input was saved. A read checks the digest, so a torn file counts as absent.
`go test ./internal/keptinput -run '^$' -bench Keep -benchtime 2000x` gave 1,030, 1,514 and 1,103 MB/s on a shared 32-core machine.
That measures the page cache, and shows only that the disk, and not this code, is the limit.

## Fetching

| Option | Verdict |
|---|---|
| The reader dials the workers, with a grant that its seat signs | No input would pass through a seat. It needs a new signed layout, and a route from each office to each worker. |
| Ask only the workers that the job's records name | Fails once the job is pruned, or a directory has moved to another worker. |
| **The owner's seat asks all its workers by digest** | The seat already knows readers and revocations, and a worker needs only its seat's key. A limit of 8 MiB/s protects the seat's link. |

The queries use connections of their own, so that an input never delays a task. The status page uses them too, for a run's upload, queue and
compute times. Sending those with every output would have put them on the hot path, for the few jobs that anyone looks at.
