package publisher

import (
	"context"
	"maps"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/publishercore"
	"github.com/streamjury/streamjury/internal/traffic"
)

// reportLastRates reports, at Close, the messages that no tick has measured.
func (p *Publisher) reportLastRates(streams []*stream) {
	estimates := map[StreamID]uint64{}
	for _, stream := range streams {
		if estimate := stream.estimateUnmeasuredRate(); estimate > 0 {
			estimates[stream.id] = estimate
		}
	}
	if len(estimates) == 0 || !p.view.IsConnected() {
		return
	}
	ctx, cancel := context.WithTimeout(p.lifetime, ledgerTimeout)
	defer cancel()
	if err := p.submitLastRates(ctx, estimates); err != nil {
		p.config.Logger.Debug("the last rate report failed; the next publisher repeats it", "error", err)
	}
}

// estimateUnmeasuredRate returns 0 unless the messages since the last tick make the stream's rate over twice the measured one.
func (s *stream) estimateUnmeasuredRate() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	own, inherited := s.core.GetRates()
	if estimate := uint64(own + inherited); s.rate.current > 0 && estimate > 2*s.rate.measured {
		return estimate
	}
	return 0
}

func (p *Publisher) submitLastRates(ctx context.Context, estimates map[StreamID]uint64) error {
	records, err := p.queryStreams(ctx, slices.Collect(maps.Keys(estimates)))
	if err != nil {
		return err
	}
	rates := map[StreamID]uint64{}
	for _, record := range records {
		id := StreamID(record.GetId())
		if rate, isDue := selectLastRate(record, estimates[id], p.getNetworkTime(), p.epochLength); isDue && estimates[id] > 0 {
			rates[id] = rate
		}
	}
	return p.submitRates(ctx, slices.Collect(slices.Chunk(slices.Sorted(maps.Keys(rates)), traffic.MaxReportSize)), rates, map[StreamID]uint64{})
}

// queryStreams returns the records of ids, and possibly those of the key's other streams.
func (p *Publisher) queryStreams(ctx context.Context, ids []StreamID) (records []*apiv1.Stream, err error) {
	if len(ids) == 1 {
		record, err := p.config.Ledger.GetStream(ctx, ids[0])
		return []*apiv1.Stream{record}, err
	}
	request := &apiv1.ListStreamsRequest{PublisherKey: p.config.Key.Public().Bytes(), Status: apiv1.StreamStatus_STREAM_STATUS_OPEN}
	for page, err := range client.IteratePages(ctx, p.config.Ledger.ListStreams, request) {
		if err != nil {
			return nil, err
		}
		records = append(records, page.GetStreams()...)
	}
	return records, nil
}

// selectLastRate allows one report for each tick interval and each doubling, so that any number of publishers stays within the
// key's free units. The ledger's rate is a lower bound, because estimate omits the runs before one that crashed.
func selectLastRate(record *apiv1.Stream, estimate uint64, now time.Time, epochLength time.Duration) (rate uint64, isDue bool) {
	reported := record.GetMessagesPerEpoch()
	if record.GetRateReportedAtMs() == 0 { // There was no report, or rules 1 keep no time.
		return estimate, max(estimate, reported) > 2*min(estimate, reported)
	}
	last := publishercore.Rate{MessagesPerEpoch: float64(reported), UpdatedAt: protocol.Timestamp(record.GetRateReportedAtMs()).Time()}
	return max(estimate, uint64(last.GetValue(now, epochLength))), estimate > 2*reported || now.Sub(last.UpdatedAt) >= traffic.GetTickInterval(epochLength)
}
