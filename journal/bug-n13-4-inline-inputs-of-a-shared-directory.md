# N13-4: processes of one directory all uploaded the same small inputs

State: partly fixed

Found by a model that wrote none of the code. Eight commands at 128 kbit/s failed 9 of 48 jobs, and sent 4.4 to 7 times their inputs.

**Cause.** An inline input has no progress reports, so its process seemed stopped, and every other one assisted.

**Fix.** That process touches a heartbeat file every 250 ms. One process assists at a time, and another only after 7 s.

**Open.** The script failed 0 of 48 jobs in one run, but 1, 6, 6 and 5 on busy cores, where it sent up to 7 times the inputs. A build that ignored the heartbeat failed 0 and 3. The cause is not traced, and no test shows it.

**Test.** `TestInlineInputGetsAnAssistantOnlyIfItsProcessIsStopped`.

**Cost.** A stopped process is assisted up to 1 s later.
