#!/bin/bash
# Runs the lab without faults, and enacts COUNT amendments meanwhile. Each rotates one seat's keys and changes a contract.
# Usage: measure-amendments.sh TRACE OUTPUT_DIRECTORY COUNT [LAB_FLAG...], with tallyport and tallyport-lab in PATH.
set -eu
trace=$1 output_directory=$2 count=$3
shift 3
tallyport-lab run --trace "$trace" --output-directory "$output_directory" --compute timed "$@" >"$output_directory.log" 2>&1 &
cluster=$output_directory/cluster manifest=$output_directory/cluster/consortium.toml
until grep -q 'warmed up' "$output_directory.log"; do sleep 0.2; done
for epoch in $(seq "$count"); do
	sleep 3
	draft=$cluster/draft-$epoch.toml
	tallyport owner rotate-keys --directory "$cluster/owners/$((epoch - 1))"
	tallyport manifest amend --manifest "$manifest" --owner-file "$cluster/owners/$((epoch - 1))/owner.toml" --output "$draft"
	sed -i "0,/^max_workers = .*/s//max_workers = $((300 + epoch))/" "$draft"
	for owner in 0 1 2 3 4; do
		tallyport manifest sign --manifest "$manifest" --directory "$cluster/owners/$owner" --amendment "$draft"
	done
	tallyport manifest submit --config "$cluster/owners/6/seat.toml" "$draft"
done | grep enacted || true
wait $! || echo "lab exit code $?"
echo "load average $(cut -d' ' -f1 /proc/loadavg)"
