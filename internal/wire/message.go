package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
)

// The body of a Message or Checkpoint frame, with big-endian integers:
//
//	signature (64) | stream ID (4) | sequence (8) | previous (8) | publish time in Unix microseconds (8) | payload
//
// The publisher signs the four fields and the SHA-256 of the payload, so that a HeadProof can omit the payload.
// A Checkpoint has no payload. Its previous is the stream's head, so a receiver detects a gap before either frame by
// the same comparison. Its sequence is 1 less than the next message's, which exceeds the head only after a restart.
const (
	streamOffset    = identity.SignatureSize
	sequenceOffset  = streamOffset + 4
	previousOffset  = sequenceOffset + 8
	timeOffset      = previousOffset + 8
	messageOverhead = timeOffset + 8
)

const (
	messageDomain    identity.Domain = "message"
	checkpointDomain identity.Domain = "stream-checkpoint"
)

// Message is the content of a Message or Checkpoint frame.
type Message struct {
	Stream   protocol.StreamID
	Sequence protocol.Sequence
	// Previous is the sequence number of the preceding message; 0 when the publisher knows of none.
	Previous protocol.Sequence
	// PublishedAtMicros is the publisher's clock in Unix microseconds.
	PublishedAtMicros int64
	Payload           []byte
}

// GetPublishTime converts PublishedAtMicros.
func (m Message) GetPublishTime() time.Time { return time.UnixMicro(m.PublishedAtMicros) }

// HasGapAfter reports whether a receiver at head lacks a message that precedes m.
func (m Message) HasGapAfter(head protocol.Sequence) bool { return m.Previous > head }

// SignMessage returns the Message frame for message. The caller keeps the payload within MaxPayloadSize.
func SignMessage(key identity.PrivateKey, network protocol.NetworkID, message Message) Frame {
	return signFrame(TypeMessage, key, network, message)
}

// SignCheckpoint returns a Checkpoint frame. It states that at publishTime, head is the last message that the publisher
// knows of, and that the next message will have sequence number next.
func SignCheckpoint(key identity.PrivateKey, network protocol.NetworkID, stream protocol.StreamID,
	head, next protocol.Sequence, publishTime time.Time,
) Frame {
	checkpoint := Message{Stream: stream, Sequence: next - 1, Previous: head, PublishedAtMicros: publishTime.UnixMicro()}
	return signFrame(TypeCheckpoint, key, network, checkpoint)
}

func signFrame(frameType FrameType, key identity.PrivateKey, network protocol.NetworkID, message Message) Frame {
	frame := newFrame(frameType, messageOverhead+len(message.Payload))
	body := frame.Body()
	binary.BigEndian.PutUint32(body[streamOffset:], uint32(message.Stream))
	binary.BigEndian.PutUint64(body[sequenceOffset:], uint64(message.Sequence))
	binary.BigEndian.PutUint64(body[previousOffset:], uint64(message.Previous))
	binary.BigEndian.PutUint64(body[timeOffset:], uint64(message.PublishedAtMicros))
	copy(body[messageOverhead:], message.Payload)
	signed := frame.getSignedBytes()
	copy(body, key.Sign(frame.getDomain(), network, signed[:]))
	return frame
}

func (f Frame) getSignedBytes() (signed [messageOverhead - streamOffset + sha256.Size]byte) {
	digest := sha256.Sum256(f.Body()[messageOverhead:])
	copy(signed[copy(signed[:], f.Body()[streamOffset:messageOverhead]):], digest[:])
	return signed
}

func decodeFields(body []byte) Message {
	return Message{
		Stream:            protocol.StreamID(binary.BigEndian.Uint32(body[streamOffset:])),
		Sequence:          protocol.Sequence(binary.BigEndian.Uint64(body[sequenceOffset:])),
		Previous:          protocol.Sequence(binary.BigEndian.Uint64(body[previousOffset:])),
		PublishedAtMicros: int64(binary.BigEndian.Uint64(body[timeOffset:])),
		Payload:           body[messageOverhead:],
	}
}

func (f Frame) getDomain() identity.Domain {
	if f.Type() == TypeCheckpoint {
		return checkpointDomain
	}
	return messageDomain
}

// DecodeMessage decodes a Message or Checkpoint frame without verifying it. The payload aliases the frame.
func (f Frame) DecodeMessage() (Message, error) {
	body := f.Body()
	if (f.Type() != TypeMessage && f.Type() != TypeCheckpoint) || len(body) < messageOverhead {
		return Message{}, fmt.Errorf("%w: type %d with %d bytes is not a message or checkpoint", ErrMalformedFrame, f.Type(), len(body))
	}
	message := decodeFields(body)
	isValid := message.Previous < message.Sequence
	if f.Type() == TypeCheckpoint {
		isValid = message.Previous <= message.Sequence && len(message.Payload) == 0
	}
	if !isValid {
		return Message{}, fmt.Errorf("%w: type %d has sequence %d, previous %d and %d payload bytes",
			ErrMalformedFrame, f.Type(), message.Sequence, message.Previous, len(message.Payload))
	}
	return message, nil
}

// VerifySignature reports whether publisher signed this Message or Checkpoint frame.
func (f Frame) VerifySignature(publisher identity.PublicKey, network protocol.NetworkID) bool {
	body := f.Body()
	if len(body) < messageOverhead {
		return false
	}
	signed := f.getSignedBytes()
	return publisher.Verify(f.getDomain(), network, signed[:], body[:streamOffset])
}

// GetHeartbeatInterval returns how long a stream stays silent before its publisher sends a Checkpoint.
func GetHeartbeatInterval(epochLength time.Duration) time.Duration {
	return max(epochLength/20, 2*time.Second)
}

// GetRetentionTime returns how long publishers and relays keep a message for repairs, within their byte limits.
// It covers a partition of one epoch and the TCP retransmission backoff that follows it.
func GetRetentionTime(epochLength time.Duration) time.Duration {
	return max(2*epochLength, 5*time.Minute)
}
