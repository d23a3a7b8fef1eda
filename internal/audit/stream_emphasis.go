package audit

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

const (
	// Up to emphasizedShare of a sampler's samples go to the emphasized streams. Any other keeps half of its exposure.
	emphasizedShare = 0.5
	// maxEmphasis is the ratio of a stream's total loss to the ejected loss.
	maxEmphasis = 1 / rules.EjectedLoss
)

// streamEmphasis raises the exposure of the streams to which a loss seems confined. The e-process divides each loss by its
// own exposure, so the evidence stays valid for any choice of streams.
type streamEmphasis struct {
	// emphasizedIDs is sorted.
	emphasizedIDs []uint32
	// isEmphasizing is false while those streams have no samples, or emphasizedShare of them anyway.
	isEmphasizing bool
	// naturalShare is their share of the samples without emphasis.
	naturalShare float64
}

func (e *streamEmphasis) isEmphasized(streamID uint32) bool {
	_, isFound := slices.BinarySearch(e.emphasizedIDs, streamID)
	return isFound
}

// getEmphasis returns window.emphasis. Its mean over the streams' weights is 1.
func (e *streamEmphasis) getEmphasis(stream *apiv1.AuditStream) float64 {
	if !e.isEmphasizing {
		return 0
	}
	factor := min(maxEmphasis, emphasizedShare/e.naturalShare)
	if e.isEmphasized(stream.GetStreamId()) {
		return factor
	}
	return (1 - factor*e.naturalShare) / (1 - e.naturalShare)
}

func (s *sampler) setEmphasizedStreams(streamIDs []uint32, epochLength time.Duration) {
	if !slices.Equal(streamIDs, s.emphasizedIDs) {
		s.emphasizedIDs = streamIDs
		s.planStreams(epochLength)
	}
}

// planEmphasis derives naturalShare from the suspect's streams.
func (s *sampler) planEmphasis(epochLength time.Duration) {
	if s.isEmphasizing = false; len(s.emphasizedIDs) == 0 {
		return
	}
	var emphasizedWeight, weightSum float64
	for _, stream := range s.suspect.streams {
		weight := s.getWindow(stream, epochLength).getWeight(stream)
		if weightSum += weight; s.isEmphasized(stream.GetStreamId()) {
			emphasizedWeight += weight
		}
	}
	s.naturalShare, s.isEmphasizing = emphasizedWeight/weightSum, emphasizedWeight > 0 && emphasizedWeight < emphasizedShare*weightSum
}
