package certificate

import (
	"bytes"
	"encoding/base64"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// UnknownEpochError reports a signature of an epoch whose proof the verifier lacks.
type UnknownEpochError struct{ Epoch uint32 }

// Error implements error.
func (e UnknownEpochError) Error() string {
	return fmt.Sprintf("epoch is %d, but no proof of that epoch is known", e.Epoch)
}

func (v *Verifier) findEpoch(epoch uint32) (*manifest.Manifest, error) {
	if m := v.manifest.FindEpoch(epoch); m != nil {
		return m, nil
	}
	return nil, UnknownEpochError{epoch}
}

// findCheckpointEpoch also requires the checkpoint's height to lie within its epoch, as far as that is known.
func (v *Verifier) findCheckpointEpoch(checkpoint *record.Checkpoint) (*manifest.Manifest, error) {
	m, err := v.findEpoch(checkpoint.Epoch)
	if err != nil {
		return nil, err
	}
	if next := m.FindEpoch(m.Epoch + 1); m.Epoch > 0 && checkpoint.Height <= m.GetBaseHeight() || next != nil && checkpoint.Height > next.GetBaseHeight() {
		return nil, fmt.Errorf("height %d is outside epoch %d", checkpoint.Height, m.Epoch)
	}
	return m, nil
}

// AddEpochProof verifies the proof of epoch, and makes that epoch known to the verifier's manifest.
// The previous epoch must be known. It does not retain encoded.
func (v *Verifier) AddEpochProof(epoch uint32, encoded EncodedEpochProof) error {
	proof := new(record.EpochProof)
	if err := codec.Decode(bytes.Clone(encoded), proof); err != nil {
		return fmt.Errorf("proof of epoch %d: %w", epoch, err)
	} else if actual := proof.Record.Amendment.Epoch; actual != epoch {
		return fmt.Errorf("proof is of epoch %d, expected epoch %d", actual, epoch)
	}
	if err := v.manifest.AppendEpoch(proof, v.VerifyRecord); err != nil {
		return fmt.Errorf("proof of epoch %d: %w", epoch, err)
	}
	return nil
}

// AddEpochProofs is AddEpochProof for the proofs of the epochs from 1, in order. It returns the manifest of the last.
func (v *Verifier) AddEpochProofs(proofs []EncodedEpochProof) (*manifest.Manifest, error) {
	for index, encoded := range proofs {
		if err := v.AddEpochProof(uint32(index+1), encoded); err != nil {
			return nil, err
		}
	}
	return v.findEpoch(uint32(len(proofs)))
}

// EncodedEpochProof is the encoding of a record.EpochProof. Its text form is padded standard base64.
type EncodedEpochProof []byte

// MarshalText implements encoding.TextMarshaler.
func (p EncodedEpochProof) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, p), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *EncodedEpochProof) UnmarshalText(text []byte) (err error) {
	*p, err = base64.StdEncoding.AppendDecode(nil, text)
	return err
}

// EncodeEpochProofs returns the proofs that lead from the founding manifest to m.
func EncodeEpochProofs(m *manifest.Manifest) []EncodedEpochProof { return encodeProofs(m.ListProofs()) }

func encodeProofs(proofs []*record.EpochProof) (encoded []EncodedEpochProof) {
	for _, proof := range proofs {
		encoded = append(encoded, codec.Append(nil, proof))
	}
	return encoded
}

// verifySeatVotes checks the votes of a certified outcome of version 1, whose epoch is m's. It rejects a vote under a key that was
// retired by then. Otherwise two forged votes of one epoch and a newcomer's vote would certify a forgery.
func (v *Verifier) verifySeatVotes(m *manifest.Manifest, votes []record.SignedVote) error {
	for index := range votes {
		if err := v.VerifyVote(&votes[index]); err != nil {
			return err
		}
		header := &votes[index].Batch.Header
		if header.Epoch > m.Epoch || m.FindEpoch(header.Epoch).Owners[header.Owner].SeatSigningKey != m.Owners[header.Owner].SeatSigningKey {
			return fmt.Errorf("vote %d of epoch %d does not count in the outcome's epoch %d", index, header.Epoch, m.Epoch)
		}
	}
	return nil
}
