# Naming the cause of a failure

Every job without a vote failed as `input_unavailable`, also after a confirmed upload, when its runs were too slow or no worker had its
kernel version. That sent operators to the device's uplink. The log had no way to know better.

| Option | Cost |
|---|---|
| Workers confirm every input | Three more entries for each job, 36,000 a second at the port, to label a rare failure. |
| Workers report after 20 s without an output | Nothing for a healthy job, and one timer for each busy worker. Chosen. An input that arrives in the last half second may go unreported. |
| A new label for a missing kernel | Released devices cannot decode the outcome, so their job would never end. |
| `invalid_request` for it | That label already means a request that cannot run, and the format stays. Chosen. The alert on failing jobs [ignored it at first](bugs/k21-key-files-and-failure-alert.md), but each worker logs `kernel failed`. |

A missing kernel takes the word of three owners. The input takes one, because any replica could already change that label with a vote.
Such a job still takes 25 s to fail; placing only on workers that offer the kernel would remove that.
