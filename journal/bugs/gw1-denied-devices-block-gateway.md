# GW1: Pending jobs of denied devices stopped all others

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** After 45 unenrolled cameras had posted 5 MB each, no job of an enrolled device ran, also after a restart.
- **Cause.** A dispatcher kept its jobs' input memory while it repeated a failed attempt. Those jobs also counted against `max_open_jobs` for good.
- **Fix.** After any error, a dispatcher frees that memory. A denied device asks the seats without loading an input, and its jobs do not count against the gateway's limit.
- **Test.** `TestDeniedDevicesTakeNothingFromOthers`.
- **Cost.** An input is read from the disk again after an error.
