# O12: `status` omitted workers beyond the founding `max_workers`

State: fixed

Found by a model that wrote none of the code. A worker that was down was not named.

**Cause.** The list was cut to the founding manifest's limit.

**Fix.** It uses the newest. So do the owner names in the SDK's reads and errors, and in `--seat`.

**Tests.** `TestStatusListsWorkersUpToTheAmendedLimit` and `TestReadsUseANewcomersName`.

**Cost.** None.
