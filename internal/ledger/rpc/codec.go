// Package rpc holds what the ledger API's client and server must agree on: the codec, the limits and the timers.
package rpc

import (
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// WithCodec selects the generated protobuf marshalers and disables compression, whose state would take about
// 1 MB for each concurrent response.
func WithCodec() connect.Option {
	return connect.WithOptions(connect.WithCodec(codec{}), connect.WithCompressMinBytes(1<<30))
}

// WithRequestLimit refuses a request above maxBytes, and any compressed request: Connect inflates an oversized one
// to its end, up to a thousand times its size, only to name that size in the error.
func WithRequestLimit(maxBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithReadMaxBytes(maxBytes), connect.WithCompression("gzip", nil, nil))
}

// WithResponseLimit is WithRequestLimit for a client, which then asks for no compressed response.
func WithResponseLimit(maxBytes int) connect.ClientOption {
	return connect.WithClientOptions(connect.WithReadMaxBytes(maxBytes), connect.WithAcceptCompression("gzip", nil, nil))
}

type generatedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

type codec struct{}

func (codec) Name() string { return "proto" }

func (c codec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (codec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	switch message := message.(type) {
	case generatedMessage:
		start, size := len(buffer), message.SizeVT()
		buffer = slices.Grow(buffer, size)[:start+size]
		_, err := message.MarshalToSizedBufferVT(buffer[start:])
		return buffer, err
	case proto.Message:
		return proto.MarshalOptions{}.MarshalAppend(buffer, message)
	}
	return nil, fmt.Errorf("cannot marshal %T: not a protobuf message", message)
}

func (codec) Unmarshal(encoded []byte, message any) error {
	switch message := message.(type) {
	case generatedMessage:
		return message.UnmarshalVT(encoded)
	case proto.Message:
		return proto.Unmarshal(encoded, message)
	}
	return fmt.Errorf("cannot unmarshal %T: not a protobuf message", message)
}
