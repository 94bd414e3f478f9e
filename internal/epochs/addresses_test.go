package epochs_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
)

func TestCommonAddressIsTheOneThatMostSeatsReach(t *testing.T) {
	const public, tunnel, unused = "127.0.0.1:7000", "10.9.8.7:7000", "10.9.8.7:7001"
	for name, test := range map[string]struct {
		// seatCopies has the address of seat 0 in each seat's manifest. The remaining seats lack AddressProtocol.
		seatCopies            []string
		drafterCopy, expected string
	}{
		"drafter's tunnel":      {[]string{tunnel, public, public, public, public, public, public}, tunnel, public},
		"three seats' tunnel":   {[]string{tunnel, tunnel, tunnel, public, public, public, public}, tunnel, public},
		"four seats' network":   {[]string{tunnel, tunnel, tunnel, tunnel, public, public, public}, public, public},
		"tie":                   {[]string{tunnel, tunnel, tunnel, public, public, public}, public, public},
		"two reports":           {[]string{tunnel, tunnel}, public, ""},
		"no reports":            {nil, tunnel, ""},
		"outdated peers":        {[]string{public, unused, unused, unused, unused, unused, unused}, public, ""},
		"outdated drafter":      {[]string{public, public, public, public, public, public, public}, unused, public},
		"seat that nobody sees": {[]string{unused, unused, unused, unused, unused, unused, unused}, "10.9.8.7:7002", unused},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				consortium := deviceapitest.Start(t)
				newClient := func(address string) epochs.Client {
					edited := testconsortium.New(func(definition *manifest.Definition) { definition.Owners[0].SeatAddress = address })
					return epochs.Client{Manifest: edited.Manifest, Network: consortium.Network}
				}
				listener, err := consortium.Network.Listen(tunnel)
				require.NoError(t, err)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				go func() { _ = consortium.Seats[0].Server.Serve(ctx, listener) }()
				for index, address := range test.seatCopies {
					consortium.Seats[index].Server.Handle(epochs.AddressProtocol, newClient(address).NewAddressHandler())
				}
				drafter := newClient(test.drafterCopy)
				require.Equal(t, test.expected, drafter.FetchCommonAddresses(ctx, drafter.PollSeats(ctx))[0])
			})
		})
	}
}
