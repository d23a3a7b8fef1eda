package wire

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// A sequence number is a Generation followed by the message's index in its run, from 1.
const indexBits = 26

// generationsPerSecond is the rate at which network time raises the lowest generation.
const generationsPerSecond = 16

const (
	// MaxRunLength is the most messages in one generation.
	MaxRunLength = 1<<indexBits - 2
	// MinGeneration puts every sequence number at or above 2^53, and so above those of version 1, which were
	// Unix microseconds.
	MinGeneration Generation = 1 << (53 - indexBits)
	// generationLimit keeps sequence numbers within int64.
	generationLimit Generation = 1 << (63 - indexBits)
	// maxGenerationLead is how far ahead of its own clock a receiver accepts a generation: twice what the ledger does.
	maxGenerationLead = time.Minute
)

// Generation orders the runs of a stream.
type Generation uint64

// RunID is a random number that names one publisher's session. No run has ID 0.
type RunID uint64

// Run identifies one publisher's uninterrupted numbering of a stream.
type Run struct {
	Generation Generation
	ID         RunID
}

// GetGeneration returns the generation that sequence belongs to.
func GetGeneration(sequence protocol.Sequence) Generation { return Generation(sequence >> indexBits) }

// GetFirstSequence returns the sequence number of the generation's first message.
func (g Generation) GetFirstSequence() protocol.Sequence { return protocol.Sequence(g)<<indexBits + 1 }

// GetLastSequence returns the highest sequence number of the generation.
func (g Generation) GetLastSequence() protocol.Sequence { return protocol.Sequence(g+1)<<indexBits - 1 }

// GetMinGeneration returns the lowest generation for a run that starts at networkTime.
func GetMinGeneration(networkTime time.Time) Generation {
	return max(MinGeneration, Generation(max(0, networkTime.UnixMicro())/(1e6/generationsPerSecond)))
}

// GetEndTime returns the network time from which every new run has a generation above g.
func (g Generation) GetEndTime() time.Time {
	return time.UnixMicro(int64(g+1) * (1e6 / generationsPerSecond))
}

// GetMaxGeneration returns the highest generation that a receiver accepts at networkTime. A later run can then always
// number above it.
func GetMaxGeneration(networkTime time.Time) Generation {
	return min(GetMinGeneration(networkTime.Add(maxGenerationLead)), generationLimit-1)
}
