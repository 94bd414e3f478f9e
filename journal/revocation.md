# Revoking a key while the owner's seat is down

## Problem

Since [relays](relays.md), a worker votes and logs jobs through any seat. But only its owner's seat could propose an enrollment, so a stolen worker could not be stopped during that seat's outage.

## Choice

The owner signs a list of names with their revisions, and any seat proposes it. The log applies each name as an enrollment of the zero key, so the ledger, verifiers and `audit` see nothing new.

| Question | Choice | Rejected |
|---|---|---|
| Which key signs? | The seat's signing key, which has that power already, and which the command loads anyway. | The root key is offline, and slow to fetch in an emergency. |
| What stops a replay? | The revision, as for enrollments. | The revoked key: an owner may enroll the same key again. An expiry: it needs the log's clock, and leaves a window. |
| Where does the owner get the revision? | The third highest of the seats' answers, which an honest seat has reached. | One seat: it names a future revision, keeps the signature, and revokes the replacement. |
| How does it ask? | With a signed revocation of a revision that nobody has. | An open query would tell anyone which device names exist. |
| Who pays? | The proposing seat 500 units for the signature, at most five times a second for each owner. The owner pays for the names. | The seat pays for all: 256 names cost 13,056 units, so two rivals that enroll and revoke in turn would take two thirds of its budget at that rate. |
| Is a wrong signature junk? | No, it only costs its 500 units. | The owner's key can rotate between a seat's check and the commit, and an honest seat would be penalized. |
| What if the block is lost or over budget? | The command repeats until five seats confirm. | Deferrals and a retry in the mempool. |

A name that is revoked already is revoked again. That advances its revision, and so voids an enrollment that the owner's seat had in flight when it stopped.

## The owner's other relays

Their fleet comes from their own seat, so it still lists the stolen worker, which could attract their devices with a low delay.
Each other seat therefore tells a relay which workers of its owner are revoked, and the relay drops one that three seats name.
Forwarding the signed revocation would need one seat only, but a relay knows no revisions, so a rival could replay it.

The same is not done for devices. The log refuses their requests, so a stolen device can only spend its own owner's credit at the workers until the seat returns.
