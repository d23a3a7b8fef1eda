package protocol

import (
	"crypto/sha256"
	"encoding/binary"
)

// StreamScope identifies a stream in every signature and key of the data path. A restore of the ledger can give a
// StreamID to another stream, whose scope then differs.
type StreamScope [32]byte

// NewStreamScope hashes "streamjury/v2/stream" | network ID | sponsor ID (4) | stream ID (4) | name.
func NewStreamScope(network NetworkID, sponsor SponsorID, stream StreamID, name string) StreamScope {
	encoded := append([]byte("streamjury/v2/stream"), network[:]...)
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(sponsor))
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(stream))
	return sha256.Sum256(append(encoded, name...))
}

// Route is the part of a stream's route that determines its scope.
type Route interface {
	GetSponsorId() uint32
	GetStreamId() uint32
	GetName() string
}

// GetStreamScope returns the scope of route's stream.
func GetStreamScope(network NetworkID, route Route) StreamScope {
	return NewStreamScope(network, SponsorID(route.GetSponsorId()), StreamID(route.GetStreamId()), route.GetName())
}
