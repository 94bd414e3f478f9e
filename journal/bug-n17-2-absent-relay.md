# N17-2: a worker that stays down is named as relay

State: open

Found by a model that wrote none of the code.

- **Symptom.** Its jobs' inputs are not kept.
- **Cause.** K10's fix leaves this case open.
- **Fix.** None was tried.
- **Test.** None yet.
- **Cost.** None.
