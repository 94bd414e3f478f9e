package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
)

func TestKernelIsBlamedOnlyByThreeSeats(t *testing.T) {
	m := testconsortium.New().Manifest
	kernel, owner := m.Kernels[0], m.Owners[4].Name
	blame := &devicev1.KernelAgreement{Name: kernel.Name, Version: uint32(kernel.Version), Jobs: 9, DisputedJobs: 5, HonestOwnersDisagree: true, OutvotedOwners: []string{owner, owner, "\x1b"}}
	blaming := &devicev1.Status{KernelAgreements: []*devicev1.KernelAgreement{nil, blame, blame}}
	statuses := []*devicev1.Status{blaming, nil, {}, blaming}
	require.Equal(t, KernelAgreement{Name: kernel.Name, Version: kernel.Version, OutvotedOwners: []string{}}, combineKernelAgreements(m, statuses, 3)[0])
	require.Equal(t, KernelAgreement{kernel.Name, kernel.Version, 9, 5, []string{owner}, true}, combineKernelAgreements(m, append(statuses, blaming), 3)[0])
}
