package seatlink

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// BatchDelay is how long a seat holds the confirmations and ends that no run waits for.
	BatchDelay = 40 * time.Millisecond
	// ConfirmationBytes is the size of an encoded Confirmation.
	ConfirmationBytes = len(record.Digest{}) + 3*(record.VoteQuorum+1) + 1
	// MaxRequestedTasks limits a TaskRequest.
	MaxRequestedTasks = 1024
)

// Confirmation stands for the new Task of a worker that has probably accepted the job from its relay.
type Confirmation struct {
	RequestDigest record.Digest
	Relay         record.WorkerID
	Replicas      [record.VoteQuorum]record.WorkerID
	Class         priority.Class
}

// Code lists the fields.
func (f *Confirmation) Code(c *codec.Codec) {
	f.RequestDigest.Code(c)
	f.Relay.Code(c)
	for index := range f.Replicas {
		f.Replicas[index].Code(c)
	}
	f.Class.Code(c)
}

// TaskRequest asks for the Tasks that Confirmations stood for. The seat sends each at most once, while its job is open.
type TaskRequest struct{ RequestDigests []record.Digest }

func (*TaskRequest) getKind() uint8 { return kindTaskRequest }

// Code lists the fields.
func (r *TaskRequest) Code(c *codec.Codec) {
	codec.List(c, "requested tasks", &r.RequestDigests, MaxRequestedTasks, (*record.Digest).Code)
}
