package byzantine

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/engine"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi"
	"github.com/kaldmark-port/tallyport/internal/seat/dispatch"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// maxInjectedPayloads bounds the crafted payloads that wait for a block.
const maxInjectedPayloads = 4

// faultySeat is a seat with the manifest and the keys of one epoch.
type faultySeat struct {
	*Config
	*config.Seat
	*seatState
}

// seatState is what the wrappers of one seat share in all epochs.
type seatState struct {
	colluders, honestOwners []record.Owner
	workerKeys              map[record.PublicKey]ed25519.PrivateKey
	// epochConfig and engine belong to the current epoch. They and backend are set before any part of the seat runs.
	epochConfig      atomic.Pointer[config.Seat]
	engine           atomic.Pointer[engine.Engine]
	backend          dispatch.Backend
	injectedPayloads chan []byte
	// hasFloodAck is whether a flooding device has had an ack.
	hasFloodAck atomic.Bool
}

// ConfigureSeat adds the behaviors of the seat's owner, which must have some, to options. The goroutines that
// it starts end with ctx.
func ConfigureSeat(ctx context.Context, labConfig Config, seatConfig *config.Seat, options *seat.Options) error {
	s := &faultySeat{Config: &labConfig, Seat: seatConfig, seatState: &seatState{injectedPayloads: make(chan []byte, maxInjectedPayloads)}}
	s.colluders, s.honestOwners = labConfig.listOwners()
	delayer, err := startBlockDelayer(ctx)
	if err != nil {
		return err
	}
	if s.workerKeys, err = labConfig.Layout.LoadWorkerKeys(s.Owner); err != nil {
		return err
	}
	votes, statuses, junk := newVoteRewriter(s), newStatusRewriter(s), newJunkSource(s)
	carrier := newFaultyCarrier(s)
	options.CarrierInterceptor, options.ExtraProtocols = carrier, map[string]transport.Handler{voteProtocol: votes.serveWorker}
	ready, stopCrafter := make(chan struct{}), func() {}
	options.InspectEpoch = s.epochConfig.Store
	options.WrapPeers = func(inner transport.Peers) transport.Peers {
		stopCrafter()
		epochContext, cancel := context.WithCancel(ctx)
		stopCrafter = cancel
		epochSeat := &faultySeat{s.Config, s.epochConfig.Load(), s.seatState}
		crafter := newBlockCrafter(epochSeat)
		crafter.attachPeers(epochContext, inner)
		runAfter(epochContext, ready, crafter.run)
		return newServingPeers(newFaultyPeers(epochSeat, inner, delayer), crafter)
	}
	options.WrapDispatchBackend = func(inner dispatch.Backend) dispatch.Backend {
		s.backend = inner
		return faultyDispatchBackend{s, votes, statuses}
	}
	options.WrapApplication = func(inner engine.Application) engine.Application { return faultyApplication{inner, s, junk} }
	options.WrapPolicy = func(inner placement.Policy) placement.Policy { return newSteeringPolicy(s.Config, inner, false) }
	options.WrapDeviceBackend = func(inner deviceapi.Backend) deviceapi.Backend { return newCensoringBackend(s, inner) }
	forger := newAnswerForger(s)
	options.WrapAnswerWriter = func(write deviceapi.AnswerWriter) deviceapi.AnswerWriter {
		return func(send func([]byte) error, answers deviceprotocol.AnswerBatch) error {
			if answers = forger.rewriteAnswers(answers); len(answers) == 0 {
				return nil
			}
			return write(send, answers)
		}
	}
	options.WrapSigner, options.WrapApplier = newHeaderEditor(s).wrapSigner, votes.wrapApplier
	options.InspectEngine = func(opened *engine.Engine) {
		if s.engine.Swap(opened) == nil {
			close(ready)
		}
	}
	for _, run := range []func(context.Context){statuses.run, carrier.run, junk.run, newJobFlooder(s).run, newInputFlooder(s).run, newLinkFlooder(s).run} {
		runAfter(ctx, ready, run)
	}
	return nil
}

// injectPayload makes encoded the payload of a coming own block, and reports whether there was room.
func (s *faultySeat) injectPayload(encoded []byte) bool {
	select {
	case s.injectedPayloads <- encoded:
		s.engine.Load().NotifyPayload()
		return true
	default:
		return false
	}
}

// getColluderRank returns the index of this seat's owner among the colluders.
func (s *faultySeat) getColluderRank() int { return slices.Index(s.colluders, s.Owner) }

// faultyDispatchBackend implements dispatch.Backend.
type faultyDispatchBackend struct {
	seat *faultySeat
	*voteRewriter
	*statusRewriter
}

func (b faultyDispatchBackend) ReadScheduler(read func(*scheduler.Scheduler)) {
	b.seat.backend.ReadScheduler(read)
}

// faultyApplication puts crafted payloads into own blocks.
type faultyApplication struct {
	engine.Application
	seat *faultySeat
	junk *junkSource
}

func (a faultyApplication) TakePayload(maxBytes int, backlogged bool) []byte {
	var crafted []byte
	select {
	case crafted = <-a.seat.injectedPayloads:
	default:
		crafted = a.junk.takePayload()
	}
	if crafted == nil {
		return a.Application.TakePayload(maxBytes, backlogged)
	}
	a.seat.engine.Load().NotifyPayload() // The real entries still wait.
	return crafted
}

// ReportEquivocation accuses no colluder.
func (a faultyApplication) ReportEquivocation(first, second *record.SignedBlockHeader) {
	if !slices.Contains(a.seat.colluders, first.Header.Author) {
		a.Application.ReportEquivocation(first, second)
	}
}
