package world

import (
	"math"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

type stream struct {
	// latest is the publisher's last signed frame.
	latest       wire.Header
	messageCount uint64
	// simulatedPositions are the positions whose every delivery is simulated.
	simulatedPositions []*position
	samples            []*sampleRun
	subscriberCount    float64
	messageSize        float64

	*workload.Stream
	id        protocol.StreamID
	positions []position
	scope     protocol.StreamScope
	// reportedRate is the publisher's last report, in messages per epoch.
	reportedRate uint64
	// countsByTick holds messageCount at the report ticks of the last epoch.
	countsByTick [traffic.TicksPerEpoch]uint64
	// rateRatio is the message rate in the second that ends at rateRatioEnd, divided by the mean rate.
	rateRatio    float64
	rateRatioEnd time.Duration
	// publisherDownUntil is the end of the publisher's last restart.
	publisherDownUntil time.Duration
}

type position struct {
	stream *stream
	// relay is nil while the position is vacant.
	relay *relay
	// holders has the regular subscribers.
	holders []holder
	// subscribers is nil unless the relay is simulated.
	subscribers []subscriber
	billedLiars []*holder
	// reportedCount is what the issuer has reported.
	reportedCount int
}

func (w *world) createStreams() {
	w.streams = make([]stream, len(w.traffic.streams))
	var orders []*apiv1.StreamOrder
	for index := range w.streams {
		planned, created := &w.traffic.streams[index], &w.streams[index]
		*created = stream{
			Stream: planned, id: protocol.StreamID(index + 1), positions: make([]position, planned.RelayCount), rateRatioEnd: -workload.Never, publisherDownUntil: -workload.Never,
			subscriberCount: float64(planned.SubscriberCount), messageSize: getMeanSize(planned.Tier),
			scope: protocol.NewStreamScope(w.ledger.GetNetworkID(), sponsorID, protocol.StreamID(index+1), planned.GetName()),
			latest: wire.Header{
				Type: wire.TypeHeartbeat, RunID: 1, BatchNumber: 1, PublishedAtMicros: w.getTime().UnixMicro(),
				FirstSequence: wire.Generation(launchTime / 1000).GetFirstSequence(),
			},
		}
		for slot := range created.positions {
			created.positions[slot].stream = created
		}
		settings := &apiv1.StreamSettings{
			Name: planned.GetName(), PublisherKey: w.getPublisherKey(w.getSite(index + 1)).Bytes(), RelayCount: uint32(planned.RelayCount),
			PayPerEpoch: uint64(planned.Tier.PayPerEpoch), DeadlineMs: planned.Tier.DeadlineS.Duration().Milliseconds(),
			ExpectedDeliveriesPerEpoch: uint64(planned.GetDeliveriesPerS() * w.epochLength.Seconds()),
		}
		if planned.Tier.RelayPool == scenario.PoolTopStakeQuartile {
			settings.MinRelayStake = uint64(w.pool.TopQuartileStake)
		}
		orders = append(orders, &apiv1.StreamOrder{Settings: settings, TotalFunding: uint64(planned.Deposit)})
	}
	for batch := range slices.Chunk(orders, state.MaxBatchSize) {
		w.applyRequired(w.sponsorKey, transaction.NewBody(&apiv1.CreateStreams{Streams: batch}))
	}
}

// getMeanSize returns the mean of the tier's log-normal payload size. 2.326 deviations lie below a 99th percentile.
func getMeanSize(tier *scenario.StreamTier) float64 {
	sigma := math.Log(float64(max(1, tier.SizeP99Bytes))/float64(max(1, tier.SizeMedianBytes))) / 2.326
	return float64(tier.SizeMedianBytes) * math.Exp(sigma*sigma/2)
}

// startTrafficReports reports the rate of the last epoch length, on the publisher's schedule.
func (w *world) startTrafficReports() {
	interval, tick := traffic.GetTickInterval(w.epochLength), 0
	w.scheduleEvery(w.now+interval, interval, func() {
		tick++
		dueBySite := make([][]*stream, max(1, len(w.scenario.Network.SiteShares)))
		for index := range w.streams {
			reported := &w.streams[index]
			oldestCount := &reported.countsByTick[tick%traffic.TicksPerEpoch]
			rate := (reported.messageCount - *oldestCount) * traffic.TicksPerEpoch / uint64(min(tick, traffic.TicksPerEpoch))
			if *oldestCount = reported.messageCount; traffic.IsReportDue(tick, reported.reportedRate, rate) && !w.isPublisherInMinority(reported) && w.now >= reported.publisherDownUntil {
				site := w.getSite(int(reported.id))
				reported.reportedRate, dueBySite[site] = rate, append(dueBySite[site], reported)
			}
		}
		for site, due := range dueBySite {
			w.reportRates(site, due)
		}
		w.submitTransaction(w.sponsorKey, transaction.NewBody(new(apiv1.ReportAudiences)))
		w.scheduleAfter(w.getCommitDelay(), func() {
			for _, member := range w.relays {
				member.target, member.load = nil, relayLoad{}
			}
			w.updateAuditors(tick)
		})
	})
}

// getPublisherKey returns the key that publishes all streams of a site.
func (*world) getPublisherKey(site int) identity.PublicKey { return deriveKey("publisher", site) }

// reportRates sends a site's new rates, and confirms the others.
func (w *world) reportRates(site int, due []*stream) {
	if slices.Contains(w.partition.minoritySites, site) {
		return
	}
	for batch := range slices.Chunk(due, traffic.MaxReportSize) {
		report := new(apiv1.ReportPublishRates)
		for _, reported := range batch {
			report.StreamIds, report.MessagesPerEpoch = append(report.StreamIds, uint32(reported.id)), append(report.MessagesPerEpoch, reported.reportedRate)
		}
		w.scheduleAfter(w.getCommitDelay(), func() { w.applyRequired(w.getPublisherKey(site), transaction.NewBody(report)) })
	}
	w.submitTransaction(w.getPublisherKey(site), transaction.NewBody(new(apiv1.ReportPublishRates)))
}

// followRoutes copies the assignments of the streams whose route changed.
func (w *world) followRoutes(streamIDs []protocol.StreamID) {
	for _, streamID := range streamIDs {
		changed := &w.streams[streamID-1]
		w.issuer.routes[streamID] = w.ledger.GetStreamRoute(streamID)
		for slot, endpoint := range w.issuer.routes[streamID].Relays {
			moved, next := &changed.positions[slot], w.relaysByID[endpoint.RelayId]
			if moved.relay == next {
				continue
			}
			if previous := moved.relay; previous != nil {
				w.stopSubscribers(moved)
				w.setPositions(previous, slices.DeleteFunc(previous.positions, func(held *position) bool { return held == moved }), -changed.getPositionPay())
			}
			if moved.relay = next; next != nil {
				w.setPositions(next, append(next.positions, moved), changed.getPositionPay())
				w.startSubscribers(moved)
			}
		}
	}
}

// getPositionPay returns the pay per epoch that a relay can count on.
func (s *stream) getPositionPay() float64 {
	if s.IsUnderfunded {
		return 0
	}
	return float64(s.Tier.PayPerEpoch) / float64(s.RelayCount)
}

func (s *stream) findPosition(member *relay) *position {
	for slot := range s.positions {
		if s.positions[slot].relay == member {
			return &s.positions[slot]
		}
	}
	return nil
}

// drawPosition returns a random position of the stream.
func (w *world) drawPosition(drawn *stream) *position {
	return &drawn.positions[w.random.IntN(len(drawn.positions))]
}

// drawHolder returns a random regular subscriber of the stream, which must have one.
func (w *world) drawHolder(drawn *stream) (*position, *holder) {
	slot, index := 0, w.random.IntN(drawn.SubscriberCount)
	for ; index >= len(drawn.positions[slot].holders); slot++ {
		index -= len(drawn.positions[slot].holders)
	}
	return &drawn.positions[slot], &drawn.positions[slot].holders[index]
}

func (w *world) drawLossGap() float64 { return w.random.ExpFloat64() / w.scenario.Relays.LossRate }

// publishFrame delivers a batch, or a heartbeat if messageCount is 0. Of the deliveries of relays without a policy it
// simulates only the lost ones.
func (w *world) publishFrame(published *stream, messageCount int) {
	if w.now < published.publisherDownUntil {
		return
	}
	if messageCount > 0 && w.now >= 0 {
		second, receiverCount := &w.result.Seconds[w.now/time.Second], w.countReceivers(published)
		second.Deliveries += receiverCount * float64(messageCount)
		second.DeliveryBytes += receiverCount * published.getBatchSize(messageCount)
	} else if w.now < 0 {
		w.result.WarmupDeliveries[(w.now-time.Duration(w.traffic.firstSecond)*time.Second)/time.Second] += published.subscriberCount * float64(messageCount)
	}
	if published.messageCount += uint64(messageCount); w.isPublisherInMinority(published) {
		return
	}
	header := &published.latest
	header.BatchNumber += uint32(min(1, header.MessageCount))
	header.Previous, header.FirstSequence = header.GetHead(), header.GetNextSequence()
	header.Type, header.MessageCount, header.PublishedAtMicros = wire.TypeHeartbeat, messageCount, int64(launchTime)*1000+w.now.Microseconds()
	if messageCount > 0 {
		header.Type = wire.TypeBatch
		for w.batchesUntilLoss -= published.subscriberCount; w.batchesUntilLoss < 0; w.batchesUntilLoss += w.drawLossGap() {
			w.loseBatch(w.drawHolder(published))
		}
	}
	for _, held := range published.simulatedPositions {
		w.deliverToSubscribers(held, w.describeDelivery(published, messageCount))
	}
	for _, run := range published.samples {
		w.deliverToSample(run, *header)
	}
}

func (s *stream) getBatchSize(messageCount int) float64 {
	return batchOverhead + float64(messageCount)*s.messageSize
}

func (w *world) describeDelivery(current *stream, messageCount int) adversary.Delivery {
	if messageCount == 0 {
		return adversary.Delivery{Now: w.now, Kind: adversary.FrameHeartbeat}
	}
	if w.now >= current.rateRatioEnd {
		second := int(math.Floor(w.now.Seconds()))
		current.rateRatio, current.rateRatioEnd = current.GetRate(second)/current.MessagesPerS, time.Duration(second+1)*time.Second
	}
	return adversary.Delivery{Now: w.now, Kind: adversary.FrameBatch, MessageCount: messageCount, RateRatio: current.rateRatio}
}
