package gateway

import (
	"bytes"
	"encoding/json"
	"time"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// The values of cloudEvent.Type.
const (
	eventCertified = "tallyport.job.certified"
	eventFailed    = "tallyport.job.failed"
	eventGap       = "tallyport.feed.gap"
)

// cloudEvent is the JSON format of CloudEvents 1.0. Source and ID identify it, whichever gateway sends it.
type cloudEvent struct {
	SpecVersion     string    `json:"specversion"`
	ID              string    `json:"id"`
	Source          string    `json:"source"`
	Type            string    `json:"type"`
	Subject         string    `json:"subject,omitempty"`
	Time            time.Time `json:"time,omitzero"`
	Cursor          string    `json:"cursor"`
	DataContentType string    `json:"datacontenttype"`
	Data            any       `json:"data"`
}

func newEvent(m *manifest.Manifest, eventType, id, cursor string, data any) cloudEvent {
	return cloudEvent{SpecVersion: "1.0", ID: id, Source: "urn:tallyport:" + m.ID().String(), Type: eventType, Cursor: cursor, DataContentType: "application/json", Data: data}
}

func newResultEvent(m *manifest.Manifest, result client.WatchedResult) (cloudEvent, error) {
	proof := result.Certificate
	file, err := certificate.MarshalCompact(m, proof)
	if err != nil {
		return cloudEvent{}, err
	}
	event := newEvent(m, eventCertified, m.FindEpoch(proof.GetEpoch()).FormatJobID(result.JobID), result.Cursor, json.RawMessage(file))
	if result.Status != record.StatusCertified {
		event.Type = eventFailed
	}
	// The reference is no subject, since an attribute must not hold control characters.
	event.Subject, event.Time = proof.Request.Kernel, time.UnixMilli(int64(proof.Outcome.Checkpoint.Checkpoint.WallTimeMs)).UTC()
	return event, nil
}

// newGapEvent reports that the results between two cursors are only in archives.
func newGapEvent(m *manifest.Manifest, cursor, resumeCursor string) cloudEvent {
	return newEvent(m, eventGap, cursor+".."+resumeCursor, resumeCursor, map[string]string{"after_cursor": cursor, "resume_cursor": resumeCursor})
}

// encodeEvents returns a request's body in the batched content mode, or that of the only event in the structured one.
func encodeEvents(events []cloudEvent, isBatched bool) (body []byte, contentType string, err error) {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	if encoder.SetEscapeHTML(false); isBatched {
		contentType, err = "application/cloudevents-batch+json; charset=utf-8", encoder.Encode(events)
	} else {
		contentType, err = "application/cloudevents+json; charset=utf-8", encoder.Encode(events[0])
	}
	return buffer.Bytes(), contentType, err
}
