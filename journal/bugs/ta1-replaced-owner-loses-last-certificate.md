# TA1: a replaced owner's last certificate never reached its device

State: partly fixed

Found by a model that wrote none of the code.

**How it showed.** A device waited for an acked job while its owner was replaced. The ledger had the job as certified, and `submit` ended with "not authorized".

**Cause.** The commit that ends the owner's last job also ends the epoch and removes the owner's keys. The seats use that state before the commit is final.

**Fix.** A reserved device keeps its last key for 10 minutes of log time. That key only collects the device's own logged jobs, with a Collect or a repeated Submit, so a restarted device gets them too.
The limit exists because no one can revoke the key, and its lookups count toward the newcomer's budget.

To keep the old state until the last checkpoint is published was rejected: it would serve only a device that is connected at that moment.

**Open: feeds.** A departed owner's feed ends as unauthorized, and can lack the last results. A fix must keep the readers' keys beside the newcomer's readers of the same names, and end each scan with the epoch. It was not tried. `audit certificates` gives those results.

**Test.** `TestDeviceOfAReplacedOwnerCollectsOnlyItsOwnJobs`, `TestDepartedKeyAuthorizesNothingElseAndExpires`. `TestOwnersReplaceAMemberUnderLoad` expects the feed to fail.

**Cost.** 8 bytes for each owner in a snapshot, from rules version 52 on.
