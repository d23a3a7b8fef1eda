package state

import (
	"iter"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
)

// StreamObservation is what the ledger knows about a stream at its present time.
type StreamObservation struct {
	// Record is shared with the state, so the caller must neither modify nor retain it. It is nil for an unknown ID.
	Record *apiv1.Stream
	// ServingPositions has bit p set when position p has a present relay.
	ServingPositions uint64
	// ServedDeliveries is the last reported deliveries per epoch of those positions.
	ServedDeliveries uint64
	// ServedMs is the service that the next settlement will charge for so far, summed over the relays.
	ServedMs int64

	RateReportedAtMs, AudienceReportedAtMs int64
	// HasReportTimes is false under rules 1, where no report is known to be current.
	HasReportTimes, IsRateCurrent, IsAudienceCurrent bool
	// HasRunStopped means that the last publisher has closed, was declared dead, or has missed its heartbeat.
	HasRunStopped bool
}

// ObserveStream allocates nothing, so a query can call it for every stream.
func (s *State) ObserveStream(id protocol.StreamID) StreamObservation {
	observed := lookUp(s.streams, id)
	if observed == nil {
		return StreamObservation{}
	}
	result := StreamObservation{Record: observed.Record, HasReportTimes: s.rules.recordsReportTimes, ServedMs: s.pay.CountServedMs(observed.StreamState)}
	result.RateReportedAtMs, result.AudienceReportedAtMs = s.getConfirmationTimesMs(observed.Record)
	result.IsRateCurrent, result.IsAudienceCurrent = s.isReportCurrent(result.RateReportedAtMs), s.isReportCurrent(result.AudienceReportedAtMs)
	if last := runlog.GetLastRun(observed.RunLog); last != nil {
		timeoutMs := genesis.GetHeartbeatTimeout(protocol.GetEpochLength(s.parameters)).Milliseconds()
		result.HasRunStopped = runlog.IsFinished(last) || s.header.TimeMs-max(result.RateReportedAtMs, last.StartedAtMs) > timeoutMs
	}
	for position, relayID := range observed.Record.RelayIds {
		holder := lookUp(s.relays, relayID)
		if holder == nil {
			continue
		}
		if !holder.Record.Absent {
			result.ServingPositions |= 1 << position
			result.ServedDeliveries += observed.getPositionDeliveries(position)
		}
	}
	return result
}

// IteratePositions yields each stream of a relay, with its position. The records are shared, as in a StreamObservation.
func (s *State) IteratePositions(id protocol.RelayID) iter.Seq2[*apiv1.Stream, int] {
	return func(yield func(*apiv1.Stream, int) bool) {
		found := lookUp(s.relays, id)
		for index := 0; found != nil && index < len(found.assignments); index++ {
			if held := found.assignments[index]; !yield(lookUp(s.streams, held.streamID).Record, int(held.position)) {
				return
			}
		}
	}
}

// GetStreamName returns "" for an unknown ID.
func (s *State) GetStreamName(id protocol.StreamID) string {
	if found := lookUp(s.streams, id); found != nil {
		return found.Record.Settings.Name
	}
	return ""
}

func (s *State) isReportCurrent(reportedAtMs int64) bool {
	return reportedAtMs != 0 && s.header.TimeMs-reportedAtMs <= genesis.GetReportLifetime(protocol.GetEpochLength(s.parameters)).Milliseconds()
}

// sumCurrentDeliveries returns the stream's ServedDeliveries if both of its reports are current, and otherwise 0. It reads
// no relay's record, which a scan of all positions would mostly wait for.
func (s *State) sumCurrentDeliveries(observed *stream, holderRows []int32, statuses []relayStatus) (deliveries uint64) {
	if rateMs, audienceMs := s.getConfirmationTimesMs(observed.Record); !s.isReportCurrent(rateMs) || !s.isReportCurrent(audienceMs) {
		return 0
	}
	for position := range observed.Record.RelayIds {
		if statuses[holderRows[position]].isPresent {
			deliveries += observed.getPositionDeliveries(position)
		}
	}
	return deliveries
}
