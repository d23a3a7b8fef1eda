package issuer

import (
	"context"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
)

// reportAudiences keeps the ledger's subscriber counts, from which it derives relay loads and audit weights, close
// to this issuer's leases until ctx ends.
func (i *Issuer) reportAudiences(ctx context.Context) {
	if _, err := i.config.View.WaitUntil(ctx, hasSponsor); err != nil {
		return
	}
	reader := trafficReader{inheritUntil: time.Now().Add(getMaxLeaseDuration(i.epochLength))}
	i.readTraffic(ctx, &reader)
	confirmedTick := -traffic.ConfirmationTicks
	for tick := range traffic.IterateTicks(ctx, i.epochLength) {
		isRead := i.readTraffic(ctx, &reader)
		if time.Now().After(reader.inheritUntil) {
			i.audiences.clearInherited()
		}
		isConfirmationDue := tick-confirmedTick >= traffic.ConfirmationTicks
		if isRead && i.submitAudiences(ctx, tick, isConfirmationDue) && isConfirmationDue {
			confirmedTick = tick
		}
	}
}

// trafficReader holds the ledger's figures that an issuer last applied.
type trafficReader struct {
	applied     *view.StreamList
	issuerCount int
	// Leases are not stored. Until every subscriber has had time to renew, the ledger's counts stand in for them.
	inheritUntil time.Time
}

// readTraffic reports whether the figures of reader are from after the last change of the number of issuers.
func (i *Issuer) readTraffic(ctx context.Context, reader *trafficReader) bool {
	ctx, cancel := context.WithTimeout(ctx, i.getTickTimeout())
	defer cancel()
	// A sentinel reads at least every ReadTicks+1 ticks.
	routes, maxAge := i.getRoutes(), (traffic.ReadTicks+1)*traffic.GetTickInterval(i.epochLength)
	if len(routes.getIssuerAddresses()) != reader.issuerCount {
		maxAge = 0
	}
	if list, err := i.config.View.ListOwnStreams(ctx, maxAge); err != nil {
		i.config.Logger.Debug("cannot read the reported traffic; a later tick retries", "error", err)
	} else {
		reader.applyTraffic(list, routes, i.audiences)
	}
	return reader.applied != nil && len(routes.getIssuerAddresses()) == reader.issuerCount
}

// applyTraffic lets table inherit its own reported subscribers at the first list, and after a change of the number of
// issuers, at which the ledger gives it those of the removed ones.
func (r *trafficReader) applyTraffic(list *view.StreamList, routes *routeTable, table *audienceTable) {
	issuerCount, isFirst := len(routes.getIssuerAddresses()), r.applied == nil
	haveHomesChanged := !isFirst && issuerCount != r.issuerCount
	if list == r.applied && !haveHomesChanged {
		return
	}
	if haveHomesChanged {
		r.inheritUntil = time.Now().Add(table.leaseDuration)
	}
	reported := map[protocol.StreamID]reportedTraffic{}
	var inherited []inheritedAudience
	for _, stream := range list.Streams {
		id := protocol.StreamID(stream.GetId())
		reported[id] = routes.getReportedTraffic(stream)
		if (isFirst || haveHomesChanged) && routes.reportsAudience(id) && time.Now().Before(r.inheritUntil) {
			inherited = append(inherited, inheritedAudience{routes.Routes[id], reported[id].subscriberCounts})
		}
	}
	table.setReported(reported, inherited)
	r.applied, r.issuerCount = list, issuerCount
}

func (r *routeTable) getReportedTraffic(stream *apiv1.Stream) reportedTraffic {
	figures := reportedTraffic{messagesPerEpoch: stream.GetMessagesPerEpoch(), otherCounts: make([]uint32, len(stream.GetSubscriberCounts()))}
	if stream.GetRateReportedAtMs() != 0 && !stream.GetStanding().GetIsRateCurrent() {
		figures.expiredRate = stream.GetMessagesPerEpoch()
	}
	home, others := protocol.SplitAudience(stream, uint32(r.getHomeIndex(protocol.StreamID(stream.GetId()))))
	for _, report := range append(others, home) {
		if int(report.GetIssuerIndex()) == r.issuerIndex {
			figures.subscriberCounts, figures.unweightedCount = report.GetSubscriberCounts(), report.GetUnweightedCount()
			figures.webSocketPercent, figures.coveredPercent = report.GetWebsocketPercent(), report.GetCoveredPercent()
		} else if report == home {
			figures.homeCounts = report.GetSubscriberCounts()
		} else {
			for position := range figures.otherCounts {
				figures.otherCounts[position] += getCount(report.GetSubscriberCounts(), position)
			}
		}
	}
	figures.nonHomeCounts = slices.Clone(figures.otherCounts)
	// The total shows how much of the home issuer's report still counts.
	for position, totalCount := range stream.GetSubscriberCounts() {
		figures.otherCounts[position] = max(figures.otherCounts[position], totalCount-min(totalCount, getCount(figures.subscriberCounts, position)))
	}
	return figures
}

// submitAudiences reports whether the ledger accepted everything.
func (i *Issuer) submitAudiences(ctx context.Context, tick int, isConfirmationDue bool) bool {
	due := i.audiences.collectDueAudiences(tick, i.getRoutes().reportsAudience)
	ctx, cancel := context.WithTimeout(ctx, i.getTickTimeout())
	defer cancel()
	batches, hasRules2 := slices.Collect(slices.Chunk(due, traffic.MaxReportSize)), i.getRoutes().Status.GetRulesVersion() >= 2
	if hasRules2 && isConfirmationDue {
		batches = append(batches, nil) // An empty report states that the earlier counts still hold.
	}
	for _, batch := range batches {
		report := &apiv1.ReportAudiences{Audiences: batch, IssuerIndex: uint32(i.config.ShardIndex)}
		if !hasRules2 {
			report = new(apiv1.ReportAudiences)
			for _, audience := range batch {
				report.Audiences = append(report.Audiences, &apiv1.Audience{StreamId: audience.StreamId, SubscriberCounts: audience.SubscriberCounts})
			}
		}
		body := &apiv1.TransactionBody{Action: &apiv1.TransactionBody_ReportAudiences{ReportAudiences: report}}
		if _, err := i.config.Ledger.Submit(ctx, i.config.ServiceKey, body); err != nil {
			i.config.Logger.Debug("audience report failed; a later tick repeats it", "error", err)
			return false
		}
		i.audiences.markReported(batch)
	}
	return true
}

type inheritedAudience struct {
	route            *apiv1.StreamRoute
	subscriberCounts []uint32
}

// setReported replaces the ledger's figures. Each stream of inherited also counts the subscribers beyond its leases.
func (t *audienceTable) setReported(reported map[protocol.StreamID]reportedTraffic, inherited []inheritedAudience) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for stream, figures := range reported {
		if a := t.audiences[stream]; a != nil {
			a.removeReportedReleases(t.reported[stream].otherCounts, figures.otherCounts)
		}
		if known := t.reported[stream]; figures.expiredRate > 0 && figures.expiredRate == known.expiredRate {
			figures.messagesPerEpoch = known.messagesPerEpoch
			reported[stream] = figures
		}
	}
	t.reported = reported
	for _, stream := range inherited {
		a := t.openAudienceLocked(stream.route)
		if len(stream.subscriberCounts) != len(a.Positions) { // The route and the counts are read separately.
			stream.subscriberCounts = protocol.SpreadCounts(stream.subscriberCounts, uint32(len(a.Positions)))
		}
		for index := range a.Positions {
			position, count := &a.Positions[index], int(getCount(stream.subscriberCounts, index))
			position.InheritedCount = count - min(count, position.BilledCount+position.FreeCount)
		}
	}
}

func (t *audienceTable) clearInherited() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.previousMixes = nil
	for _, a := range t.audiences {
		for index := range a.Positions {
			a.Positions[index].InheritedCount = 0
		}
	}
}

func (t *audienceTable) collectDueAudiences(tick int, reportsAudience func(protocol.StreamID) bool) (due []*apiv1.Audience) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for stream, a := range t.audiences {
		a.UpdateWeights(t.freeLimit)
		counts, unweightedCount := a.getWeightedCounts()
		isDue := traffic.IsReportDue(tick, uint64(t.reported[stream].unweightedCount), uint64(unweightedCount)) ||
			traffic.IsReportDue(tick, uint64(t.reported[stream].webSocketPercent), uint64(a.webSocketPercent)) ||
			traffic.IsReportDue(tick, uint64(t.reported[stream].coveredPercent), uint64(a.coveredPercent))
		for position, count := range counts {
			isDue = isDue || traffic.IsReportDue(tick, uint64(getCount(t.reported[stream].subscriberCounts, position)), uint64(count))
		}
		if isDue && reportsAudience(stream) {
			due = append(due, &apiv1.Audience{
				StreamId: uint32(stream), SubscriberCounts: counts, UnweightedCount: unweightedCount, WebsocketPercent: a.webSocketPercent, CoveredPercent: a.coveredPercent,
			})
		}
	}
	return due
}

func (t *audienceTable) markReported(audiences []*apiv1.Audience) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, audience := range audiences {
		stream := protocol.StreamID(audience.GetStreamId())
		t.reported[stream] = reportedTraffic{
			t.reported[stream].messagesPerEpoch, audience.GetSubscriberCounts(), t.reported[stream].otherCounts,
			audience.GetUnweightedCount(), audience.GetWebsocketPercent(), audience.GetCoveredPercent(), t.reported[stream].expiredRate,
			t.reported[stream].homeCounts, t.reported[stream].nonHomeCounts,
		}
	}
}
