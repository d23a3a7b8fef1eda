package rpc

import (
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/streamjury/streamjury/internal/protocol"
)

// MembersHeader carries KnownMembers as JSON, in a request that has no HistoryHeader.
const MembersHeader = "Streamjury-Members-V1"

// KnownMembers describes the ledger members that a client was configured with.
type KnownMembers struct {
	IDs []protocol.ReplicaID `json:"ids"`
	// HasTriedAll is true once each of them has failed to answer.
	HasTriedAll bool `json:"has_tried_all,omitempty"`
}

// Encode returns the value of MembersHeader.
func (m KnownMembers) Encode() string {
	encoded, _ := json.Marshal(m) // Integers and a boolean always encode.
	return string(encoded)
}

// ParseKnownMembers returns the zero value if header lacks MembersHeader.
func ParseKnownMembers(header http.Header) (members KnownMembers, err error) {
	if text := header.Get(MembersHeader); text != "" {
		if err := json.Unmarshal([]byte(text), &members); err != nil {
			return KnownMembers{}, fmt.Errorf("header %s: %w", MembersHeader, err)
		}
	}
	return members, nil
}

// IsMajorityAbove reports whether more than half of the IDs exceed lastID.
func (m KnownMembers) IsMajorityAbove(lastID protocol.ReplicaID) bool {
	aboveCount := 0
	for _, id := range m.IDs {
		if id > lastID {
			aboveCount++
		}
	}
	return aboveCount > len(m.IDs)/2
}
