// Package wire encodes the frames of the data path. It imports no network, disk or clock.
//
// A frame is a 1-byte type, a 3-byte big-endian body length, and the body. The ALPN protocol name (or WebSocket
// subprotocol) carries the format version. proto/streamjury/v1/stream.proto describes the exchanges.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ProtocolName is the ALPN protocol name and WebSocket subprotocol of version 3 of the data path.
const ProtocolName = "streamjury.3"

// ClientKeyProtocolName is offered in ALPN, beside ProtocolName, by a client that has a certificate to present.
const ClientKeyProtocolName = "streamjury.key"

// ListOfferedProtocols returns a client's ALPN list.
func ListOfferedProtocols(hasCertificate bool) []string {
	if hasCertificate {
		return []string{ProtocolName, ClientKeyProtocolName}
	}
	return []string{ProtocolName}
}

const (
	// HeaderSize is the length of a frame's type and body length.
	HeaderSize = 4
	// MaxPayloadSize is the largest payload of a Message.
	MaxPayloadSize = 16 << 10
	// MaxBatchSize is the largest Batch frame, frame header included.
	MaxBatchSize = 32 << 10
	// MaxBodySize is the largest body of any frame: a control frame that wraps the largest Batch.
	MaxBodySize = MaxBatchSize + 64
	// MaxStreamsPerAttach keeps Attach within MaxBodySize.
	MaxStreamsPerAttach = 1000
	// MaxPendingRepairs bounds the unanswered Repair frames of one connection.
	MaxPendingRepairs = 64
)

// FrameType selects the encoding of a frame's body.
type FrameType uint8

// The publisher signs TypeBatch, TypeHeartbeat and TypeRunEnd; Header describes them. Every other type has the
// protobuf message of the same name as its body.
const (
	TypeBatch FrameType = iota + 1
	TypeHeartbeat
	TypeChallenge
	TypeSubscribe
	TypeSubscribeAck
	TypeStatus
	TypePing
	TypePong
	// TypeClose has the same number in every version, so that an old client can read why it is refused.
	TypeClose
	TypeAttach
	TypeAck
	TypeFetch
	TypeProbe
	TypeReceipt
	TypeRunEnd
	TypeSetMode
	TypeRenew
	TypeRepair
	TypeRepairData
	TypeRepairEnd
	TypeGap
	// TypeRoute has the publisher's signature before its message.
	TypeRoute

	typeLimit
)

// IsSigned reports whether frames of this type have a Header that the publisher signs.
func (t FrameType) IsSigned() bool { return t == TypeBatch || t == TypeHeartbeat || t == TypeRunEnd }

// ErrMalformedFrame reports bytes that are not a valid frame.
var ErrMalformedFrame = errors.New("malformed frame")

// Frame is one whole encoded frame, header included.
type Frame []byte

// Type returns the frame's type.
func (f Frame) Type() FrameType { return FrameType(f[0]) }

// Body returns the bytes after the header.
func (f Frame) Body() []byte { return f[HeaderSize:] }

// SplitFrame returns the first frame of buffer, without copying, or nil when buffer holds only part of one.
// It rejects a bad header before the body arrives.
func SplitFrame(buffer []byte) (Frame, error) {
	if len(buffer) < HeaderSize {
		return nil, nil
	}
	frameType, bodySize := FrameType(buffer[0]), getBodySize(buffer)
	if frameType == 0 || frameType >= typeLimit {
		return nil, fmt.Errorf("%w: unknown type %d", ErrMalformedFrame, frameType)
	}
	if bodySize > MaxBodySize {
		return nil, fmt.Errorf("%w: body has %d bytes, limit is %d", ErrMalformedFrame, bodySize, MaxBodySize)
	}
	frameSize := HeaderSize + bodySize
	if len(buffer) < frameSize {
		return nil, nil
	}
	return Frame(buffer[:frameSize:frameSize]), nil
}

func getBodySize(header []byte) int { return int(binary.BigEndian.Uint32(header) & 0xffffff) }

func newFrame(frameType FrameType, bodySize int) Frame {
	frame := make(Frame, HeaderSize+bodySize)
	encodeFrameHeader(frame, frameType)
	return frame
}

func encodeFrameHeader(frame Frame, frameType FrameType) {
	binary.BigEndian.PutUint32(frame, uint32(frameType)<<24|uint32(len(frame)-HeaderSize))
}

// Control is a protobuf frame body.
type Control interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// EncodeControl returns the frame for a protobuf body.
func EncodeControl(frameType FrameType, body Control) Frame {
	frame := newFrame(frameType, body.SizeVT())
	_, _ = body.MarshalToSizedBufferVT(frame.Body()) // Marshaling into a buffer of SizeVT bytes cannot fail.
	return frame
}

// DecodeControl decodes the frame's protobuf body into body, which keeps no reference to the frame.
func (f Frame) DecodeControl(body Control) error {
	if err := body.UnmarshalVT(f.Body()); err != nil {
		return fmt.Errorf("%w: type %d: %w", ErrMalformedFrame, f.Type(), err)
	}
	return nil
}
