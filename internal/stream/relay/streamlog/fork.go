package streamlog

import (
	"cmp"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// maxGenerationCount bounds the generations whose run ID a Log remembers. The earlier ones count as forked.
const maxGenerationCount = 16

// forkDetector finds the accepted frames that do not belong to one chain of predecessors.
type forkDetector struct {
	forkEnd protocol.Sequence
	// lastPositions has the highest known message of each generation, in order. Its RunID is 0 if two runs have used it.
	lastPositions []wire.Position
}

// GetForkEnd returns the last sequence number at which the Log may lack a predecessor of its latest frame without a gap.
func (d *forkDetector) GetForkEnd() protocol.Sequence { return d.forkEnd }

// recordFrame takes a frame that the Log stores above the message after.
func (d *forkDetector) recordFrame(header wire.Header, after protocol.Sequence) {
	if header.Previous.Sequence < after {
		d.forkEnd = max(d.forkEnd, header.Previous.Sequence)
	}
	d.recordPosition(header.Previous)
	d.recordPosition(header.GetHead())
}

func (d *forkDetector) recordPosition(position wire.Position) {
	index, exists := slices.BinarySearchFunc(d.lastPositions, wire.GetGeneration(position.Sequence), func(last wire.Position, generation wire.Generation) int {
		return cmp.Compare(wire.GetGeneration(last.Sequence), generation)
	})
	if !exists {
		d.lastPositions = slices.Insert(d.lastPositions, index, position)
	}
	last := &d.lastPositions[index]
	if last.Sequence = max(last.Sequence, position.Sequence); last.RunID != position.RunID {
		last.RunID, d.forkEnd = 0, max(d.forkEnd, last.Sequence)
	}
	if len(d.lastPositions) > maxGenerationCount {
		d.forkEnd = max(d.forkEnd, d.lastPositions[0].Sequence)
		d.lastPositions = slices.Delete(d.lastPositions, 0, 1)
	}
}
