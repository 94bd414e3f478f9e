package sender

// Effect is one of the types in this file. The caller performs those of one Link in order, also before it has connected.
type Effect interface{ isEffect() }

// Discover asks the seats for the owner's relays. The caller answers with Sender.HandleDiscovery.
type Discover struct{}

// MeasureUplink tests whether the uplink would deliver InputBytes within a job's deadline. The caller answers with Sender.HandleMeasurement.
type MeasureUplink struct{ InputBytes int }

// Connect dials Link.Relay. The caller reports the relay's greeting with Sender.HandlePong, and the end with Sender.HandleClose.
type Connect struct{ Link *Link }

// Disconnect closes Link, about which the Sender then ignores all calls.
type Disconnect struct {
	Link *Link
	// HasFailed is false if the link was idle.
	HasFailed bool
}

// Ping asks the relay for an answer, which the caller reports with Sender.HandlePong.
type Ping struct{ Link *Link }

// SendRequest sends the request of Job under Tag.
type SendRequest struct {
	Link *Link
	Tag  uint32
	Job  *Job
	// IsAcked tells the relay that the request is in the log, and that its input may follow much later.
	IsAcked bool
	// IsAhead tells the relay to wait for a Proceed, since an earlier request may still be at another relay.
	IsAhead bool
}

// Proceed lets the relay take the request with Tag to the log.
type Proceed struct {
	Link *Link
	Tag  uint32
}

// SendInput sends the input of the request with Tag. The caller reports with Sender.HandleWritten when the socket has taken it,
// and the relay's confirmations with Sender.HandleProgress.
type SendInput struct {
	Link *Link
	Tag  uint32
	Job  *Job
	// IsResumed makes the upload wait for the relay's offset.
	IsResumed bool
}

// Cancel withdraws the request with Tag, and stops its upload.
type Cancel struct {
	Link *Link
	Tag  uint32
}

// UseSeats says that the Sender has withdrawn the unacked jobs of Device. The caller takes the oldest to the seats, and submits
// the others again after its ack. While Sender.CheckRelays is false, it takes them all there, unless Sender.RequiresRelay.
type UseSeats struct{ Device *Device }

// Escalate says that the outcome of the acked Job may not come from a relay. The caller collects it at the seats too, and offers
// the input to the replicas.
type Escalate struct{ Job *Job }

func (Discover) isEffect()      {}
func (MeasureUplink) isEffect() {}
func (Connect) isEffect()       {}
func (Disconnect) isEffect()    {}
func (Ping) isEffect()          {}
func (SendRequest) isEffect()   {}
func (Proceed) isEffect()       {}
func (SendInput) isEffect()     {}
func (Cancel) isEffect()        {}
func (UseSeats) isEffect()      {}
func (Escalate) isEffect()      {}
