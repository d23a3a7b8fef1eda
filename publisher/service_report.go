package publisher

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/timeset"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

// minFormerServicePeriods is the number of the latest periods in stream.formerService that never expire.
const minFormerServicePeriods = 64

type serviceKey struct {
	relay          protocol.RelayID
	startMs, endMs int64
}

type servicePosition struct {
	relay    protocol.RelayID
	streamID uint32
}

// serviceRecords lists, in ascending order, the streams that a relay served throughout a period.
type serviceRecords map[serviceKey][]uint32

// listKeys returns the oldest period first.
func (r serviceRecords) listKeys() []serviceKey {
	return slices.SortedFunc(maps.Keys(r), func(left, right serviceKey) int { return cmp.Compare(left.startMs, right.startMs) })
}

// addOverlaps adds the parts of served that lie within outages.
func (r serviceRecords) addOverlaps(served serviceKey, outages []*apiv1.Period, streamIDs ...uint32) {
	for _, outage := range outages {
		if key := (serviceKey{served.relay, max(served.startMs, outage.GetStartMs()), min(served.endMs, outage.GetEndMs())}); key.startMs < key.endMs {
			r[key] = append(r[key], streamIDs...)
		}
	}
}

// serviceMemory keeps the service of relays and streams that have left the routes, which a stream's core forgets.
type serviceMemory struct{ routed, ended serviceRecords }

// update takes the present routes' service, and forgets whatever lies outside outages.
func (m *serviceMemory) update(routed serviceRecords, outages []*apiv1.Period) {
	isRouted := map[servicePosition]bool{}
	for served, streamIDs := range routed {
		for _, streamID := range streamIDs {
			isRouted[servicePosition{served.relay, streamID}] = true
		}
	}
	ended := serviceRecords{}
	for served, streamIDs := range m.ended {
		ended.addOverlaps(served, outages, streamIDs...)
	}
	for served, streamIDs := range m.routed {
		for _, streamID := range streamIDs {
			if !isRouted[servicePosition{served.relay, streamID}] {
				ended.addOverlaps(served, outages, streamID)
			}
		}
	}
	m.routed, m.ended = routed, ended
}

// saveService keeps the service in the ledger's recent outages, and in one that may be in progress.
func (p *Publisher) saveService() {
	isCurrent := p.view.IsConnected() && p.getNetworkTime().Sub(p.getCachedTime()) < maxStatusAge
	status := p.view.GetSnapshot().Status
	outages := status.GetUnobservedPeriods()
	possibleOutages := append(slices.Clone(outages), &apiv1.Period{StartMs: status.GetTimeMs(), EndMs: math.MaxInt64})
	if isCurrent {
		p.expireService(time.UnixMilli(possibleOutages[0].GetStartMs()))
	} else {
		outages = possibleOutages
	}
	p.state.serviceMemory.update(p.collectRoutedService(outages), possibleOutages)
	if p.state.servicePath == "" {
		return
	}
	records := p.collectService(outages)
	if isCurrent {
		// A ledger that has just returned lists its outage only after its next seal.
		for served, streamIDs := range p.state.storedService {
			records.addOverlaps(served, []*apiv1.Period{{StartMs: status.GetTimeMs(), EndMs: math.MaxInt64}}, streamIDs...)
		}
	}
	if err := writeServiceFile(p.state.servicePath, records); err != nil {
		p.config.Logger.Warn("cannot save the service file", "path", p.state.servicePath, "error", err)
	}
}

// reportService tells the ledger which relays served in the outages that it lists, so that they are paid for that time.
func (p *Publisher) reportService() {
	defer p.saveService()
	for range traffic.IterateTicks(p.lifetime, p.epochLength) {
		outages := p.view.GetSnapshot().Status.GetUnobservedPeriods() // saveService must not have an older list.
		p.saveService()
		if err := p.submitChangedService(p.lifetime, outages); err != nil {
			p.config.Logger.Debug("service report failed; a later tick repeats it", "error", err)
		}
	}
}

// reportLastService runs after reportService has ended. A closed stream has no later publisher that could report for it.
func (p *Publisher) reportLastService() {
	ctx, cancel := context.WithTimeout(context.Background(), publishercore.ProgressTimeout)
	defer cancel()
	if err := p.submitChangedService(ctx, p.view.GetSnapshot().Status.GetUnobservedPeriods()); err != nil {
		p.config.Logger.Warn("cannot report the relays' service during a ledger outage", "error", err)
	}
}

func (p *Publisher) submitChangedService(ctx context.Context, outages []*apiv1.Period) error {
	ctx, cancel := context.WithTimeout(ctx, p.epochLength)
	defer cancel()
	return p.state.reportedService.submitRecords(p.collectService(outages), outages, func(report *apiv1.ReportService) error {
		return p.submitAction(ctx, report)
	})
}

// takeServedStreams returns the routed streams, and those that have left the routes since the last call.
func (p *Publisher) takeServedStreams() []*stream {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	streams := slices.AppendSeq(p.removedStreams, maps.Values(p.streams))
	p.removedStreams = nil
	return streams
}

// keepFormerService copies the periods of the relays that route omits, because the core forgets them.
func (s *stream) keepFormerService(route publishercore.Route) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, period := range s.core.ListService() {
		if !slices.Contains(route.Relays, period.Relay) {
			s.formerService = append(s.formerService, period)
		}
	}
}

// expireService forgets the streams' periods that ended before cutoff, which is network time.
func (p *Publisher) expireService(cutoff time.Time) {
	localCutoff := time.Now().Add(cutoff.Sub(p.getNetworkTime()))
	p.mutex.RLock()
	streams := slices.Collect(maps.Values(p.streams))
	p.mutex.RUnlock()
	for _, served := range streams {
		served.mutex.Lock()
		served.core.ExpireService(localCutoff)
		served.formerService = publishercore.DeleteExpiredPeriods(served.formerService, localCutoff, minFormerServicePeriods)
		served.mutex.Unlock()
	}
}

func (s *stream) listService() (periods []publishercore.ServicePeriod) {
	s.applyEvent(func(time.Time) { periods = append(s.core.ListService(), s.formerService...) })
	return s.publisher.pauses.subtractPauses(periods)
}

func (p *Publisher) collectRoutedService(outages []*apiv1.Period) serviceRecords {
	records, streams := serviceRecords{}, p.takeServedStreams()
	if len(outages) == 0 {
		return records
	}
	now, networkTime := time.Now(), p.getNetworkTime()
	snapshot := p.view.GetSnapshot()
	slots := timeset.NewSlots(snapshot.Parameters, snapshot.Status.GetLaunchTimeMs())
	for _, stream := range streams {
		var periods []serviceKey
		for _, period := range stream.listService() {
			start, end := networkTime.Add(period.Start.Sub(now)), networkTime.Add(period.End.Sub(now))
			periods = append(periods, serviceKey{period.Relay, start.UnixMilli(), end.UnixMilli()})
		}
		records.addStream(uint32(stream.id), periods, slots, outages)
	}
	return records
}

// addStream widens periods to whole slots, as the ledger does. Streams then share their records, and a relay has at most one
// for two slots, however often it reconnects.
func (r serviceRecords) addStream(streamID uint32, periods []serviceKey, slots timeset.Slots, outages []*apiv1.Period) {
	timesByRelay := map[protocol.RelayID]timeset.Set{}
	for _, served := range periods {
		if served.startMs < served.endMs {
			timesByRelay[served.relay] = timesByRelay[served.relay].Add(slots.Widen(served.startMs, served.endMs))
		}
	}
	for relayID, times := range timesByRelay {
		for startMs, endMs := range times.IterateIntervals() {
			r.addOverlaps(serviceKey{relayID, startMs, endMs}, outages, streamID)
		}
	}
}

// collectService returns the evidence as of the last saveService.
func (p *Publisher) collectService(outages []*apiv1.Period) serviceRecords {
	records := serviceRecords{}
	for _, source := range []serviceRecords{p.state.serviceMemory.routed, p.state.serviceMemory.ended, p.state.storedService} {
		for served, streamIDs := range source {
			records.addOverlaps(served, outages, streamIDs...)
		}
	}
	for _, streamIDs := range records {
		slices.Sort(streamIDs)
	}
	return records
}

// serviceProgress is what the ledger has acknowledged since lastOutage ended. Repeats would use up the publisher's free fee units.
type serviceProgress struct {
	lastOutage      *apiv1.Period
	reportedUntilMs map[servicePosition]int64
}

// submitRecords passes submit the records that end after the acknowledged ones. A new outage repeats all of them, because a
// restore may have lost their reports.
func (s *serviceProgress) submitRecords(records serviceRecords, outages []*apiv1.Period, submit func(*apiv1.ReportService) error) error {
	if len(outages) == 0 {
		*s = serviceProgress{}
		return nil
	}
	if lastOutage := outages[len(outages)-1]; !lastOutage.EqualVT(s.lastOutage) {
		*s = serviceProgress{lastOutage, map[servicePosition]int64{}}
	}
	for _, report := range newServiceReports(s.listRounds(records)) {
		if err := submit(report); err != nil {
			return err
		}
		for _, record := range report.Records {
			for _, streamID := range record.StreamIds {
				position := servicePosition{protocol.RelayID(record.RelayId), streamID}
				s.reportedUntilMs[position] = max(s.reportedUntilMs[position], record.Period.EndMs)
			}
		}
	}
	return nil
}

// listRounds gives each position's next unreported period to each round, so that a relay with many delays no other. It takes
// the oldest first, because the ledger may ignore time before a period that it has credited.
func (s *serviceProgress) listRounds(records serviceRecords) (rounds []serviceRecords) {
	roundCounts := map[servicePosition]int{}
	for _, key := range records.listKeys() {
		for _, streamID := range records[key] {
			position := servicePosition{key.relay, streamID}
			if key.endMs <= s.reportedUntilMs[position] {
				continue
			}
			index := roundCounts[position]
			if roundCounts[position]++; index == len(rounds) {
				rounds = append(rounds, serviceRecords{})
			}
			rounds[index][key] = append(rounds[index][key], streamID)
		}
	}
	return rounds
}

func newServiceReports(rounds []serviceRecords) (reports []*apiv1.ReportService) {
	streamCount := traffic.MaxReportSize
	for _, records := range rounds {
		for _, key := range records.listKeys() {
			for ids := range slices.Chunk(records[key], traffic.MaxReportSize) {
				if streamCount += len(ids); streamCount > traffic.MaxReportSize {
					reports, streamCount = append(reports, new(apiv1.ReportService)), len(ids)
				}
				report := reports[len(reports)-1]
				report.Records = append(report.Records, &apiv1.ServiceRecord{RelayId: uint32(key.relay), Period: &apiv1.Period{StartMs: key.startMs, EndMs: key.endMs}, StreamIds: ids})
			}
		}
	}
	return reports
}
