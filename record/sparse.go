package record

import "github.com/kaldmark-port/tallyport/internal/codec"

// sparseDecoder holds the values into which a pass skims the records that it may not keep.
type sparseDecoder struct {
	selectsDevice func(DeviceID) bool

	assignment Assignment
	relay      Endpoint
	replicas   [OwnerCount]Endpoint
	outcome    Outcome
	references [VoteQuorum]VoteReference
	vote       CountedVote
}

// DecodeSparse fills the zero entry from data, which it retains. It accepts what Code accepts, but leaves nil in Records
// for each CountedVote, and for the assignments and outcomes of the devices that selectsDevice rejects. Those cost no
// allocation. The entry has its full Merkle tree, and cannot be encoded.
func (e *LedgerEntry) DecodeSparse(data []byte, selectsDevice func(DeviceID) bool) error {
	decoder := &sparseDecoder{selectsDevice: selectsDevice}
	return codec.Decode(data, codec.Func(func(c *codec.Codec) {
		e.SignedCheckpoint.Code(c)
		e.encodedRecords = make([][]byte, 0, min(int(e.Checkpoint.RecordCount), len(data)/len(Digest{})))
		codec.List(c, "records", &e.Records, MaxEntryRecords, func(item *Record, c *codec.Codec) {
			input := c.GetInput()
			decoder.decodeRecord(item, c)
			e.encodedRecords = append(e.encodedRecords, input[:len(input)-len(c.GetInput())])
		})
	}))
}

func (d *sparseDecoder) decodeRecord(item *Record, c *codec.Codec) {
	var skimmed Record
	var device *DeviceID
	switch input := c.GetInput(); {
	case len(input) == 0:
	case Tag(input[0]) == TagAssignment:
		d.assignment = Assignment{Relay: &d.relay, Replicas: d.replicas[:0]}
		skimmed, device = &d.assignment, &d.assignment.Request.JobID.Device
	case Tag(input[0]) == TagOutcome:
		d.outcome = Outcome{Votes: d.references[:0]}
		skimmed, device = &d.outcome, &d.outcome.JobID.Device
	case Tag(input[0]) == TagCountedVote:
		d.vote.Output = nil
		skimmed = &d.vote
	}
	isDropped := skimmed != nil && c.Skip(func() bool {
		c.Uint8(new(uint8))
		skimmed.Code(c)
		return device == nil || !d.selectsDevice(*device)
	})
	if !isDropped {
		CodeRecord(item, c)
	}
}

// GetRecord returns the record at index, also if DecodeSparse has left it out.
func (e *LedgerEntry) GetRecord(index int) Record {
	if item := e.Records[index]; item != nil {
		return item
	}
	var item Record
	_ = codec.Decode(e.encodedRecords[index], codec.Func(func(c *codec.Codec) { CodeRecord(&item, c) })) // DecodeSparse has accepted it.
	return item
}

// FindVoteSubject returns the request digest and the worker's owner if the record at index is a CountedVote, and
// otherwise nil. It decodes nothing.
func (e *LedgerEntry) FindVoteSubject(index int) (*Digest, Owner) {
	switch vote, isVote := e.Records[index].(*CountedVote); {
	case isVote:
		return &vote.RequestDigest, vote.Worker.Owner
	case e.encodedRecords != nil && Tag(e.encodedRecords[index][0]) == TagCountedVote:
		body := e.encodedRecords[index][1:]
		return (*Digest)(body), Owner(body[len(Digest{})])
	}
	return nil, 0
}

// hashRecord returns the leaf hash of the record at index.
func (e *LedgerEntry) hashRecord(id ConsortiumID, index int) Digest {
	if e.encodedRecords == nil || Tag(e.encodedRecords[index][0]) == TagVoteBatch {
		return id.HashRecord(e.Records[index])
	}
	return id.hashEncodedLeaf(Tag(e.encodedRecords[index][0]), e.encodedRecords[index][1:])
}
