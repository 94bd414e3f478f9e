package epochs_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func enactAfterHeight(height uint64) *manifest.Manifest {
	next, _ := testconsortium.New().Enact(&record.LedgerEntry{SignedCheckpoint: record.SignedCheckpoint{Checkpoint: record.Checkpoint{Height: height}}})
	return next.Manifest
}

// pushProofs sends the proofs of offered to a server of client.
func pushProofs(t *testing.T, client epochs.Client, offered *manifest.Manifest) {
	server := transport.NewServer(testconsortium.DeriveKey("server"))
	server.Handle(epochs.Protocol, func(ctx context.Context, conn *transport.Conn) { client.ServeProofs(ctx, conn, epochs.Hello{}) })
	listener, err := client.Network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(t.Context(), listener) }()
	_, err = epochs.Client{Manifest: offered, Network: client.Network}.ExchangeProofs(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	time.Sleep(2 * time.Second)
}

func TestForgedProofThatArrivesFirstDoesNotBlockTheEnactedOne(t *testing.T) {
	enacted, forged := enactAfterHeight(10), enactAfterHeight(1<<40)
	for name, exchange := range map[string]func(*testing.T, epochs.Client){
		"poll": func(t *testing.T, client epochs.Client) { client.PollSeats(t.Context()) },
		"pull": func(t *testing.T, client epochs.Client) {
			_, _ = client.ExchangeProofs(t.Context(), enacted.Owners[0].SeatAddress)
		},
		"push": func(t *testing.T, client epochs.Client) { pushProofs(t, client, forged) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				consortium := deviceapitest.Start(t)
				for index, seat := range consortium.Seats {
					if seat.SetFaults(deviceapitest.Faults{EpochProofs: forged}); index >= record.MaxFaultyOwners {
						seat.SetFaults(deviceapitest.Faults{EpochProofs: enacted})
						consortium.Network.SetLink(seat.Address, deviceapitest.Link{Delay: 100 * time.Millisecond, Paused: index >= record.Quorum})
					}
				}
				client := epochs.Client{Manifest: consortium.CopyFoundingManifest(), Network: consortium.Network}
				exchange(t, client)
				require.Equal(t, enacted.GetBaseHeight(), client.Manifest.GetLatest().GetBaseHeight())
			})
		})
	}
}

func TestUncontradictedProofOfOnePeerIsAdopted(t *testing.T) {
	for _, link := range []deviceapitest.Link{{}, {Down: true}, {Paused: true}} {
		t.Run(fmt.Sprintf("%+v", link), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				consortium := deviceapitest.Start(t)
				for _, seat := range consortium.Seats {
					consortium.Network.SetLink(seat.Address, link)
				}
				client := epochs.Client{Manifest: consortium.CopyFoundingManifest(), Network: consortium.Network}
				pushProofs(t, client, enactAfterHeight(10))
				require.EqualValues(t, 1, client.Manifest.GetLatest().Epoch)
			})
		})
	}
}

// A replaced owner still answers at its address in the founding manifest.
func TestFormerMemberDoesNotConfirmAForgedProof(t *testing.T) {
	const formerMember = record.MaxFaultyOwners
	enacted, _ := testconsortium.New().Enact(nil, testconsortium.ReplaceOwner(formerMember, "newcomer"))
	for _, honestCount := range []int{4, 3} {
		t.Run(fmt.Sprint(honestCount, " honest seats"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				consortium := deviceapitest.Start(t)
				for index, seat := range consortium.Seats {
					if seat.SetFaults(deviceapitest.Faults{EpochProofs: enactAfterHeight(1 << 40)}); index > formerMember {
						seat.SetFaults(deviceapitest.Faults{EpochProofs: enacted.Manifest})
						consortium.Network.SetLink(seat.Address, deviceapitest.Link{Delay: 100 * time.Millisecond, Paused: index > formerMember+honestCount})
					}
				}
				client := epochs.Client{Manifest: consortium.CopyFoundingManifest(), Network: consortium.Network}
				client.PollSeats(t.Context())
				require.Equal(t, "newcomer", client.Manifest.GetLatest().Owners[formerMember].Name)
			})
		})
	}
}
