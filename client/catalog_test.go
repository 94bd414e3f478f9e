package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// newCatalog has released the versions 1 to 3 of one kernel.
func newCatalog(defaultVersion uint16) (catalog manifest.Catalog) {
	for version := uint16(1); version <= 3; version++ {
		kernel := manifest.Kernel{Name: "damage", Version: version, MaxCostMs: 1000, MaxInputBytes: 1000, Digest: record.Digest{byte(version)}, MemoryMiB: 1, Vectors: []record.Digest{{1}}}
		catalog = append(catalog, manifest.CatalogEntry{Kernel: kernel, IsDefault: version == defaultVersion})
	}
	return catalog
}

func TestTwoSeatsCannotChooseTheDefaultVersion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device, job := f.newDevice(f.client, 0, "camera"), f.newJob()
		job.Kernel, job.Cost = "damage", 0
		for _, expected := range []uint16{1, 2, 1} {
			for index, seat := range f.Seats {
				faults := deviceapitest.Faults{Catalog: newCatalog(expected), LookupDelay: 10 * time.Millisecond}
				if index < record.MaxFaultyOwners {
					faults = deviceapitest.Faults{Catalog: newCatalog(3)}
				}
				seat.SetFaults(faults)
			}
			time.Sleep(time.Second)
			require.Equal(t, expected, f.runJob(device, job).Certificate.Request.KernelVersion)
		}

		directory, restarted := t.TempDir(), f.CopyFoundingManifest()
		require.NoError(t, config.WriteCatalogFile(directory, f.client.GetManifest()))
		config.LoadCatalogFile(directory, restarted)
		require.EqualValues(t, 1, restarted.SelectKernel("damage", 0).Version)
	})
}

func TestBusyClientNeverWaitsForTheCatalog(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, seat := range f.Seats {
			seat.SetFaults(deviceapitest.Faults{Catalog: newCatalog(2), LookupDelay: 50 * time.Millisecond})
		}
		job := client.Job{Kernel: "damage"}
		require.NoError(t, f.client.FetchAmendments(t.Context(), job))
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			startTime := time.Now()
			require.NoError(t, f.client.FetchAmendments(t.Context(), job))
			require.Zero(t, time.Since(startTime))
		}
	})
}
