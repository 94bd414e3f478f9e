# Deployment in containers

**Problem.** The release had archives and systemd units. A pod learns its address only at its start, and its files are links into a read-only volume that root owns.

## What failed with such files

| Case | Before | Choice |
|---|---|---|
| A key behind the kubelet's links, mode 0440 with `fsGroup` | Worked already: the check follows links, and allows the group to read | Only a test |
| The same with the default mode 0644 | Refused, with advice to `chmod` a read-only file | Still refused, with the volume's setting in the message. Accepting any mode on a read-only mount would also accept a key that every user of a shared machine can read. |
| A user's kernel as a config map | Refused: every entry is a link | Its `..data` directory is the kernel. An update changes the inodes, which the worker already compares. |
| A link inside a kernel, such as `libx.so` | Refused | Counts as its target if `os.Root` resolves it inside the directory. A link to the outside stays refused: the sandbox cannot read it, and no change time covers the path to it. |
| A seat key that is a link, at a rotation | The rename replaced the link, and **the retired key stayed at its target**, without a warning | The new key replaces the target. |
| `manifest sign` on a link | Replaced the link, and left the target unsigned | Writes the target. Exports and `epochs.json` still replace a link, since others may write to those directories. |
| A relative path in a linked configuration file | Starts at the link | Kept. The target's directory in a volume is deleted at each update, and a change would move existing data directories. |

## Image

| Option | Result |
|---|---|
| A Dockerfile | Needs a daemon. |
| `crane append` | Setting the user and the entry point then needs a registry. Not tried. |
| go-containerregistry as a library | Chosen: 136 lines, 15 MB for `amd64`, and equal bytes from two builds. The root certificates come from a Go module, so the build machine's do not matter. |

There is one archive for each architecture, in the format of `docker load`, which skopeo also reads. One multi-platform OCI index would exclude older Docker versions.

## Manifests

- **`seat init` is a job that the owner turns on once.** As an init container, it would give a seat with a lost volume a trusted, empty WAL whenever no peer is reachable.
- **Services publish pods that are not ready.** A seat is ready only after its peers and workers have reached it.
- **Workers use a host port.** Rivals must dial them by IP address. The host's network would also expose the metrics, beyond the reach of a network policy.
- **The TCP setting is a component that is off.** A new network namespace had `tcp_slow_start_after_idle = 1` under a parent with 0, so the node's setting does not help. Kubernetes 1.34 counts the sysctl as unsafe, and a
  default that keeps pods from starting is worse. Its gain was not measured here, since the machine's kernel has no `netem`.

No container runtime and no Grafana were available. The commands of `docs/deployment.md` up to each `kubectl apply` ran against a real kube-apiserver 1.34.3 with strict validation, and Pod Security's `restricted` level objected only to the host port and the sysctl.
The end-to-end test takes 12 s on two cores. It failed, as it should, with a secret's mode at 0644 or 0400, a wrong port of the seat's service, and a misspelled metric in an alert.
A static kernel in the layout of a config map ran inside the unpacked image, as its user.
