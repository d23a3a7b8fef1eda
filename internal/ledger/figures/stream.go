// Package figures derives every figure that the ledger's API, the command line and the dashboard show but that the
// ledger does not store, so that they cannot disagree. Nothing in it affects the replicated state.
package figures

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"math"
	"math/bits"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// LowRunwayEpochs is the runway below which a stream needs a top-up.
	LowRunwayEpochs = state.LowRunwayEpochs
	// maxRunwayMs is 100 years, which fits a time.Duration.
	maxRunwayMs = 100 * 365 * 24 * 3600 * 1000
)

// Stream is the allocation-free form of a stream's standing, for queries that visit every stream. It is valid until
// the state changes. The derived fields are zero unless the stream is open.
type Stream struct {
	state.StreamObservation
	RunwayMs                                           int64
	SubscriberCount, Deliveries, UnconfirmedDeliveries uint64
	// problems has the bit of each apiv1.StreamProblem set.
	problems uint64
}

// AssessStream derives the figures of the stream with the given id.
func AssessStream(ledger *state.State, id protocol.StreamID) Stream {
	s := Stream{StreamObservation: ledger.ObserveStream(id)}
	if !s.IsOpen() {
		return s
	}
	s.RunwayMs, s.SubscriberCount = getRunwayMs(ledger, s.StreamObservation), uint64(s.Record.UnweightedSubscriberCount)
	for _, count := range s.Record.SubscriberCounts {
		s.SubscriberCount += uint64(count)
	}
	if s.IsRateCurrent && s.IsAudienceCurrent {
		s.Deliveries = s.ServedDeliveries
	} else if s.IsRateCurrent || !s.HasReportTimes {
		s.UnconfirmedDeliveries = s.ServedDeliveries
	}
	servingCount := s.CountServingRelays()
	for problem, applies := range [...]bool{
		apiv1.StreamProblem_STREAM_PROBLEM_NO_RELAY:       servingCount == 0,
		apiv1.StreamProblem_STREAM_PROBLEM_UNFUNDED:       s.RunwayMs == 0,
		apiv1.StreamProblem_STREAM_PROBLEM_LOW_RUNWAY:     s.RunwayMs > 0 && s.RunwayMs < LowRunwayEpochs*ledger.GetParameters().EpochMs,
		apiv1.StreamProblem_STREAM_PROBLEM_NO_PUBLISHER:   s.HasReportTimes && !s.IsRateCurrent || s.HasRunStopped,
		apiv1.StreamProblem_STREAM_PROBLEM_NO_ISSUER:      s.HasReportTimes && !s.IsAudienceCurrent,
		apiv1.StreamProblem_STREAM_PROBLEM_MISSING_RELAYS: servingCount > 0 && servingCount < len(s.Record.RelayIds),
		apiv1.StreamProblem_STREAM_PROBLEM_UNCONFIRMED:    !s.HasReportTimes,
	} {
		if applies {
			s.problems |= 1 << problem
		}
	}
	return s
}

// getRunwayMs assumes that every position is served from now on, and applies a pending change of the pay.
func getRunwayMs(ledger *state.State, observed state.StreamObservation) int64 {
	record := observed.Record
	pay := float64(record.Settings.PayPerEpoch)
	runwayMs := float64(record.Deposit)*float64(ledger.GetParameters().EpochMs)/pay - float64(observed.ServedMs)/float64(record.Settings.RelayCount)
	if remainingMs := float64(ledger.GetNextEpochEnd() - ledger.GetTime()); record.NextPayPerEpoch != 0 && runwayMs > remainingMs {
		runwayMs = remainingMs + (runwayMs-remainingMs)*pay/float64(record.NextPayPerEpoch)
	}
	return int64(min(max(runwayMs, 0), maxRunwayMs))
}

// IsOpen is false for an unknown stream too.
func (s *Stream) IsOpen() bool { return s.Record.GetStatus() == apiv1.StreamStatus_STREAM_STATUS_OPEN }

// HasProblem reports whether the stream is open and not healthy.
func (s *Stream) HasProblem() bool { return s.problems != 0 }

// CountServingRelays returns the number of positions that have a present relay.
func (s *Stream) CountServingRelays() int { return bits.OnesCount64(s.ServingPositions) }

// GetUrgencyRank returns the sort key of STREAM_SORT_URGENCY.
func (s *Stream) GetUrgencyRank() uint64 {
	if !s.IsOpen() {
		return math.MaxUint64
	}
	return uint64(bits.TrailingZeros64(s.problems))*(maxRunwayMs+1) + uint64(s.RunwayMs)
}

// GetRunwayRevision returns a nonzero digest of all that changes the runway or the urgency rank, other than time.
func (s *Stream) GetRunwayRevision() uint64 {
	digest, record := fnv.New64a(), s.Record
	inputs := []uint64{uint64(record.Status), record.TotalFunded, record.Settings.PayPerEpoch, record.NextPayPerEpoch, s.problems}
	_ = binary.Write(digest, binary.BigEndian, inputs) // A hash accepts every write.
	return digest.Sum64() | 1
}

// GetStream returns a copy of the stream's record with its standing, or nil for an unknown id.
func GetStream(ledger *state.State, id protocol.StreamID) *apiv1.Stream {
	record, s := ledger.GetStream(id), AssessStream(ledger, id)
	if !s.IsOpen() {
		if record != nil {
			record.LastKeyChange = ledger.GetKeyChange(id)
		}
		return record
	}
	record.Standing = &apiv1.StreamStanding{
		Problems:                      listSetBits[apiv1.StreamProblem](s.problems),
		ServingPositions:              listSetBits[uint32](s.ServingPositions),
		IsRateCurrent:                 s.IsRateCurrent,
		IsAudienceCurrent:             s.IsAudienceCurrent,
		SubscriberCount:               s.SubscriberCount,
		DeliveriesPerEpoch:            s.Deliveries,
		UnconfirmedDeliveriesPerEpoch: s.UnconfirmedDeliveries,
		RunwayMs:                      s.RunwayMs,
	}
	if start, epochEnd := ledger.GetTime(), ledger.GetNextEpochEnd(); epochEnd != 0 && s.RunwayMs > 0 {
		if ledger.GetEpoch() == 0 {
			start = epochEnd
		}
		record.Standing.FundedUntilMs = int64(start) + s.RunwayMs
	}
	return record
}

func listSetBits[Index ~int32 | ~uint32](set uint64) []Index {
	indexes := make([]Index, 0, bits.OnesCount64(set))
	for ; set != 0; set &= set - 1 {
		indexes = append(indexes, Index(bits.TrailingZeros64(set)))
	}
	return indexes
}

// GetHealthName returns "healthy", "closing", "closed", or the most urgent problem of a queried stream, such as
// "no_relay". It is "unknown" in the answer of a node of the first release.
func GetHealthName(stream *apiv1.Stream) string {
	switch standing := stream.GetStanding(); {
	case standing == nil:
		return cmp.Or(map[apiv1.StreamStatus]string{
			apiv1.StreamStatus_STREAM_STATUS_CLOSING: "closing", apiv1.StreamStatus_STREAM_STATUS_CLOSED: "closed",
		}[stream.GetStatus()], "unknown")
	case len(standing.Problems) == 0:
		return "healthy"
	default:
		return strings.ToLower(strings.TrimPrefix(standing.Problems[0].String(), "STREAM_PROBLEM_"))
	}
}

// ExplainProblem returns one sentence with the problem's consequence or remedy.
func ExplainProblem(problem apiv1.StreamProblem) string {
	return map[apiv1.StreamProblem]string{
		apiv1.StreamProblem_STREAM_PROBLEM_NO_RELAY:       "No position has a relay that the ledger hears from.",
		apiv1.StreamProblem_STREAM_PROBLEM_UNFUNDED:       "The deposit is spent, so the relays are unpaid until a top-up.",
		apiv1.StreamProblem_STREAM_PROBLEM_LOW_RUNWAY:     "The deposit needs a top-up soon.",
		apiv1.StreamProblem_STREAM_PROBLEM_NO_PUBLISHER:   "No publisher reports to the ledger.",
		apiv1.StreamProblem_STREAM_PROBLEM_NO_ISSUER:      "The ticket issuer does not report to the ledger, so the audience is unknown.",
		apiv1.StreamProblem_STREAM_PROBLEM_MISSING_RELAYS: "Some positions are vacant or have an absent relay.",
		apiv1.StreamProblem_STREAM_PROBLEM_UNCONFIRMED:    "Ledger rules 1 do not record whether the publisher and the issuer still report.",
	}[problem]
}
