package publisher

import (
	"context"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
)

// rateWindow counts a stream's messages over the last epoch length, in one bucket for each report tick.
type rateWindow struct {
	buckets   [traffic.TicksPerEpoch]uint64
	tickCount int
	current   uint64
	// measured is the rate at the last tick.
	measured       uint64
	isExtrapolated bool
}

func (w *rateWindow) recordMessage() { w.current++ }

// closeBucket returns the number of messages in the window.
func (w *rateWindow) closeBucket() (total uint64) {
	w.buckets[w.tickCount%len(w.buckets)], w.current = w.current, 0
	w.tickCount++
	for _, count := range w.buckets {
		total += count
	}
	return total
}

func (w *rateWindow) isFull() bool { return w.tickCount >= len(w.buckets) }

// measureRate returns the messages per epoch length. Until the window is full it adds those of the earlier publishers, or
// extrapolates if they are unknown.
func (s *stream) measureRate() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := s.rate.closeBucket()
	inheritedCount, isKnown := s.core.GetInheritedCount()
	s.rate.isExtrapolated = !s.rate.isFull() && !isKnown
	switch {
	case s.rate.isFull():
		s.rate.measured = count
	case isKnown:
		s.rate.measured = max(count, inheritedCount, uint64(s.core.GetRate()))
	default:
		s.rate.measured = count * traffic.TicksPerEpoch / uint64(s.rate.tickCount)
	}
	return s.rate.measured
}

// reportRates gives the ledger the message rates from which it derives relay loads and audit weights. It
// also confirms them at intervals, which is how the ledger tells a steady publisher from a stopped one.
func (p *Publisher) reportRates() {
	reported, confirmedTick, restoreCount := map[StreamID]uint64{}, 0, 0
	heartbeatTicks := int(genesis.GetHeartbeatInterval(p.epochLength) / traffic.GetTickInterval(p.epochLength))
	for tick := range traffic.IterateTicks(p.lifetime, p.epochLength) {
		if count := p.config.Ledger.GetRestoreCount(); count != restoreCount {
			restoreCount = count
			clear(reported)
		}
		snapshot, streams := p.view.GetSnapshot(), p.listStreams()
		isConfirmationDue := tick-confirmedTick >= heartbeatTicks && len(streams) > 0
		// An empty report confirms every stream of the key, including those that another process may have stopped publishing.
		hasAllStreams := len(streams) == len(snapshot.Routes)
		rates := map[StreamID]uint64{}
		var ids []StreamID
		for _, stream := range streams {
			rates[stream.id] = stream.measureRate()
			if rate, isReported := reported[stream.id]; !isReported || traffic.IsReportDue(tick, rate, rates[stream.id]) || isConfirmationDue && !hasAllStreams {
				ids = append(ids, stream.id)
			}
		}
		batches := slices.Collect(slices.Chunk(ids, traffic.MaxReportSize))
		if isConfirmationDue && hasAllStreams {
			batches = append(batches, nil)
		}
		if err := p.submitRates(p.lifetime, batches, rates, reported); err != nil {
			p.config.Logger.Debug("rate report failed; a later tick repeats it", "error", err)
		} else if isConfirmationDue {
			confirmedTick = tick
		}
	}
}

// submitRates copies each rate that the ledger accepts to reported.
func (p *Publisher) submitRates(ctx context.Context, batches [][]StreamID, rates, reported map[StreamID]uint64) error {
	ctx, cancel := context.WithTimeout(ctx, traffic.GetTickInterval(p.epochLength))
	defer cancel()
	for _, batch := range batches {
		report := new(apiv1.ReportPublishRates)
		for _, id := range batch {
			report.StreamIds, report.MessagesPerEpoch = append(report.StreamIds, uint32(id)), append(report.MessagesPerEpoch, rates[id])
		}
		if err := p.submitAction(ctx, report); err != nil {
			return err
		}
		for _, id := range batch {
			reported[id] = rates[id]
		}
	}
	return nil
}
