package epochs_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// deadlineMargin separates a job's deadline from its bound of 30 s.
const deadlineMargin = 5 * time.Second

// link describes the path to a seat. The dial and each of the first two writes take roundTrip.
type link struct {
	roundTrip time.Duration
	// isPaused lets no write arrive.
	isPaused bool
	// isStalling lets only the first write arrive, so that the seat sends its first bytes but no Hello.
	isStalling bool
	// firstWriteDelay is a pause of the seat, or the round trip behind a proxy.
	firstWriteDelay time.Duration
	isRefused       bool
	// isDropped lets the dial time out.
	isDropped bool
}

type delayingNetwork struct {
	transport.Network
	seats   map[string]record.Owner
	getLink func(record.Owner) link
}

func (n delayingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	seatLink := n.getLink(n.seats[address])
	if seatLink.isRefused {
		return nil, syscall.ECONNREFUSED
	}
	if seatLink.isDropped {
		<-ctx.Done()
	}
	if !precisetimer.SleepUnlessCanceled(ctx, seatLink.roundTrip) || ctx.Err() != nil {
		return nil, ctx.Err()
	}
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	closed, markClosed := context.WithCancel(context.Background())
	return &delayedConn{Conn: conn, link: seatLink, closed: closed, markClosed: markClosed}, nil
}

type delayedConn struct {
	net.Conn
	link
	writeCount atomic.Int32
	closed     context.Context
	markClosed func()
}

func (c *delayedConn) Write(data []byte) (int, error) {
	if c.isPaused || c.isStalling && c.writeCount.Load() > 0 {
		<-c.closed.Done()
	} else if writeCount := c.writeCount.Add(1); writeCount == 1 {
		precisetimer.SleepUnlessCanceled(c.closed, c.roundTrip+c.firstWriteDelay)
	} else if writeCount == 2 {
		precisetimer.SleepUnlessCanceled(c.closed, c.roundTrip)
	}
	return c.Conn.Write(data)
}

func (c *delayedConn) Close() error {
	c.markClosed()
	return c.Conn.Close()
}

func newDelayedClient(consortium *deviceapitest.Consortium, getLink func(record.Owner) link) epochs.Client {
	network := delayingNetwork{consortium.Network, map[string]record.Owner{}, getLink}
	for index, seat := range consortium.Seats {
		network.seats[seat.Address] = record.Owner(index)
	}
	return epochs.Client{Manifest: consortium.CopyFoundingManifest(), Network: network}
}

func updateEpochs(t *testing.T, client epochs.Client) (hasQuorum bool) {
	hasQuorum, err := client.ForSeat(6).UpdateEpochs(t.Context())
	require.NoError(t, err)
	return hasQuorum
}

func TestUpdateFailsWhileTheNextEpochIsDisputed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		consortium := deviceapitest.Start(t)
		client := epochs.Client{Manifest: consortium.CopyFoundingManifest(), Network: consortium.Network}
		require.True(t, updateEpochs(t, client))
		consortium.Seats[0].SetFaults(deviceapitest.Faults{EpochProofs: enactAfterHeight(10)})
		consortium.Seats[1].SetFaults(deviceapitest.Faults{EpochProofs: enactAfterHeight(20)})
		_, err := client.ForSeat(6).UpdateEpochs(t.Context())
		require.ErrorContains(t, err, "contradicting proofs of epoch 1")
	})
}

// startDistantSeats returns a client of seat 6. Seats from firstDistant to 5 are 2 s away, and have the enacted proof.
func startDistantSeats(t *testing.T, firstDistant record.Owner, enacted *manifest.Manifest) (*deviceapitest.Consortium, epochs.Client) {
	consortium := deviceapitest.Start(t)
	for _, seat := range consortium.Seats[firstDistant:6] {
		seat.SetFaults(deviceapitest.Faults{EpochProofs: enacted})
	}
	return consortium, newDelayedClient(consortium, func(seat record.Owner) link {
		if seat < firstDistant || seat == 6 {
			return link{}
		}
		return link{roundTrip: 2 * time.Second}
	})
}

func TestUpdateWaitsForHonestSeatsAtThreeRoundTripsOfTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := startDistantSeats(t, record.MaxFaultyOwners, enactAfterHeight(10))
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		_, err := client.ForSeat(6).UpdateEpochs(ctx)
		require.Error(t, err, "an interrupted update proves nothing")
		require.True(t, updateEpochs(t, client))
		require.EqualValues(t, 1, client.Manifest.GetLatest().Epoch)
	})
}

func TestUpdateWaitsForSilentSeatsUntilAnHonestOneHasAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		consortium, _ := startDistantSeats(t, record.MaxFaultyOwners, enactAfterHeight(10))
		client := newDelayedClient(consortium, func(seat record.Owner) link {
			if seat < record.MaxFaultyOwners || seat == 6 {
				return link{}
			}
			return link{firstWriteDelay: 6 * time.Second}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.ForSeat(6).UpdateEpochs(ctx)
		require.Error(t, err, "an expired update proves nothing")
		updateEpochs(t, client)
		require.EqualValues(t, 1, client.Manifest.GetLatest().Epoch)
	})
}

func TestSeatAdoptsNoForgedProofWhileTheHonestSeatsPause(t *testing.T) {
	enacted, forged := enactAfterHeight(10), enactAfterHeight(20)
	synctest.Test(t, func(t *testing.T) {
		consortium, _ := startDistantSeats(t, record.MaxFaultyOwners, enacted)
		consortium.Seats[0].SetFaults(deviceapitest.Faults{EpochProofs: forged})
		client := newDelayedClient(consortium, func(seat record.Owner) link {
			if seat < record.MaxFaultyOwners || seat == 6 {
				return link{}
			}
			return link{firstWriteDelay: 6 * time.Second}
		})
		_, _ = client.ForSeat(6).ExchangeProofs(t.Context(), consortium.Seats[0].Address)
		require.Equal(t, enacted.GetBaseHeight(), client.Manifest.GetLatest().GetBaseHeight())
	})
}

// Seats 0 and 1 lie, and seat 2 has missed the amendment too.
func TestLaggingPeerDoesNotShortenTheWaitForPausedHonestSeats(t *testing.T) {
	enacted, forged := enactAfterHeight(10), enactAfterHeight(20)
	for name, test := range map[string]struct {
		liarsProofs *manifest.Manifest
		isOneDown   bool
	}{"no offer": {}, "forged offer": {liarsProofs: forged}, "forged offer and one seat down": {forged, true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				consortium, _ := startDistantSeats(t, 3, enacted)
				consortium.Seats[0].SetFaults(deviceapitest.Faults{EpochProofs: test.liarsProofs})
				client := newDelayedClient(consortium, func(seat record.Owner) link {
					if seat < 3 || seat == 6 {
						return link{}
					}
					return link{firstWriteDelay: 6 * time.Second, isRefused: test.isOneDown && seat == 3}
				})
				_, err := client.ForSeat(6).UpdateEpochs(t.Context())
				if test.isOneDown {
					require.ErrorContains(t, err, "contradicting proofs of epoch 1")
				} else {
					require.Equal(t, enacted.GetBaseHeight(), client.Manifest.GetLatest().GetBaseHeight())
				}
			})
		})
	}
}

// As TestLaggingPeerDoesNotShortenTheWaitForPausedHonestSeats without an offer, but one honest seat is down.
func TestUpdateBesideALaggingPeerWaitsForTwoPausedHonestSeats(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		consortium, _ := startDistantSeats(t, 3, enactAfterHeight(10))
		client := newDelayedClient(consortium, func(seat record.Owner) link {
			if seat == 4 || seat == 5 {
				return link{firstWriteDelay: 6 * time.Second}
			}
			return link{isRefused: seat == 3}
		})
		if updateEpochs(t, client); client.Manifest.GetLatest().Epoch == 0 {
			violation = errors.New("the update ended before the paused seats answered")
		}
	})
	knownbug.ExpectFailure(t, "N37-1", violation)
}

func TestUpdateBesidePausedSeatsNoticesRestartedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		consortium, startTime := deviceapitest.Start(t), time.Now()
		updateEpochs(t, newDelayedClient(consortium, func(seat record.Owner) link {
			return link{isPaused: seat < 2, isRefused: seat >= 2 && time.Since(startTime) < time.Second}
		}))
		require.Less(t, time.Since(startTime), 2*time.Second)
	})
}

// measureUpdateBesideRestart returns the duration of seat 6's first update. Seat 0 has liarLinks' links, one for each
// dial, seat 1 is down, seat 2 refuses connections for 600 ms, and the other seats have roundTrip.
func measureUpdateBesideRestart(t *testing.T, roundTrip time.Duration, liarLinks ...link) (duration time.Duration, hasQuorum bool) {
	synctest.Test(t, func(t *testing.T) {
		consortium, startTime := deviceapitest.Start(t), time.Now()
		var liarDialCount atomic.Int32
		hasQuorum = updateEpochs(t, newDelayedClient(consortium, func(seat record.Owner) link {
			if seat == 0 {
				return liarLinks[min(int(liarDialCount.Add(1)), len(liarLinks))-1]
			}
			return link{roundTrip: roundTrip, isRefused: seat == 1 || seat == 2 && time.Since(startTime) < 600*time.Millisecond}
		}))
		duration = time.Since(startTime)
	})
	return duration, hasQuorum
}

func TestUpdateRedialsARestartingSeatUntilAQuorumHasAnswered(t *testing.T) {
	for name, liarLink := range map[string]link{"stalling": {isStalling: true}, "dropped": {isDropped: true}, "paused": {isPaused: true}} {
		t.Run(name, func(t *testing.T) {
			duration, hasQuorum := measureUpdateBesideRestart(t, 0, liarLink)
			require.True(t, hasQuorum)
			require.Less(t, duration, 4*time.Second)
		})
	}
}

// The first dials end after 300 ms, and so do the redials of seat 2.
func TestUpdateRedialsARestartingSeatWhileALiarStallsARedial(t *testing.T) {
	var violation error
	if duration, _ := measureUpdateBesideRestart(t, 100*time.Millisecond, link{isRefused: true}, link{isStalling: true}); duration > deadlineMargin {
		violation = fmt.Errorf("the update took %s", duration)
	}
	knownbug.ExpectFailure(t, "N40-3", violation)
}

func TestInformedUpdateDoesNotRedialAPausedSeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int32
		require.False(t, updateEpochs(t, newDelayedClient(deviceapitest.Start(t), func(seat record.Owner) link {
			if seat == 0 {
				dialCount.Add(1)
			}
			return link{isPaused: seat == 0, isDropped: seat == 1, isRefused: seat == 2}
		})))
		require.EqualValues(t, 1, dialCount.Load())
	})
}

func TestRestartsBesideDroppingSeatsFitTheDeadlinesMargin(t *testing.T) {
	const (
		restartCount = 6
		// clockCatchUp is how much of each stall the log clock counts.
		clockCatchUp = 2 * time.Second
	)
	var violation error
	synctest.Test(t, func(t *testing.T) {
		consortium, startTime := deviceapitest.Start(t), time.Now()
		for range restartCount {
			require.True(t, updateEpochs(t, newDelayedClient(consortium, func(seat record.Owner) link { return link{isDropped: seat < 2} })))
		}
		if delay := time.Since(startTime) - restartCount*clockCatchUp; delay > deadlineMargin {
			violation = fmt.Errorf("%d restarts delay a deadline by %s", restartCount, delay)
		}
	})
	knownbug.ExpectFailure(t, "N40-1", violation)
}

func TestPollThatHasAProofWaitsLittleForPausedSeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		consortium, _ := startDistantSeats(t, 3, enactAfterHeight(10))
		startTime := time.Now()
		client := newDelayedClient(consortium, func(seat record.Owner) link { return link{isPaused: seat < 3} })
		client.PollSeats(t.Context())
		require.EqualValues(t, 1, client.Manifest.GetLatest().Epoch)
		require.Less(t, time.Since(startTime), 4*time.Second)
	})
}

func TestForgedProofOfNearSeatsDoesNotPrecedeThatOfDistantOnes(t *testing.T) {
	enacted, forged := enactAfterHeight(10), enactAfterHeight(20)
	for name, exchange := range map[string]func(*testing.T, epochs.Client){
		"update": func(t *testing.T, client epochs.Client) { updateEpochs(t, client) },
		"poll":   func(t *testing.T, client epochs.Client) { client.PollSeats(t.Context()) },
		"pull": func(t *testing.T, client epochs.Client) {
			_, _ = client.ExchangeProofs(t.Context(), enacted.Owners[0].SeatAddress)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				consortium, client := startDistantSeats(t, record.MaxFaultyOwners, enacted)
				for _, seat := range consortium.Seats[:record.MaxFaultyOwners] {
					seat.SetFaults(deviceapitest.Faults{EpochProofs: forged})
				}
				exchange(t, client)
				require.Equal(t, enacted.GetBaseHeight(), client.Manifest.GetLatest().GetBaseHeight())
			})
		})
	}
}

// The near seats are two liars, a replaced owner at its former address, and another seat that missed the amendment.
func TestReturningSeatWaitsForAllPeersBesideAFormerMember(t *testing.T) {
	enacted, forged := enactAfterHeight(10), enactAfterHeight(20)
	for _, hasRunBefore := range []bool{false, true} {
		for _, nearProofs := range []*manifest.Manifest{nil, forged} {
			synctest.Test(t, func(t *testing.T) {
				consortium := deviceapitest.Start(t)
				client := newDelayedClient(consortium, func(seat record.Owner) link {
					if seat == 4 || seat == 5 {
						return link{roundTrip: 900 * time.Millisecond}
					}
					return link{}
				}).ForSeat(6)
				if hasRunBefore {
					client.PollSeats(t.Context())
					time.Sleep(5 * time.Second)
				}
				consortium.Seats[0].SetFaults(deviceapitest.Faults{EpochProofs: nearProofs})
				for _, seat := range consortium.Seats[4:6] {
					seat.SetFaults(deviceapitest.Faults{EpochProofs: enacted})
				}
				_, err := client.UpdateEpochs(t.Context())
				if nearProofs == nil {
					require.NoError(t, err)
					require.Equal(t, enacted.GetBaseHeight(), client.Manifest.GetLatest().GetBaseHeight())
				} else {
					require.ErrorContains(t, err, "contradicting proofs of epoch 1")
					_, err = client.UpdateEpochs(t.Context())
					require.ErrorContains(t, err, "contradicting proofs of epoch 1", "a disputed poll ends no outage")
				}
			})
		}
	}
}

func TestWaitForAllPeersIsBoundedAndOnlyFollowsAnOutage(t *testing.T) {
	const grace = 300 * time.Millisecond
	for name, test := range map[string]struct {
		peerLink         link
		expectedDuration time.Duration
	}{
		"answering": {link{}, grace},
		"refusing":  {link{isRefused: true}, grace},
		"paused":    {link{isPaused: true}, 1500*time.Millisecond + grace},
		"dropped":   {link{isDropped: true}, 3 * time.Second},
		"slow":      {link{roundTrip: 2 * time.Second}, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := newDelayedClient(deviceapitest.Start(t), func(seat record.Owner) link {
					if seat < record.MaxFaultyOwners {
						return test.peerLink
					}
					return link{isDropped: seat == 6}
				}).ForSeat(6)
				measureUpdate := func() time.Duration {
					startTime := time.Now()
					hasQuorum, err := client.UpdateEpochs(t.Context())
					require.NoError(t, err)
					require.True(t, hasQuorum)
					return time.Since(startTime)
				}
				require.Equal(t, test.expectedDuration, measureUpdate(), "after the start")
				require.Equal(t, grace, measureUpdate(), "after a poll")
				time.Sleep(time.Minute)
				client.RecordContact(time.Now().Add(-4 * time.Second))
				require.Equal(t, grace, measureUpdate(), "after a short pause")
				time.Sleep(time.Minute)
				require.Equal(t, test.expectedDuration, measureUpdate(), "after an outage")
			})
		})
	}
}

func TestUpdateInAPartitionLastsOneDialTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		consortium, startTime := deviceapitest.Start(t), time.Now()
		require.False(t, updateEpochs(t, newDelayedClient(consortium, func(record.Owner) link { return link{isDropped: true} })))
		require.Less(t, time.Since(startTime), 4*time.Second)
	})
}

// As TestReturningSeatWaitsForAllPeersBesideAFormerMember, but the informed seats are 2 s away.
func TestUpdateWaitsForDistantSeatsBesideAFormerMember(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		_, client := startDistantSeats(t, 4, enactAfterHeight(10))
		if updateEpochs(t, client) && client.Manifest.GetLatest().Epoch == 0 {
			violation = errors.New("the update confirmed the ended epoch")
		}
	})
	knownbug.ExpectFailure(t, "N30-3", violation)
}

func TestUpdateWaitsLittleForPausedSeatsAndNotForTheOwnOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		consortium, startTime, isOneRefusing := deviceapitest.Start(t), time.Now(), false
		client := newDelayedClient(consortium, func(seat record.Owner) link {
			return link{isPaused: seat >= record.Quorum-1, isRefused: isOneRefusing && seat == 0}
		})
		running := client.ForSeat(6)
		running.RecordContact(startTime)
		hasQuorum, err := running.UpdateEpochs(t.Context())
		require.NoError(t, err)
		require.True(t, hasQuorum)
		require.Less(t, time.Since(startTime), time.Second)
		isOneRefusing = true
		require.False(t, updateEpochs(t, client))
		require.False(t, updateEpochs(t, client))
		require.Less(t, time.Since(startTime), 4*time.Second, "two polls must fit between a job's deadline and its bound of 30 s")
	})
}

// measureUpdatesBesidePausedSeats runs one update of a starting seat for each of peerCounts, and returns their total
// duration. That many peers answer, and the others are paused.
func measureUpdatesBesidePausedSeats(t *testing.T, peerCounts ...record.Owner) (duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		consortium, startTime := deviceapitest.Start(t), time.Now()
		for _, peerCount := range peerCounts {
			client := newDelayedClient(consortium, func(seat record.Owner) link { return link{isPaused: seat >= peerCount} })
			require.Equal(t, peerCount+1 >= record.Quorum, updateEpochs(t, client))
		}
		duration = time.Since(startTime)
	})
	return duration
}

func TestUpdateAfterAStartWaitsLittleForTwoPausedSeats(t *testing.T) {
	var violation error
	if duration := measureUpdatesBesidePausedSeats(t, record.Quorum-1); duration >= time.Second {
		violation = fmt.Errorf("the update took %s", duration)
	}
	knownbug.ExpectFailure(t, "N40-1", violation)
}

func TestUpdatesWaitLittleForThreePausedSeats(t *testing.T) {
	var violation error
	if duration := measureUpdatesBesidePausedSeats(t, record.Quorum-1, record.Quorum-2, record.Quorum-2); duration >= 4*time.Second {
		violation = fmt.Errorf("three updates took %s", duration)
	}
	knownbug.ExpectFailure(t, "N30-2", violation)
}
