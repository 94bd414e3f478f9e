package manifest_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var original = testconsortium.New().Manifest

func editManifest(edit func(*manifest.Definition)) (*manifest.Manifest, error) {
	definition := original.Definition
	definition.Kernels = slices.Clone(definition.Kernels)
	edit(&definition)
	return manifest.New(definition)
}

func TestIDExcludesAddressesAndApprovals(t *testing.T) {
	approval := original.SignApproval(testconsortium.DeriveKey("owner0 root"))
	moved, err := editManifest(func(d *manifest.Definition) {
		d.Owners[0].SeatAddress, d.Owners[0].Approval = "seat.example:7000", approval
	})
	require.NoError(t, err)
	require.Equal(t, original.ID(), moved.ID())
	require.Equal(t, []string{"owner1", "owner2", "owner3", "owner4", "owner5", "owner6"}, moved.ListMissingApprovals())

	_, err = editManifest(func(d *manifest.Definition) { d.Owners[0].Approval, d.Owners[6].ContractedSlots = approval, 1 })
	require.ErrorContains(t, err, "changed after it was signed")
}

func TestInvalidDefinitionsNameTheCause(t *testing.T) {
	for expected, edit := range map[string]func(*manifest.Definition){
		"rules version is 0":     func(d *manifest.Definition) { d.RulesVersion = 0 },
		"supports versions 1 to": func(d *manifest.Definition) { d.RulesVersion = manifest.RulesVersion + 1 },
		"GC depth is 0":          func(d *manifest.Definition) { d.GCDepthRounds = 0 },
		"owner0 appears twice":   func(d *manifest.Definition) { d.Owners[1].Name = "owner0" },
		"appears twice in the":   func(d *manifest.Definition) { d.Owners[1].SeatSigningKey = d.Owners[0].SeatSigningKey },
		"of prime order":         func(d *manifest.Definition) { d.Owners[1].SeatSigningKey = record.PublicKey{1} },
		"must be host:port":      func(d *manifest.Definition) { d.Owners[1].SeatAddress = "seat" },
		"contracted slots is 0":  func(d *manifest.Definition) { d.Owners[1].ContractedSlots = 0 },
		"without host bits": func(d *manifest.Definition) {
			d.Owners[1].WorkerNetworks = []netip.Prefix{netip.MustParsePrefix("192.0.2.1/24")}
		},
		"version 1 appears twice":  func(d *manifest.Definition) { d.Kernels[1] = d.Kernels[0] },
		"cost range is 0 to 20000": func(d *manifest.Definition) { d.Kernels[0].MaxCostMs = 20_000 },
	} {
		_, err := editManifest(edit)
		require.ErrorContains(t, err, expected)
	}
}

func TestComputeCostMs(t *testing.T) {
	m, err := editManifest(func(d *manifest.Definition) { d.Kernels[0].InputCostMsPerMiB = 4 })
	require.NoError(t, err)
	costMs, err := m.ComputeCostMs(&record.Request{Kernel: "damage-check", KernelVersion: 1, CostMs: 100, InputBytes: 5 << 19})
	require.NoError(t, err)
	require.Equal(t, uint32(110), costMs)
	for expected, request := range map[string]record.Request{
		"not in the manifest": {Kernel: "damage-check", KernelVersion: 2},
		"above the limit":     {Kernel: "damage-check", KernelVersion: 1, InputBytes: 16<<20 + 1},
		"outside the range":   {Kernel: "damage-check", KernelVersion: 1, CostMs: 2001},
	} {
		_, err := m.ComputeCostMs(&request)
		require.ErrorContains(t, err, expected)
	}
}

func TestWorkerAddressMustBeInsideTheOwnersNetworks(t *testing.T) {
	owner := original.Owners[0]
	require.NoError(t, owner.ValidateWorkerAddress("127.0.0.9:7100"))
	for _, address := range []string{"192.0.2.1:7100", "localhost:7100", "127.0.0.1", "127.0.0.1:0", "127.0.0.1:07100", "[::ffff:127.0.0.1]:7100"} {
		require.Error(t, owner.ValidateWorkerAddress(address), address)
	}
}

func FuzzJobIDHasOneTextForm(f *testing.F) {
	_, err := original.ParseJobID("owner3/crane-7/12")
	require.NoError(f, err)
	for _, text := range []string{"owner3/crane-7/12", "owner3/crane-7/012", "owner3/a/b/1", "owner3/a/+1", "owner3/a/", "nobody/a/1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := original.ParseJobID(text); err == nil {
			require.Equal(t, text, original.FormatJobID(id))
		}
	})
}

func TestShareSelectsLayoutVersion2(t *testing.T) {
	plain := testconsortium.New().Manifest
	extended := testconsortium.New(func(definition *manifest.Definition) { definition.Owners[3].Share = 5 }).Manifest
	require.Equal(t, []int{1, 2}, []int{plain.GetLayoutVersion(), extended.GetLayoutVersion()})
	require.Equal(t, []uint32{64, 5}, []uint32{plain.Owners[3].GetShare(), extended.Owners[3].GetShare()})
	require.NotEqual(t, plain.ID(), extended.ID())
}
