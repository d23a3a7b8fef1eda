package publisher

import (
	"context"
	"maps"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/timeset"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

// Service that precedes every listed outage is kept, because a restored ledger's outage starts at the time of its backup: that
// of a position for serviceRetentionEpochs, and for endedRetentionEpochs once the position has had none.
const (
	serviceRetentionEpochs = 144
	endedRetentionEpochs   = 6
)

type servicePosition struct{ relayID, streamID uint32 }

// serviceLog has the network time in which each relay served each stream, also after either has left the routes.
type serviceLog map[servicePosition]timeset.Set

func (l serviceLog) addRecords(records ...*apiv1.ServiceRecord) {
	for _, record := range records {
		for _, streamID := range record.StreamIds {
			position := servicePosition{record.RelayId, streamID}
			l[position] = l[position].Add(record.Period.StartMs, record.Period.EndMs)
		}
	}
}

// addPeriod widens the period to whole slots, as the ledger does. Streams then share their records, and a relay has at most one
// for two slots, however often it reconnects.
func (l serviceLog) addPeriod(position servicePosition, startMs, endMs int64, slots timeset.Slots) {
	if startMs < endMs {
		l[position] = l[position].Add(slots.Widen(startMs, endMs))
	}
}

func (l serviceLog) expire(outageStartMs, epochMs int64) {
	for position, times := range l {
		if l[position] = times.DropBefore(outageStartMs - serviceRetentionEpochs*epochMs); times.GetEnd() <= outageStartMs-endedRetentionEpochs*epochMs {
			delete(l, position)
		}
	}
}

// listRecords returns the service within outages that omitted lacks. Each position's first period precedes any second one, so
// that a relay with many delays no other.
func (l serviceLog) listRecords(outages timeset.Set, omitted serviceLog) (records []*apiv1.ServiceRecord) {
	if len(outages) == 0 {
		return nil
	}
	type recordKey [4]int64 // The period's index, start and end, and the relay.
	streamIDs := map[recordKey][]uint32{}
	for position, times := range l {
		index := int64(0)
		for startMs, endMs := range times.Intersect(outages).Subtract(omitted[position]).IterateIntervals() {
			key := recordKey{index, startMs, endMs, int64(position.relayID)}
			streamIDs[key], index = append(streamIDs[key], position.streamID), index+1
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(streamIDs), func(left, right recordKey) int { return slices.Compare(left[:], right[:]) }) {
		slices.Sort(streamIDs[key])
		for ids := range slices.Chunk(streamIDs[key], traffic.MaxReportSize) {
			records = append(records, &apiv1.ServiceRecord{RelayId: uint32(key[3]), Period: &apiv1.Period{StartMs: key[1], EndMs: key[2]}, StreamIds: ids})
		}
	}
	return records
}

func unitePeriods(periods []*apiv1.Period) (times timeset.Set) {
	for _, period := range periods {
		times = times.Add(period.GetStartMs(), period.GetEndMs())
	}
	return times
}

// reportService tells the ledger which relays served in the outages that it lists, so that they are paid for that time.
func (p *Publisher) reportService() {
	defer p.saveService()
	for range traffic.IterateTicks(p.lifetime, p.epochLength) {
		outages := p.view.GetSnapshot().Status.GetUnobservedPeriods() // saveService must not have an older list.
		p.saveService()
		if err := p.submitService(p.lifetime, p.epochLength, outages); err != nil {
			p.config.Logger.Debug("service report failed; a later tick repeats it", "error", err)
		}
	}
}

// reportLastService runs after reportService has ended. A closed stream has no later publisher that could report for it.
func (p *Publisher) reportLastService() {
	if err := p.submitService(context.Background(), publishercore.ProgressTimeout, p.view.GetSnapshot().Status.GetUnobservedPeriods()); err != nil {
		p.config.Logger.Warn("cannot report the relays' service during a ledger outage", "error", err)
	}
}

func (p *Publisher) submitService(ctx context.Context, timeout time.Duration, outages []*apiv1.Period) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return p.state.reportedService.submitRecords(p.state.service, outages, func(report *apiv1.ReportService) error { return p.submitAction(ctx, report) })
}

// saveService takes the streams' service, and stores what lies in the ledger's recent outages, or in one that may be in progress.
func (p *Publisher) saveService() {
	isTimeConfirmed := p.isTimeConfirmed()
	snapshot, now, networkTime := p.view.GetSnapshot(), time.Now(), p.getNetworkTime()
	status, service := snapshot.Status, p.state.service
	slots := timeset.NewSlots(snapshot.Parameters, status.GetLaunchTimeMs())
	var streams []*stream
	if isTimeConfirmed { // Otherwise the streams keep their service on the monotonic clock, because no date is ever corrected.
		streams = p.takeServedStreams()
	}
	for _, served := range streams {
		for _, period := range served.takeUndatedService() {
			start, end := networkTime.Add(period.Start.Sub(now)), networkTime.Add(period.End.Sub(now))
			service.addPeriod(servicePosition{uint32(period.Relay), uint32(served.id)}, start.UnixMilli(), end.UnixMilli(), slots)
		}
	}
	outages := unitePeriods(status.GetUnobservedPeriods())
	possibleOutages := outages.Union(timeset.New(status.GetTimeMs(), timeset.Forever))
	service.expire(possibleOutages[0], p.epochLength.Milliseconds())
	// A ledger that has just returned lists its outage only after its next seal.
	if !p.view.IsConnected() || networkTime.Sub(protocol.Timestamp(status.GetTimeMs()).Time()) >= maxStatusAge || p.state.storedUntilMs > status.GetTimeMs() {
		outages = possibleOutages
	}
	if path := p.state.servicePath; path != "" {
		if err := writeServiceFile(path, service.listRecords(outages, nil)); err != nil {
			p.config.Logger.Warn("cannot save the service file", "path", path, "error", err)
		}
	}
}

// takeServedStreams returns the routed streams, and those that have left the routes since the last call.
func (p *Publisher) takeServedStreams() []*stream {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	streams := slices.AppendSeq(p.removedStreams, maps.Values(p.streams))
	p.removedStreams = nil
	return streams
}

func (s *stream) takeService() (periods []publishercore.ServicePeriod) {
	s.applyEvent(func(time.Time) { periods = s.core.TakeService() })
	return s.publisher.pauses.subtractPauses(periods)
}

// takeUndatedService leaves out each period that has not grown since the last call. A second date, by a corrected clock, would add
// time after its relay's stop.
func (s *stream) takeUndatedService() (periods []publishercore.ServicePeriod) {
	ends := map[protocol.RelayID]time.Time{}
	for _, period := range s.takeService() {
		if period.End.After(s.datedServiceEnds[period.Relay]) {
			periods = append(periods, period)
		}
		if period.End.After(ends[period.Relay]) {
			ends[period.Relay] = period.End
		}
	}
	s.datedServiceEnds = ends
	return periods
}

// serviceProgress is what the ledger has acknowledged since lastOutage ended. Repeats would use up the publisher's free fee units.
type serviceProgress struct {
	lastOutage *apiv1.Period
	reported   serviceLog
}

// submitRecords passes submit what the ledger has not acknowledged. A new outage repeats everything, because a restore may have
// lost the reports.
func (s *serviceProgress) submitRecords(service serviceLog, outages []*apiv1.Period, submit func(*apiv1.ReportService) error) error {
	if len(outages) == 0 {
		*s = serviceProgress{}
		return nil
	}
	if lastOutage := outages[len(outages)-1]; !lastOutage.EqualVT(s.lastOutage) {
		*s = serviceProgress{lastOutage, serviceLog{}}
	}
	for records := service.listRecords(unitePeriods(outages), s.reported); len(records) > 0; {
		count := 0
		for streamCount := 0; count < len(records) && streamCount+len(records[count].StreamIds) <= traffic.MaxReportSize; count++ {
			streamCount += len(records[count].StreamIds)
		}
		if err := submit(&apiv1.ReportService{Records: records[:count]}); err != nil {
			return err
		}
		s.reported.addRecords(records[:count]...)
		records = records[count:]
	}
	return nil
}
