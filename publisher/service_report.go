package publisher

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/transaction"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/publishercore"
	"github.com/streamjury/streamjury/internal/traffic"
)

type serviceKey struct {
	relay          protocol.RelayID
	startMs, endMs int64
}

// serviceRecords lists, in ascending order, the streams that a relay served throughout a period.
type serviceRecords map[serviceKey][]uint32

// reportService tells the ledger which relays served while it was down, so that they are paid for that time.
func (p *Publisher) reportService() {
	var reported serviceRecords
	for range traffic.IterateTicks(p.lifetime, p.epochLength) {
		outages := p.view.GetSnapshot().Status.GetUnobservedPeriods()
		if len(outages) == 0 {
			reported = nil
			continue
		}
		records := p.collectService(outages)
		if maps.EqualFunc(records, reported, slices.Equal) {
			continue
		}
		if err := p.submitService(records); err != nil {
			p.config.Logger.Debug("service report failed; a later tick repeats it", "error", err)
			continue
		}
		reported = records
	}
}

func (p *Publisher) collectService(outages []*apiv1.Period) serviceRecords {
	records, streams := serviceRecords{}, p.listStreams()
	slices.SortFunc(streams, func(left, right *stream) int { return cmp.Compare(left.id, right.id) })
	now, networkTime := time.Now(), p.getNetworkTime()
	for _, stream := range streams {
		var periods []publishercore.ServicePeriod
		stream.applyEvent(func(time.Time) { periods = stream.core.ListService() })
		for _, period := range periods {
			start, end := networkTime.Add(period.Start.Sub(now)), networkTime.Add(period.End.Sub(now))
			for _, outage := range outages {
				key := serviceKey{period.Relay, max(start.UnixMilli(), outage.GetStartMs()), min(end.UnixMilli(), outage.GetEndMs())}
				if key.startMs < key.endMs {
					records[key] = append(records[key], uint32(stream.id))
				}
			}
		}
	}
	return records
}

// submitService sends the oldest periods first, because the ledger ignores time before a period that it has credited.
func (p *Publisher) submitService(records serviceRecords) error {
	var reports []*apiv1.ReportService
	streamCount := traffic.MaxReportSize
	for _, key := range slices.SortedFunc(maps.Keys(records), func(left, right serviceKey) int { return cmp.Compare(left.startMs, right.startMs) }) {
		for ids := range slices.Chunk(records[key], traffic.MaxReportSize) {
			if streamCount += len(ids); streamCount > traffic.MaxReportSize {
				reports, streamCount = append(reports, new(apiv1.ReportService)), len(ids)
			}
			report := reports[len(reports)-1]
			report.Records = append(report.Records, &apiv1.ServiceRecord{RelayId: uint32(key.relay), Period: &apiv1.Period{StartMs: key.startMs, EndMs: key.endMs}, StreamIds: ids})
		}
	}
	ctx, cancel := context.WithTimeout(p.lifetime, p.epochLength)
	defer cancel()
	for _, report := range reports {
		if _, err := p.config.Ledger.Submit(ctx, p.config.Key, transaction.NewBody(report)); err != nil {
			return err
		}
	}
	return nil
}
