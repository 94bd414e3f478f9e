# Formats

## One description for both directions

Every signed layout needs an encoder and a decoder that agree exactly; a difference between them is a second encoding
of one value, and so a way to make seats disagree. Options:

| Option | Verdict |
|---|---|
| Protobuf | Not canonical. Kept for RPC envelopes only. |
| A builder and a parser for each type | Two lists of fields per type, for about 40 types, to keep in step by hand. |
| Reflection | One list, but on the hottest path. |
| One `Code` method that a codec runs in either direction | Chosen. It costs one predictable branch per field. |

The fuzz targets assert that whatever decodes encodes to the same bytes.

## Endpoints inside the assignment

An ack must prove where to upload. A worker directory with its own Merkle root would make each assignment about 200
bytes smaller, but a cold device would need a second proof and every client a cache. Whole endpoints in the record keep
the ack self-contained, and the ledger's compression removes the repetition (see `ledger.md`).

## Vote batches are records

The outcome names its three votes, but a certificate also needs each vote's path inside its batch, so the ledger must
keep whole batches. If they were only attachments, a seat that backfills could not tell whether a peer had left one out.
Making each batch's header a leaf of the checkpoint lets `VerifyEntry` cover every byte of an entry; a test flips each
byte to show it.

## The output is a JSON string in the certificate file

An embedded object reads better. But its bytes are signed, and any tool that reformats the file (key order, `\u`
escapes) would void it, unless verifiers implemented a canonical JSON. A string survives every JSON tool.

Go's decoder accepts unknown fields, repeated fields and any letter case. Each would let a file show a reader a value
that verification never saw. `DisallowUnknownFields` stops only the first, so the decoder encodes what it read again and
compares the two documents field by field.

## Evidence is proposed, not derived

The scheduler could emit evidence itself, but it would have to keep every vote's Merkle path for every open job, in
memory and in snapshots. Instead it reports the contradiction, a seat builds the proof from its ledger, and the
scheduler checks it like any other entry. The same path serves conflicting blocks and checkpoints, which the scheduler
never sees.
