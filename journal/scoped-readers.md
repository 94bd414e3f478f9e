# Scoped readers

## Problem

An owner could give customs or an insurer only a reader, which sees every job and photo of that owner for ever. All seven seats serve reads, so all
must know a scope, and a seat that does not know it must not fall back to full access.

## Options

Only the last was built. The others were rejected on paper.

| Option | Cost | Verdict |
|---|---|---|
| The scope in the enrollment record | A new layout in three verifiers, a rules version, and up to 8 KiB for each reader in every snapshot | Most state, and rivals keep every insurer's container list for ever |
| A scope that the owner signs, with no enrollment | No state until the first revocation, which then needs a list in the log | A second mechanism beside enrollment |
| Enroll the reader's key plus a multiple of the base point that the scope determines | None | Unsound: the reader can compute that private key, and sign as an unscoped reader |
| Enroll a hash of the key and the scope, mapped to a point | 45 to 47 µs for each check of a token, and 89 to 114 µs with 670 references (`go test ./record -run none -bench GrantCommitment`, three runs on a busy machine) | Chosen |

The commitment is an ordinary enrolled key, so revocation, replacement, snapshots, the handling of a leaked seat key and the feed's order of revocations apply unchanged. A plain SHA-256
would not pass the check of keys at enrollment. The price is that the reader needs a file, and `reader list` cannot show a scope.

## Read paths

`authorizeCall` refuses a grant, so a new call serves no scoped reader until it asks for that. A test lists the RPCs from their descriptors and the HTTP routes from the source, and fails for one
that is not in its table. It runs each with a covered, an excluded and an absent job, and six invalid credentials.

Device heads, the status page and subscriptions in `Exchange` refuse scoped readers. A head counts excluded jobs, and the feed and long polls do what a subscription would.

The existing answers revealed an excluded job in four ways:

- "Not found" named the device's next sequence.
- "Archived" was given only for a used sequence. A scoped reader now gets "not found" for a pruned job too.
- A long poll returned at once for an ended job, and at its timeout for an absent one.
- An input was named only by its digest. A scoped reader now names the job, so it cannot fetch the input of a pruned one. Sending the certificate with the call would lift that.

## A wrong guess

The first search passed the scope to the ledger as a further condition on records. But the index returns only as many heights as the limit, so newer jobs of
another kernel would have hidden the matches, and the list would have claimed to be complete. The ledger now doubles the number of heights until the list is full.
