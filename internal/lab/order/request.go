package order

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// A request, whose signature covers all that precedes it:
//
//	| index | public key | random bytes | signature |
//	|   4   |     32     |     150      |    64     |
const (
	requestBytes = 250
	keyOffset    = 4
	bodyOffset   = keyOffset + ed25519.PublicKeySize
	signedBytes  = requestBytes - ed25519.SignatureSize

	maxDeviceCount = 30_000
	// maxRequestCount bounds the driver's memory at about 6 GB.
	maxRequestCount = 20_000_000
	// warmUpDuration precedes the measured load, at the same rate.
	warmUpDuration = time.Second
)

// workload holds the requests, which are signed in advance so that signing takes no CPU from the seats.
type workload struct {
	// offsets holds each request's scheduled time, ascending. Those of the warm-up are negative.
	offsets     []time.Duration
	warmUpCount int
	data        []byte
}

func generateWorkload(options *Options) *workload {
	random := rand.New(rand.NewPCG(options.Seed, 0))
	warmUp := min(warmUpDuration, options.Duration)
	w := &workload{warmUpCount: int(options.RatePerSecond * warmUp.Seconds())}
	// Given their number, Poisson arrivals are independent and uniform.
	for range w.warmUpCount {
		w.offsets = append(w.offsets, -1-time.Duration(random.Int64N(int64(warmUp))))
	}
	for range int(options.RatePerSecond * options.Duration.Seconds()) {
		w.offsets = append(w.offsets, time.Duration(random.Int64N(int64(options.Duration))))
	}
	slices.Sort(w.offsets)
	w.data = make([]byte, len(w.offsets)*requestBytes)
	var group sync.WaitGroup
	deviceCount, shardCount := min(len(w.offsets), maxDeviceCount), runtime.GOMAXPROCS(0)
	for shard := range shardCount {
		group.Go(func() {
			for device := shard; device < deviceCount; device += shardCount {
				w.signRequests(testconsortium.DeriveKey(fmt.Sprint("device ", options.Seed, device)), device, deviceCount)
			}
		})
	}
	group.Wait()
	return w
}

// signRequests fills every request whose index is first plus a multiple of stride.
func (w *workload) signRequests(key ed25519.PrivateKey, first, stride int) {
	publicKey := record.GetPublicKey(key)
	random := rand.NewChaCha8(publicKey)
	for index := first; index < len(w.offsets); index += stride {
		request := w.getRequest(uint32(index))
		binary.BigEndian.PutUint32(request, uint32(index))
		copy(request[keyOffset:], publicKey[:])
		_, _ = random.Read(request[bodyOffset:signedBytes]) // Never fails.
		signed := signature.Sign(key, request[:signedBytes])
		copy(request[signedBytes:], signed[:])
	}
}

func (w *workload) getRequest(index uint32) []byte {
	return w.data[int(index)*requestBytes:][:requestBytes]
}

// verifyRequests reports whether payload is a sequence of validly signed requests.
func verifyRequests(payload []byte) bool {
	if len(payload)%requestBytes != 0 {
		return false
	}
	batch := signature.NewDeviceBatch(len(payload) / requestBytes)
	for request := range slices.Chunk(payload, requestBytes) {
		key, message, signed := [32]byte(request[keyOffset:]), request[:signedBytes], [64]byte(request[signedBytes:])
		if len(payload) == requestBytes {
			return signature.VerifyDevice(key, message, signed)
		}
		batch.Add(key, message, signed)
	}
	return batch.VerifyAll()
}
