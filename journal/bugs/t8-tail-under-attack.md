# T8: `TestTailStaysFlatUnderAttack` was suspected to be flaky

State: fixed

A model that wrote none of the code noted that one case passes with 70 ms against a limit of 70. Nothing needed a change: the test runs in simulated time with a fixed seed.
Twelve seeds of that attack certified the same 86,012 jobs with the same percentiles in three runs on a busy machine. Their p99 is 48 to 83 ms, so a change of the rules can fail the test, but then on every run.
