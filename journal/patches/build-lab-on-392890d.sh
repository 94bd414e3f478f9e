#!/usr/bin/env bash
# Builds tallyport-lab from the product of release 392890d and the lab's later commits, for runs with a coordinator.
# Usage: build-lab-on-392890d.sh OUTPUT_FILE, in a clone with the full history.
set -euo pipefail
(($# == 1)) || { sed -n '3s/^# //p' "$0" >&2; exit 2; }
output_file=$(realpath -m "$1") source_directory=$(mktemp -d)
trap 'rm -rf "$source_directory"' EXIT
cd "$(git rev-parse --show-toplevel)"
git archive 392890d7 | tar -x -C "$source_directory"
# limit_cpu, the coordinator, its four corrections, and the load generator's descriptor table.
for commit in f72f6b98 2b9e0bf1 d1911237 322d17ed 761a5820 82fd178b 431eb888; do
	git diff-tree --patch "$commit^" "$commit" -- internal/lab internal/localcluster internal/descriptors |
		git -C "$source_directory" apply -C2
done
go build -C "$source_directory" -trimpath -o "$output_file" ./cmd/tallyport-lab
