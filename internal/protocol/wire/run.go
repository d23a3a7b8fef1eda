package wire

import (
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// A sequence number is a Generation followed by the message's index in its run, from 1.
const indexBits = 26

// generationsPerSecond is the rate at which network time raises the lowest generation.
const generationsPerSecond = 16

const (
	// MaxRunLength is the most messages in one run. A publisher that reaches it starts another run.
	MaxRunLength = 1<<indexBits - 2
	// MinGeneration puts every sequence number at or above 2^53, and so above those of version 1, which were
	// Unix microseconds.
	MinGeneration Generation = 1 << (53 - indexBits)
	// generationLimit keeps sequence numbers within int64.
	generationLimit Generation = 1 << (63 - indexBits)
	// maxGenerationLead is how far a generation may be ahead of network time: about two years.
	maxGenerationLead = 1 << 30
)

// Generation orders the runs of a stream.
type Generation uint64

// RunID is a random number that tells apart two runs that chose the same Generation. No run has ID 0.
type RunID uint64

// minorityPrefix fills the upper half of the ID of a minority run.
const minorityPrefix RunID = math.MaxUint32 << 32

// IsMinority reports whether the run started without a majority of the relays, which may still confirm an earlier run.
func (id RunID) IsMinority() bool { return id&minorityPrefix == minorityPrefix }

// GetMinorityID returns the ID under which the publisher of id runs without a majority.
func (id RunID) GetMinorityID() RunID { return id | minorityPrefix }

// Run identifies one publisher's uninterrupted numbering of a stream.
type Run struct {
	Generation Generation
	ID         RunID
}

// Position identifies a message. The zero value precedes every message. A RunID of 0 means that the run is unknown.
type Position struct {
	Sequence protocol.Sequence
	RunID    RunID
}

// GetGeneration returns the generation that sequence belongs to.
func GetGeneration(sequence protocol.Sequence) Generation { return Generation(sequence >> indexBits) }

// GetFirstSequence returns the sequence number of the generation's first message.
func (g Generation) GetFirstSequence() protocol.Sequence { return protocol.Sequence(g)<<indexBits + 1 }

// GetMinGeneration returns the lowest generation for a run that starts at networkTime. It orders runs when neither
// the relays nor the publisher's disk remember the last one.
func GetMinGeneration(networkTime time.Time) Generation {
	return max(MinGeneration, Generation(max(0, networkTime.UnixMicro())/(1e6/generationsPerSecond)))
}

// GetEndTime returns the network time from which every new run has a generation above g.
func (g Generation) GetEndTime() time.Time {
	return time.UnixMicro(int64(g+1) * (1e6 / generationsPerSecond))
}

// GetMaxGeneration returns the highest generation that a relay accepts at networkTime. The limit rises with time, so
// the holder of a publisher key cannot exhaust the generations of the key's replacement.
func GetMaxGeneration(networkTime time.Time) Generation {
	return min(GetMinGeneration(networkTime)+maxGenerationLead, generationLimit-1)
}
