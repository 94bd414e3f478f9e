package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
)

// This file bounds the memory that a lying seat's response takes. Two bytes of protobuf, or three of an
// error's JSON, can decode to a message of over 100 bytes.

const (
	maxHeaderBytes = 16 << 10
	maxErrorBytes  = 16 << 10
	// The small limits cover one job with deviceprotocol.MaxBatchAnswers records, and a chunk of an input.
	maxSmallResponseBytes = 1 << 20
	maxSmallElementCount  = 1 << 12
	// maxListElementCount covers the workers of an owner, and deviceprotocol.MaxFindLimit jobs with their replicas.
	maxListElementCount = math.MaxUint16 + maxSmallElementCount
)

// roundTripClient follows no redirect, so a seat cannot point the client at another address.
type roundTripClient struct{ http.RoundTripper }

func (c roundTripClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.RoundTrip(request)
	if err == nil && response.StatusCode != http.StatusOK {
		response.Body = http.MaxBytesReader(nil, response.Body, maxErrorBytes)
	}
	return response, err
}

// serviceClient applies the limits of a list only to the methods that return one.
type serviceClient struct {
	devicev1connect.DeviceServiceClient
	lists devicev1connect.DeviceServiceClient
}

// newServiceClient uses address only as the requests' host. connection dials the seat's current one.
func newServiceClient(address string, connection http.RoundTripper) serviceClient {
	newClient := func(maxBytes, maxElementCount int) devicev1connect.DeviceServiceClient {
		return devicev1connect.NewDeviceServiceClient(roundTripClient{connection}, "https://"+address,
			connect.WithReadMaxBytes(maxBytes), connect.WithCodec(boundedCodec{maxElementCount}), connect.WithAcceptCompression("gzip", nil, nil))
	}
	return serviceClient{newClient(maxSmallResponseBytes, maxSmallElementCount), newClient(deviceprotocol.MaxResponseBytes, maxListElementCount)}
}

func (c serviceClient) FindJobs(ctx context.Context, request *devicev1.FindJobsRequest) (*devicev1.FindJobsResponse, error) {
	return c.lists.FindJobs(ctx, request)
}

func (c serviceClient) GetStatus(ctx context.Context, request *devicev1.GetStatusRequest) (*devicev1.GetStatusResponse, error) {
	return c.lists.GetStatus(ctx, request)
}

// boundedCodec is a connect.Codec for protobuf that counts the list elements before it decodes them.
type boundedCodec struct{ maxElementCount int }

var errNotProtobuf = errors.New("the message is not a protobuf message")

func (boundedCodec) Name() string { return "proto" }

func (boundedCodec) Marshal(value any) ([]byte, error) {
	if message, isMessage := value.(proto.Message); isMessage {
		return proto.Marshal(message)
	}
	return nil, errNotProtobuf
}

func (c boundedCodec) Unmarshal(content []byte, value any) error {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return errNotProtobuf
	}
	if count := countElements(content, message.ProtoReflect().Descriptor().Fields(), c.maxElementCount); count > c.maxElementCount {
		return fmt.Errorf("the response has more than %d list elements", c.maxElementCount)
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(content, message)
}

// countElements counts the elements of repeated fields at any depth. It stops above limit, and at invalid content.
func countElements(content []byte, fields protoreflect.FieldDescriptors, limit int) (count int) {
	for len(content) > 0 && count <= limit {
		number, wireType, fieldBytes := protowire.ConsumeField(content)
		if fieldBytes < 0 {
			break
		}
		field := fields.ByNumber(number)
		if field != nil && field.IsList() {
			count++
		}
		if field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagBytes := protowire.ConsumeTag(content)
			nested, _ := protowire.ConsumeBytes(content[tagBytes:])
			count += countElements(nested, field.Message().Fields(), limit-count)
		}
		content = content[fieldBytes:]
	}
	return count
}
