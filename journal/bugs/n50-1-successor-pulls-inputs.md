# N50-1: A newcomer's worker pulled the replaced owner's inputs

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Directly after a replacement, honest replicas sent 5 of 5 retained inputs of the departed owner to its successor's worker key.
- **Cause.** A replica serves a retained input to any worker of the device's owner, which it identified by the seat's index alone.
- **Fix.** A task records the epoch that the worker's seat had stated at its creation. The replica refuses if the seat's present owner joined later, and defers the pull while it lacks the proof of its seat's epoch.
- **Test.** `TestSuccessorPullsNoInputOfTheReplacedOwner`.
- **Cost.** After any amendment, a pull by another worker than the relay waits until the replica has fetched the epoch's proof.
