package deviceapi

import (
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// messageCodec implements connect.Codec. Unlike Connect's own codecs it encodes into a new buffer, so that a
// small response that waits for its client does not hold a large pooled one.
type messageCodec struct {
	name      string
	marshal   func(proto.Message) ([]byte, error)
	unmarshal func([]byte, proto.Message) error
}

func (c messageCodec) Name() string { return c.name }

func (c messageCodec) Marshal(message any) ([]byte, error) { return c.marshal(message.(proto.Message)) }

func (c messageCodec) Unmarshal(data []byte, message any) error {
	return c.unmarshal(data, message.(proto.Message))
}

func newCodecOption() connect.Option {
	unmarshalJSON := protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal
	return connect.WithOptions(
		connect.WithCodec(messageCodec{"proto", proto.Marshal, unmarshalWithoutGroups}),
		connect.WithCodec(messageCodec{"json", protojson.Marshal, unmarshalJSON}),
		connect.WithCodec(messageCodec{"json; charset=utf-8", protojson.Marshal, unmarshalJSON}))
}

// unmarshalWithoutGroups decodes a request, none of which has a nested message. Protobuf skips unknown
// groups recursively, and the stream's goroutine would keep that stack.
func unmarshalWithoutGroups(data []byte, message proto.Message) error {
	for rest := data; len(rest) > 0; {
		if _, wireType, _ := protowire.ConsumeTag(rest); wireType == protowire.StartGroupType {
			return errors.New("message has a group, which proto3 does not allow")
		}
		_, _, fieldBytes := protowire.ConsumeField(rest)
		if fieldBytes < 0 {
			return protowire.ParseError(fieldBytes)
		}
		rest = rest[fieldBytes:]
	}
	return proto.Unmarshal(data, message)
}
