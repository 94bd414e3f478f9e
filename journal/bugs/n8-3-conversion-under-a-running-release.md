# N8-3: a conversion broke a running process of 06d8b20

State: fixed

Found by a model that wrote none of the code. A new `submit` took over that process's jobs, and wrote a state that it cannot read.

**Cause.** The claims of D12's fix do not see the `flock` that earlier releases hold on their inputs.

**Fix.** While such a lock exists, a version 1 state is not converted, and the new process fails with an error that names the cause.

**Tests.** `TestDirectoryOfARunningEarlierReleaseIsNotConverted`.

**Cost.** The releases cannot share a directory. An earlier process without an open job is not detected, and fails at its next call.
