# TI3: A stall during a scan suspended that inbox for four times as long

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** After a SIGSTOP of 15 s, a file waited for 61 s.
- **Cause.** US6's pause was a multiple of one scan's wall time.
- **Fix.** The pause follows the shorter of the last two idle scans, and is at most 30 s.
- **Test.** `TestOneStalledScanDoesNotLengthenThePause`.
- **Cost.** A large inbox is scanned twice before its first pause.
