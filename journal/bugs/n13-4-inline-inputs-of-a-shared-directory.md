# N13-4: processes of one directory all uploaded the same small inputs

State: fixed

Since [one sender](../one-sender.md), only the sender connects and uploads. The test passes. The rest describes the earlier design.

Found by a model that wrote none of the code. Eight commands at 128 kbit/s failed 9 of 48 jobs, and sent 4.4 to 7 times their inputs.

**Cause.** An inline input has no progress reports, so its process seemed stopped, and every other one assisted.

**Fix.** That process touches a heartbeat file every 250 ms. One process assists at a time, and another only after 7 s.

**Open.** The script failed 0 of 48 jobs in one run, but 1, 6, 6 and 5 on busy cores, where it sent up to 7 times the inputs. A build that ignored the heartbeat failed 0 and 3.

A simulation at 128 kbit/s shows it, with two inputs of 20 KB for each process. Eight processes open over 100 connections, outside the pacing. Their handshakes delay the first inputs, whose processes then offer them to the replicas, and after 12 s the others assist too. Three attempts were built, and none was kept:

| Failed jobs, in three runs | 8 processes | 16 processes |
|---|---|---|
| Unchanged | 10 of 48 | 67 of 96 |
| No probe while another process has a heartbeat | 3 | 57 |
| No assistance at all | 0 | 36 |
| Both | 11 | 32 |

Without assistance, the job of a stopped process fails. A fix needs processes that take turns before they connect.

**Tests.** `TestInlineInputGetsAnAssistantOnlyIfItsProcessIsStopped`. `TestManyProcessesWithInlineInputsShareTheSlowestUplink` is expected to fail.

**Cost.** A stopped process is assisted up to 1 s later.
