package publisher

import (
	"context"
	"maps"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

// reportLastRates corrects, at Close, each rate that the last tick has missed by a factor of 2: it was too low if messages have
// followed, and too high if it was extrapolated.
func (p *Publisher) reportLastRates(streams []*stream) {
	raised, lowered := map[StreamID]uint64{}, map[StreamID]uint64{}
	for _, stream := range streams {
		stream.mutex.Lock()
		switch estimate, window := uint64(stream.core.GetRate()), &stream.rate; {
		case stream.core.IsSuperseded():
		case window.current > 0 && estimate > 2*window.measured:
			raised[stream.id] = estimate
		case window.isExtrapolated && window.measured > 2*estimate:
			lowered[stream.id] = estimate
		}
		stream.mutex.Unlock()
	}
	if !p.view.IsConnected() {
		return
	}
	ctx, cancel := context.WithTimeout(p.lifetime, ledgerTimeout)
	defer cancel()
	rates, err := p.selectDueRates(ctx, raised)
	if err == nil {
		maps.Copy(rates, lowered)
		err = p.submitRates(ctx, slices.Collect(slices.Chunk(slices.Sorted(maps.Keys(rates)), traffic.MaxReportSize)), rates, map[StreamID]uint64{})
	}
	if err != nil {
		p.config.Logger.Debug("the last rate report failed; the next publisher repeats it", "error", err)
	}
}

func (p *Publisher) selectDueRates(ctx context.Context, estimates map[StreamID]uint64) (map[StreamID]uint64, error) {
	rates := map[StreamID]uint64{}
	if len(estimates) == 0 {
		return rates, nil
	}
	records, err := p.queryStreams(ctx, slices.Collect(maps.Keys(estimates)))
	for _, record := range records {
		id := StreamID(record.GetId())
		if rate, isDue := selectLastRate(record, estimates[id], p.getNetworkTime(), p.epochLength); isDue && estimates[id] > 0 {
			rates[id] = rate
		}
	}
	return rates, err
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
