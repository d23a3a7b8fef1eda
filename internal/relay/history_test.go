package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/wire"
)

func TestHistoryMatchesANaiveList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var h history
		var sequences []protocol.Sequence
		frames := make(map[protocol.Sequence][]byte)
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				sequence := h.head + protocol.Sequence(rapid.IntRange(1, 3).Draw(t, "step"))
				frames[sequence] = slices.Repeat([]byte{byte(sequence)}, rapid.IntRange(wire.HeaderSize+wire.MaxBodySize-wire.MaxPayloadSize, wire.MaxBodySize).Draw(t, "size"))
				sequences = append(sequences, sequence)
				h.appendMessage(wire.Message{Sequence: sequence}, frames[sequence], 0)
			},
			"trim": func(t *rapid.T) {
				maxBytes := rapid.IntRange(h.byteCount/2, h.byteCount).Draw(t, "maxBytes")
				h.trim(maxBytes, 0)
				require.LessOrEqual(t, h.byteCount, maxBytes)
			},
			"": func(t *rapid.T) {
				bounds := rapid.Uint64Range(0, uint64(h.head)+1)
				after, until := protocol.Sequence(bounds.Draw(t, "after")), protocol.Sequence(bounds.Draw(t, "until"))
				var expectedFrames, actualFrames []byte
				for _, sequence := range sequences {
					if sequence > max(after, h.floor) && sequence <= until {
						expectedFrames = append(expectedFrames, frames[sequence]...)
					}
				}
				for found := h.findBatch(after, until); len(found.entries) > 0; found = h.findBatch(found.getLastSequence(), until) {
					actualFrames = append(actualFrames, found.getFrames()...)
				}
				require.True(t, slices.Equal(expectedFrames, actualFrames))
			},
		})
	})
}

func TestHeadProofsOutlastEviction(t *testing.T) {
	var h history
	key, network := identity.GenerateKey(), protocol.NetworkID{1}
	appendMessage := func(sequence, previous protocol.Sequence) {
		message := wire.Message{Sequence: sequence, Previous: previous}
		h.appendMessage(message, wire.SignMessage(key, network, message), 0)
		h.trim(0, 0)
	}
	requireProof := func(until protocol.Sequence, expected wire.ProvenHead) {
		t.Helper()
		proven, err := h.findProof(until).Verify(key.Public(), network, 0)
		require.NoError(t, err)
		require.Equal(t, expected, proven)
	}
	requireProof(noEnd, wire.ProvenHead{})
	appendMessage(10, 0)
	appendMessage(11, 10)
	requireProof(noEnd, wire.ProvenHead{Sequence: 11, IsMessage: true})
	h.recordCheckpoint(99, wire.SignCheckpoint(key, network, 0, 0, 100, time.Now()))
	requireProof(noEnd, wire.ProvenHead{Sequence: 99})
	requireProof(99, wire.ProvenHead{Sequence: 11, IsMessage: true})
	appendMessage(100, 0)
	requireProof(noEnd, wire.ProvenHead{Sequence: 100, IsMessage: true})
	requireProof(99, wire.ProvenHead{Sequence: 11, IsMessage: true})

	for run := range protocol.Sequence(10 * maxEvictedRunEnds) {
		appendMessage(200+2*run, 0)
	}
	require.Len(t, h.runEnds, maxEvictedRunEnds)
}
