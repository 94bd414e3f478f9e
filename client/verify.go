package client

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync"
	"unicode"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// chunkSize is the number of items that one goroutine signs or verifies, about 0.5 ms of work.
const chunkSize = 32

// runInChunks calls process for each index below count. It spreads a large batch, such as that of a
// failover, over several cores.
func runInChunks(count int, process func(index int)) {
	processChunk := func(start int) {
		for index := start; index < min(start+chunkSize, count); index++ {
			process(index)
		}
	}
	var group sync.WaitGroup
	for start := chunkSize; start < count; start += chunkSize {
		group.Go(func() { processChunk(start) })
	}
	processChunk(0)
	group.Wait()
}

// subject is the request that an answer's tag stood for when the answer arrived.
type subject struct {
	request *record.Request
	digest  record.Digest
}

// verifyAnswers is verifyAnswer for each answer whose subject has a request.
func (c *Client) verifyAnswers(answers []deviceprotocol.Answer, subjects []subject) error {
	errs := make([]error, len(answers))
	runInChunks(len(answers), func(index int) {
		if subjects[index].request != nil {
			errs[index] = c.verifyAnswer(&answers[index], subjects[index])
		}
	})
	return cmp.Or(errs...)
}

// verifyAnswer restores answer from its subject, and checks that it proves what its kind claims.
// A hint passes.
func (c *Client) verifyAnswer(answer *deviceprotocol.Answer, about subject) error {
	answer.Restore(about.request, about.digest)
	var err error
	switch answer.Kind {
	case deviceprotocol.AnswerAck, deviceprotocol.AnswerFullAck, deviceprotocol.AnswerConflict, deviceprotocol.AnswerWrongPrevious:
		if err = c.checkAckSubject(answer.Kind, &answer.Ack.Record.Request, about.request); err == nil {
			err = c.verifier.VerifyRecord(answer.Ack.Record, &answer.Ack.Inclusion)
		}
	case deviceprotocol.AnswerExtension:
		err = c.verifier.VerifyRecord(answer.Extension.Record, &answer.Extension.Inclusion)
	case deviceprotocol.AnswerOutcome:
		err = c.verifier.VerifyCertificate(answer.Certificate)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	return nil
}

// checkAckSubject keeps a replayed ack of some other request from standing for an answer about own.
func (c *Client) checkAckSubject(kind deviceprotocol.AnswerKind, logged, own *record.Request) error {
	switch kind {
	case deviceprotocol.AnswerConflict:
		if logged.JobID != own.JobID || *logged == *own {
			return errors.New("the ack shows no conflict")
		}
	case deviceprotocol.AnswerWrongPrevious:
		if logged.JobID.Device != own.JobID.Device || logged.JobID.Sequence+1 != own.JobID.Sequence || c.manifest.ID().Hash(logged) == own.PreviousDigest {
			return errors.New("the ack shows no wrong previous digest")
		}
	default:
		if *logged != *own {
			return errors.New("the ack is for another request")
		}
	}
	return nil
}

// verifyJobProof decodes and verifies the proof of a unary response. Its request must pass isExpected.
func (c *Client) verifyJobProof(proof []byte, isExpected func(*record.Request) bool) (_ *JobState, err error) {
	defer func() {
		if err != nil && !isUnknownEpoch(err) {
			c.invalidProofCount.Add(1)
		}
	}()
	var answers deviceprotocol.AnswerBatch
	if err := codec.Decode(proof, &answers); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	if len(answers) == 0 || answers[0].Kind != deviceprotocol.AnswerFullAck || !isExpected(&answers[0].Ack.Record.Request) {
		return nil, fmt.Errorf("%w: the answer has no ack of the requested job", ErrInvalidProof)
	}
	state := &JobState{Ack: answers[0].Ack}
	about := subject{&state.Ack.Record.Request, c.manifest.ID().Hash(&state.Ack.Record.Request)}
	for index := range answers {
		answer := &answers[index]
		if err := c.verifyAnswer(answer, about); err != nil {
			return nil, err
		}
		switch answer.Kind {
		case deviceprotocol.AnswerExtension:
			state.Extensions = append(state.Extensions, *answer.Extension)
		case deviceprotocol.AnswerOutcome:
			state.Result = newResult(answer.Certificate)
		}
	}
	return state, nil
}

// maxSeatTextBytes limits the text that a seat can put into an error or a status.
const maxSeatTextBytes = 400

// sanitizeText makes a seat's text safe for a terminal or a log line.
func sanitizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if !unicode.IsPrint(character) {
			return '?'
		}
		return character
	}, text[:min(len(text), maxSeatTextBytes)])
}
