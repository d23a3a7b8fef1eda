package workload

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/streamjury/streamjury/internal/sim/scenario"
)

// A payload is 4 bytes each of checksum, second, ordinal, publish delay in microseconds, incarnation and number; then filler.
// The checksum covers the rest and the stream's index, independently of the publisher's signature.
const (
	// MinPayloadBytes is the size of the header; smaller planned sizes are rounded up to it.
	MinPayloadBytes = 24
	checksumBytes   = 4
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// MessageID is a message's position in its stream's schedule.
type MessageID struct {
	Second  int
	Ordinal int
	// Incarnation is chosen at random by each start of the publisher process.
	Incarnation uint32
	// Number counts the messages that the incarnation has published on the stream, which under overload is not all of the schedule.
	Number uint32
}

// IsAfter reports whether id follows other in the schedule.
func (id MessageID) IsAfter(other MessageID) bool {
	return id.Second > other.Second || id.Second == other.Second && id.Ordinal > other.Ordinal
}

// NewPayload returns the payload of message id, published at publishedAt after traffic start.
func (s *Stream) NewPayload(id MessageID, publishedAt time.Duration) []byte {
	seed := s.seed.Derive(seedSize).Derive(id.Second).Derive(id.Ordinal)
	size := seed.GetLognormal(float64(s.Tier.SizeMedianBytes), float64(s.Tier.SizeP99Bytes))
	payload := make([]byte, int(min(max(size, MinPayloadBytes), scenario.MaxPayloadBytes)))
	binary.LittleEndian.PutUint32(payload[4:], uint32(int32(id.Second)))
	binary.LittleEndian.PutUint32(payload[8:], uint32(id.Ordinal))
	binary.LittleEndian.PutUint32(payload[12:], uint32((publishedAt - time.Duration(id.Second)*time.Second).Microseconds()))
	binary.LittleEndian.PutUint32(payload[16:], id.Incarnation)
	binary.LittleEndian.PutUint32(payload[20:], id.Number)
	for offset := MinPayloadBytes; offset < len(payload); offset++ {
		payload[offset] = byte(seed >> (offset % 57))
	}
	binary.LittleEndian.PutUint32(payload, s.computeChecksum(payload))
	return payload
}

// ParsePayload returns the arguments of NewPayload, or an error when the stream's publisher did not create payload.
func (s *Stream) ParsePayload(payload []byte) (id MessageID, publishedAt time.Duration, err error) {
	if len(payload) < MinPayloadBytes {
		return id, 0, fmt.Errorf("payload of stream %s has %d bytes, expected at least %d", s.GetName(), len(payload), MinPayloadBytes)
	}
	if actual, expected := binary.LittleEndian.Uint32(payload), s.computeChecksum(payload); actual != expected {
		return id, 0, fmt.Errorf("payload of stream %s has checksum %08x, expected %08x", s.GetName(), actual, expected)
	}
	id = MessageID{
		Second:      int(int32(binary.LittleEndian.Uint32(payload[4:]))),
		Ordinal:     int(binary.LittleEndian.Uint32(payload[8:])),
		Incarnation: binary.LittleEndian.Uint32(payload[16:]),
		Number:      binary.LittleEndian.Uint32(payload[20:]),
	}
	delay := time.Duration(binary.LittleEndian.Uint32(payload[12:])) * time.Microsecond
	return id, time.Duration(id.Second)*time.Second + delay, nil
}

func (s *Stream) computeChecksum(payload []byte) uint32 {
	return crc32.Update(uint32(s.Index), checksumTable, payload[checksumBytes:])
}
