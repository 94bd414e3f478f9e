# The size of the job's path

The aim was 20,000 lines without tests, and the path has about 32,000. `deadcode` finds no unreachable function in it from the commands and examples, and a search for repeated runs of six lines finds only lists of errors and imports.
Coverage was not measured. So nothing could be shown to be needless, and only a feature's removal would reach the aim.

| Lines | Where | For |
|---:|---|---|
| 5,400 | `worker` | Tasks, slots, input memory, pulls, kept inputs, and the I/O of the relay |
| 5,300 | `scheduler` | The replicated rules: order, shares, standing, budgets, epochs, direct certificates, and reading each release's snapshot |
| 5,000 | `relay`, `relayprotocol` | Binding, feeding, hedging, carriers, credit and their messages |
| 2,900 | `client/outbox_*` | The durable outbox, shared directories and takeovers |
| 2,600 | The rest of `client` | The API, verification and the I/O of the sender |
| 2,200 | `client/read_*`, `epoch_*` | Reads and changes of keys, which no submitted job passes through |
| 2,200 | `upload` | Frames and HTTPS uploads |
| 2,200 | `client/seat_*`, `intake` | The fallback. It serves the HTTP flow, owners without a worker, and clusters of 392890d |
| 1,600 | `sender` | Flow control and failover |
| 1,400 | `dispatch` | A seat's tasks for its workers |
| 1,100 | `carrier`, `endorser` | A seat's side of relays |

Without the outbox, the reads and the fallback, about 24,700 remain.
