package upload

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// This file is the device's end of a Channel. It has no goroutine, timer or lock: the caller has one goroutine that receives, and at
// most one that writes.

const (
	// firstRecordBytes, about one packet, lets a relay see at once that an input has begun, however slow the uplink.
	firstRecordBytes = 1024
	// chunkDuration is about how long a chunk of a stream may keep a later frame waiting.
	chunkDuration = 5 * time.Millisecond
)

// DeviceChannel carries a device's messages and inputs to its relay.
type DeviceChannel struct {
	conn *transport.Conn

	// The rest belongs to the writing goroutine.
	frames []transport.Frame
	// inlineIDs are those of the inline inputs among frames.
	inlineIDs  []uint32
	streams    []*channelStream
	selectedID transferID
	chunkBytes int
}

type channelStream struct {
	id transferID
	// unsent is the rest of the input.
	unsent       []byte
	startedAt    time.Time
	awaitsOffset bool
}

// ChannelEvent is one frame from the relay.
type ChannelEvent struct {
	// At most one of Message and Notice is not nil. Otherwise the frame is a status.
	Message, Notice []byte
	// ID names the input, of which the relay has ReceivedBytes. It is 0 if the status only shows that the relay is receiving.
	ID            uint32
	ReceivedBytes int
	// IsFinal ends the transfer with Err, which is nil if the relay holds the verified input.
	IsFinal bool
	Err     error
}

// DialChannel connects to relay.
func DialChannel(ctx context.Context, network transport.Network, relay *record.Endpoint) (*DeviceChannel, error) {
	conn, err := transport.Dial(ctx, network, relay.Address, channelProtocol, nil, relay.TLSKey)
	if err != nil {
		return nil, err
	}
	conn.LimitUnsentBytes(clientUnsentBytes)
	conn.DisableTCPKeepalive()
	return &DeviceChannel{conn: conn, chunkBytes: slowChunkBytes}, nil
}

// Close ends every call, and discards what the socket has not sent. Any goroutine may call it.
func (c *DeviceChannel) Close() {
	c.conn.DiscardUnsentOnClose()
	_ = c.conn.Close()
}

// GetReadCount is that of the transport.Conn. Any goroutine may call it.
func (c *DeviceChannel) GetReadCount() uint64 { return c.conn.GetReadCount() }

// Receive returns the relay's next frame.
func (c *DeviceChannel) Receive() (ChannelEvent, error) {
	kind, body, err := c.conn.Receive(MaxMessageBytes)
	switch {
	case err != nil:
		return ChannelEvent{}, err
	case kind == kindMessage && len(body) > 0:
		return ChannelEvent{Message: body}, nil
	case kind == kindNotice && len(body) > 0:
		return ChannelEvent{Notice: body}, nil
	case kind != kindStatus:
		return ChannelEvent{}, fmt.Errorf("expected a message, a notice or a status, got %d bytes of kind %d", len(body), kind)
	}
	var status statusMessage
	if err := codec.Decode(body, &status); err != nil {
		return ChannelEvent{}, err
	}
	return ChannelEvent{ID: uint32(status.id), ReceivedBytes: int(status.receivedBytes), IsFinal: status.code != statusReceiving, Err: statusErrors[status.code]}, nil
}

func (c *DeviceChannel) addFrame(kind uint8, prefix codec.Value, data []byte) {
	c.frames = append(c.frames, transport.Frame{Kind: kind, Prefix: codec.Append(make([]byte, 0, 128), prefix), Data: data})
}

// AddMessage queues message for Write.
func (c *DeviceChannel) AddMessage(message []byte) {
	c.frames = append(c.frames, transport.Frame{Kind: kindMessage, Data: message})
}

// AddInput queues input under id, which must not be 0. With isResumed, a stream waits for SetOffset.
func (c *DeviceChannel) AddInput(id uint32, requestDigest record.Digest, input []byte, isResumed bool) {
	header := inputHeader{id: transferID(id), requestDigest: requestDigest}
	if len(input) <= MaxInlineBytes {
		c.addFrame(kindInline, &header, input)
		c.inlineIDs = append(c.inlineIDs, id)
		return
	}
	message := streamMessage{offerMessage: offerMessage{inputHeader: header, inputBytes: uint32(len(input))}, mode: StartAtOnce}
	if isResumed {
		message.mode = StartAtOffset
	}
	c.addFrame(kindStream, &message, nil)
	c.streams = append(c.streams, &channelStream{id: header.id, unsent: input, startedAt: time.Now(), awaitsOffset: isResumed})
}

func (c *DeviceChannel) findStream(id uint32) int {
	return slices.IndexFunc(c.streams, func(stream *channelStream) bool { return stream.id == transferID(id) })
}

// SetOffset starts the resumed stream with id after the bytes that the relay has.
func (c *DeviceChannel) SetOffset(id uint32, offset int) {
	if index := c.findStream(id); index >= 0 && c.streams[index].awaitsOffset {
		stream := c.streams[index]
		stream.unsent, stream.awaitsOffset = stream.unsent[min(offset, len(stream.unsent)-1):], false
	}
}

// CancelInput drops the rest of the stream with id, if there is one.
func (c *DeviceChannel) CancelInput(id uint32) {
	if index := c.findStream(id); index >= 0 {
		c.addFrame(kindCancel, &c.streams[index].id, nil)
		c.streams = slices.Delete(c.streams, index, index+1)
	}
}

// HasFrames reports whether Write has anything to write.
func (c *DeviceChannel) HasFrames() bool {
	return len(c.frames) > 0 || slices.ContainsFunc(c.streams, func(stream *channelStream) bool { return !stream.awaitsOffset })
}

// Write writes the queued frames and one chunk of a stream. It returns the IDs of the inputs that the socket has then taken in full.
func (c *DeviceChannel) Write() (writtenIDs []uint32, err error) {
	writtenIDs, firstBytes := c.inlineIDs, min(len(c.frames), 1)*firstRecordBytes
	stream, chunkBytes, startedAt := c.selectStream(), 0, time.Now()
	if stream != nil {
		if stream.id != c.selectedID {
			c.selectedID = stream.id
			c.addFrame(kindSelect, &stream.id, nil)
		}
		chunkBytes = min(len(stream.unsent), c.chunkBytes)
		c.frames = append(c.frames, transport.Frame{Kind: kindData, Data: stream.unsent[:chunkBytes]})
		if stream.unsent = stream.unsent[chunkBytes:]; len(stream.unsent) == 0 {
			writtenIDs, c.streams = append(writtenIDs, uint32(stream.id)), slices.DeleteFunc(c.streams, func(other *channelStream) bool { return other == stream })
		}
	}
	err = c.conn.WriteFrames(c.frames, firstBytes)
	if c.frames, c.inlineIDs = nil, nil; time.Since(startedAt) > chunkDuration {
		c.chunkBytes = max(c.chunkBytes/2, slowChunkBytes)
	} else if chunkBytes == c.chunkBytes {
		c.chunkBytes = min(2*c.chunkBytes, maxFrameBytes)
	}
	return writtenIDs, err
}

// selectStream ranks the streams as a session does. It returns nil if none can send.
func (c *DeviceChannel) selectStream() (first *channelStream) {
	for _, stream := range c.streams {
		if !stream.awaitsOffset && (first == nil || stream.startedAt.Sub(first.startedAt) < time.Duration(len(first.unsent)-len(stream.unsent))*overtakingTimePerByte) {
			first = stream
		}
	}
	return first
}
