package deviceapi

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/keptinput"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// Kept inputs share the seat's link with consensus, so all readers together get a small part of it.
const (
	maxInputFetches     = 2
	inputBytesPerSecond = 8 << 20
	inputChunkBytes     = 64 << 10
	// initialBufferBytes is what the path to a client takes even if that reads nothing.
	initialBufferBytes = 256 << 10
)

// GetInput streams an input that the workers of this seat's owner have kept.
func (s service) GetInput(ctx context.Context, message *devicev1.GetInputRequest, stream *connect.ServerStream[devicev1.GetInputResponse]) error {
	query, err := s.authorizeScopedCall(getCall(ctx).request)
	if err != nil {
		return err
	}
	if query.Principal.Role != record.RoleReader || query.Principal.Owner != s.config.Owner {
		return newError(connect.CodePermissionDenied, "only a reader may fetch an input, and only from the seat of its own owner")
	}
	var digest record.Digest
	if err := digest.UnmarshalText([]byte(message.GetInputSha256())); err != nil || message.GetInputBytes() == 0 && digest != sha256.Sum256(nil) {
		return newError(connect.CodeInvalidArgument, "input_sha256 must have 64 lowercase hexadecimal digits, and input_bytes must be that input's size")
	}
	if err := s.checkInputScope(ctx, &query, message.GetJobId(), digest); err != nil {
		return err
	}
	heldBytes := int(min(message.GetInputBytes(), kernel.MaxInputBytes))
	if !s.limits.downloads.admitDownload(query.Principal, heldBytes) {
		return newRefusal(limitRetryAfter, "the seat is sending other inputs")
	}
	defer s.limits.downloads.releaseDownload(query.Principal, heldBytes)
	input, err := s.fetchInput(ctx, digest, int(message.GetInputBytes()))
	if err != nil {
		return err
	}
	s.config.Logger.Info("sending a kept input", "reader", query.Principal.Name, "input_sha256", digest)
	// Otherwise a write returns only once a third of the send buffer, over a megabyte, has drained.
	getCall(ctx).lease.LimitUnsentBytes(inputChunkBytes / 2)
	startTime, sentBytes := time.Now(), 0
	for chunk := range slices.Chunk(input, inputChunkBytes) {
		if err := s.limits.inputBytes.WaitN(ctx, len(chunk)); err != nil {
			return err
		}
		if failure := s.checkRevocation(&query); failure != nil {
			return convertHintToError(convertVerdict(*failure)) // The key was revoked or replaced, or the grant has expired.
		}
		getCall(ctx).setChunkTimeout(len(chunk), computeChunkTimeout(sentBytes, time.Since(startTime)))
		sentBytes += len(chunk)
		if err := stream.Send(&devicev1.GetInputResponse{Chunk: chunk}); err != nil {
			return err
		}
	}
	return nil
}

// computeChunkTimeout grows during a download, since the buffers of a slow path take its bytes and then drain in large steps.
func computeChunkTimeout(sentBytes int, elapsed time.Duration) time.Duration {
	return min(writeTimeout+max(elapsed, time.Duration(sentBytes-initialBufferBytes)*upload.MaxTimePerByte), unaryTimeout)
}

// fetchInput returns an input from the workers, or the error of the call.
func (s *Server) fetchInput(ctx context.Context, digest record.Digest, inputBytes int) ([]byte, error) {
	if !s.limits.inputFetches.TryAcquire(1) {
		return nil, newRefusal(limitRetryAfter, "the seat is fetching other inputs")
	}
	defer s.limits.inputFetches.Release(1)
	// A seat that is behind the log may not know the worker that has the input.
	wasReady := s.config.Backend.GetStatus().GetReady()
	input, err := s.config.FetchInput(ctx, digest, inputBytes)
	switch {
	case errors.Is(err, keptinput.ErrNotKept) && !wasReady:
		return nil, newRefusal(staleRetryAfter, reasonNotReady)
	case errors.Is(err, keptinput.ErrNotKept):
		return nil, connect.NewError(connect.CodeNotFound, err)
	case err != nil:
		return nil, newRefusal(time.Second, err.Error())
	}
	return input, nil
}
