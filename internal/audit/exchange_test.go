package audit

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

func TestExchangeByKernelAndPair(t *testing.T) {
	var entries []*record.LedgerEntry
	var previous *record.LedgerEntry
	addJob := func(device record.DeviceID, kernel string, costMs uint32, voters ...record.Owner) {
		request := record.Request{JobID: record.JobID{Device: device, Sequence: 1}, Kernel: kernel, KernelVersion: 1, CostMs: costMs}
		if kernel == "released" {
			request.InputBytes = 2 << 20
		}
		outcome := &record.Outcome{JobID: request.JobID, RequestDigest: consortium.Manifest.ID().Hash(&request), Status: record.StatusDeadlineExceeded}
		records := []record.Record{&record.Assignment{Request: request, Replicas: listEndpoints(0, 1, 2, 3)}}
		for _, voter := range listEndpoints(voters...) {
			outcome.Status, outcome.Output = record.StatusCertified, []byte("output")
			outcome.Votes = append(outcome.Votes, record.VoteReference{Worker: voter.Worker, Height: uint64(len(entries) + 1)})
			records = append(records, consortium.NewVoteBatch(voter.Worker.Owner, record.Vote{RequestDigest: outcome.RequestDigest, Worker: voter.Worker, Output: outcome.Output}))
		}
		previous = consortium.NewEntry(previous, append(records, outcome)...)
		previous.SignedCheckpoint = consortium.SignCheckpoint(previous.Checkpoint)
		entries = append(entries, previous)
	}
	addJob(record.DeviceID{Owner: 5, Name: "a"}, "plate-read", 100, 0, 1, 2)
	addJob(record.DeviceID{Owner: 5, Name: "b"}, "cold-chain", 30, 0, 1, 3)
	addJob(record.DeviceID{Owner: 0, Name: "c"}, "plate-read", 200, 0, 2, 3)
	addJob(record.DeviceID{Owner: 6, Name: "failed"}, "plate-read", 400)
	source, _, _ := writeLedger(t, entries)
	usage, err := ComputeUsage(t.Context(), source)
	require.NoError(t, err)

	require.Equal(t, []Pair{
		{"owner0", "owner0", Compute{1, 200}}, {"owner0", "owner5", Compute{2, 130}}, {"owner1", "owner5", Compute{2, 130}},
		{"owner2", "owner0", Compute{1, 200}}, {"owner2", "owner5", Compute{1, 100}}, {"owner3", "owner0", Compute{1, 200}}, {"owner3", "owner5", Compute{1, 30}},
	}, usage.Pairs)
	require.Equal(t, Balance{"owner0", Compute{3, 330}, Compute{3, 600}}, usage.Balances[0])
	require.Equal(t, Balance{Owner: "owner5", Used: Compute{6, 390}}, usage.Balances[5])
	require.Equal(t, Balance{Owner: "owner6"}, usage.Balances[6])
	for index, owner := range usage.Owners {
		require.Equal(t, Compute{owner.CountedRuns, owner.CountedCostMs}, usage.Balances[index].Given)
	}
	require.Len(t, usage.Kernels, 2)
	require.Equal(t, []string{"cold-chain", "plate-read"}, []string{usage.Kernels[0].Name, usage.Kernels[1].Name})
	require.Equal(t, []Pair{{"owner0", "owner5", Compute{1, 30}}, {"owner1", "owner5", Compute{1, 30}}, {"owner3", "owner5", Compute{1, 30}}}, usage.Kernels[0].Pairs)
	require.Equal(t, Balance{"owner0", Compute{2, 300}, Compute{3, 600}}, usage.Kernels[1].Balances[0])

	// The manifest lacks a kernel that was released without an amendment.
	addJob(record.DeviceID{Owner: 4, Name: "d"}, "released", 13, 0, 1, 2)
	source, _, _ = writeLedger(t, entries)
	usage, err = ComputeUsage(t.Context(), source)
	require.NoError(t, err)
	require.Equal(t, Compute{3, 3 * 13}, usage.Balances[4].Used)
	require.Contains(t, usage.Notes[len(usage.Notes)-1], "--input-cost released/1=MS")
	source.InputCostsMsPerMiB = map[string]uint16{"released/1": 100}
	usage, err = ComputeUsage(t.Context(), source)
	require.NoError(t, err)
	require.Equal(t, Compute{3, 3 * 213}, usage.Balances[4].Used)
	require.NotContains(t, fmt.Sprint(usage.Notes), "released/1")
}
