package role

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/workload"
	"github.com/streamjury/streamjury/subscriber"
)

const (
	// frameOverheadBytes is what a batch adds to its payloads: the frame header, the signed fields, the tag and a TLS record.
	frameOverheadBytes = 165
	// stallWindow is the time after a relay's failure in which a stream must publish to count as active.
	stallWindow = 2 * time.Second
)

// session is one identity's subscription to one stream: one key, one ticket and one connection.
type session struct {
	host    *subscriberHost
	stream  *workload.Stream
	site    int
	period  workload.Interval
	planned workload.Subscriber
	client  *subscriber.Client
	account string
	// isInitial marks a subscription that exists when the process starts.
	isInitial bool

	obligation    obligation
	establishedAt time.Duration
	// missingCount is the number of owed messages that have not arrived.
	missingCount atomic.Int64

	firstID workload.MessageID
	lastID  workload.MessageID
	// lastRelay is 0 until the first message.
	lastRelay     protocol.RelayID
	lastArrivalAt time.Duration
	// isAfterGap is true from a reported gap to the next message.
	isAfterGap bool
	// gapPeriod spans the times of the gaps since the last message, while isAfterGap is true.
	gapPeriod workload.Interval
	// messagePrice is what one message adds to a withholdable series until pricedUntil.
	messagePrice int64
	pricedUntil  time.Duration
	// lastBatchTime is the publish time that the messages of the latest batch share.
	lastBatchTime time.Time
}

// runSession ends at the planned time, or later, within the drain timeout, once it has all that it is owed.
func (s *session) runSession(ctx context.Context) {
	host := s.host
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	host.timeline.AfterFunc(host.obligations.getDrainDeadline(s.period.End), cancel)
	host.timeline.AfterFunc(s.period.End, func() {
		if s.missingCount.Load() <= 0 {
			cancel()
		}
	})
	subscription, err := s.subscribe(ctx)
	if !s.planned.IsSlow {
		s.recordObligation()
	}
	s.lastID.Second = firstSetupSecond - 1
	defer s.recordMissingMessages(workload.MessageID{Second: s.obligation.endSecond})
	if err != nil {
		host.logger.Warn("a subscription was never established", "stream", s.stream.GetName(), "start", s.period.Start, "error", err)
		return
	}
	defer subscription.Close()
	s.establishedAt = host.timeline.GetElapsed()
	gapCount := 0
	for ctx.Err() == nil && (s.missingCount.Load() > 0 || host.timeline.GetElapsed() < s.period.End) {
		if s.planned.IsSlow && s.waitForNextRead(ctx) != nil {
			break
		}
		message, err := subscription.Next(ctx)
		if _, isGap := errors.AsType[*subscriber.GapError](err); isGap {
			gapCount++
			s.recordGap(host.timeline.GetElapsed())
			host.logger.Info("a subscription reports a gap", "stream", s.stream.GetName(), "slow", s.planned.IsSlow, "at", host.timeline.GetElapsed(), "error", err)
			continue
		}
		if err != nil {
			if ctx.Err() == nil {
				host.recorder.AddProblem("P9: a subscription to stream %s failed: %v", s.stream.GetName(), err)
			}
			break
		}
		s.recordMessage(message)
		if launch := host.launch.Load(); launch != nil && len(launch.TrackedRelays) > 0 && !isExempt(s.planned) {
			s.recordAssignment(subscription.GetStats().PrimaryRelay, message)
		}
	}
	if missingCount := s.missingCount.Load(); missingCount > 0 && host.timeline.GetElapsed() >= s.period.End {
		host.logger.Warn("a subscription ended without messages that it was owed", "stream", s.stream.GetName(), "missing_count", missingCount,
			"site", s.site, "publisher_site", host.plan.GetPublisher(s.stream.Index).Site, "first_second", s.obligation.firstSecond,
			"end_second", s.obligation.endSecond, "first_message", s.firstID, "last_message", s.lastID, "last_relay", s.lastRelay, "stats", subscription.GetStats(),
			"status", subscription.GetStatus(), "gap_count", gapCount, "established_at", s.establishedAt, "last_arrival_at", s.lastArrivalAt, "ended_at", host.timeline.GetElapsed())
	}
}

func (s *session) subscribe(ctx context.Context) (*subscriber.Subscription, error) {
	host := s.host
	isFromSetup := s.period.Start == -workload.Never
	if isFromSetup {
		host.recorder.AddToCounter(record.CounterSubscriptions, 1)
	}
	if s.isInitial {
		defer host.connecting.Done()
	}
	if isFromSetup {
		_ = retry.Sleep(ctx, time.Duration(rand.Float64()*float64(host.plan.Scenario.Subscribers.ArrivalS.Duration()))) // Subscribe fails too if ctx has ended.
	}
	token, err := host.newToken(s.account, s.planned.IsBilled)
	if err != nil {
		return nil, err
	}
	source := subscriber.Source{IssuerAddress: host.plan.GetIssuer(s.stream.Index).Address, ServiceKey: host.serviceKey, StreamName: s.stream.GetName(), FallbackAddresses: host.issuerAddresses}
	for startedAt := time.Now(); ; {
		subscription, err := s.client.Subscribe(ctx, subscriber.Request{
			Source: source, Token: token, DisableReceipts: !s.planned.SignsReceipts, UseWebSocket: s.planned.UsesWebSocket,
		})
		if err == nil {
			s.recordJoin(isFromSetup, time.Since(startedAt))
		}
		// An issuer that has just started may not know the stream yet.
		if !errors.Is(err, subscriber.ErrUnknownStream) || retry.Sleep(ctx, retry.AddJitter(time.Second)) != nil {
			return subscription, err
		}
	}
}

func (s *session) recordJoin(isFromSetup bool, duration time.Duration) {
	s.host.recorder.Update(func(measurements *record.Measurements) {
		name := record.HistogramLaterJoin
		if isFromSetup {
			name = record.HistogramSetupJoin
			measurements.Counters[record.CounterConnected]++
		}
		measurements.EnsureHistogram(name).RecordDuration(duration)
	})
}

func (s *session) waitForNextRead(ctx context.Context) error {
	interval := workload.Never
	if readsPerS := s.host.plan.Scenario.Subscribers.SlowReadsPerS; readsPerS > 0 {
		interval = time.Duration(float64(time.Second) / readsPerS)
	}
	return retry.Sleep(ctx, interval)
}

// recordObligation counts every message that the session will be owed, from the stream's schedule.
func (s *session) recordObligation() {
	host := s.host
	s.obligation = host.obligations.getObligation(s.stream, s.site, s.period, host.timeline.GetElapsed())
	owedCounts := make([]int64, len(host.plan.Buckets.List))
	for second := s.obligation.firstSecond; second < s.obligation.endSecond; second++ {
		if bucketIndex, _ := host.plan.Buckets.FindIndex(time.Duration(second) * time.Second); s.obligation.coversSecond(second) {
			owedCounts[bucketIndex] += int64(s.stream.CountMessages(second))
		}
	}
	host.recorder.Update(func(measurements *record.Measurements) {
		for bucketIndex, count := range owedCounts {
			measurements.AddToSeries(record.SeriesOwed, bucketIndex, count)
			s.missingCount.Add(count)
		}
	})
}

func (s *session) recordGap(reportedAt time.Duration) {
	if !s.isAfterGap {
		s.isAfterGap, s.gapPeriod.Start = true, reportedAt
	}
	s.gapPeriod.End = reportedAt
}

func (s *session) recordMessage(message subscriber.Message) {
	host, buckets := s.host, s.host.plan.Buckets
	arrivalAt := host.timeline.GetElapsed()
	id, publishedAt, err := s.stream.ParsePayload(message.Payload)
	// A publisher that restarts during set-up repeats its seconds.
	if err != nil || id.Second >= 0 && !id.IsAfter(s.lastID) {
		host.logger.Error("the application received a bad message", "stream", s.stream.GetName(), "id", id, "last_id", s.lastID, "relay", message.Relay, "error", err)
		host.recorder.AddToCounter(record.CounterBadMessages, 1)
		return
	}
	scheduledBucket, isMeasured := buckets.FindIndex(time.Duration(id.Second) * time.Second)
	isOwed := isMeasured && s.obligation.coversSecond(id.Second)
	if isOwed {
		s.missingCount.Add(-1)
		s.recordStall(message.Relay, publishedAt, arrivalAt)
	}
	s.recordMissingMessages(id)
	byteCount := len(message.Payload)
	if !message.PublishedAt.Equal(s.lastBatchTime) {
		byteCount, s.lastBatchTime = byteCount+frameOverheadBytes, message.PublishedAt
	}
	if s.lastRelay == 0 {
		s.firstID = id
	}
	s.lastID, s.lastRelay, s.lastArrivalAt, s.isAfterGap = id, message.Relay, arrivalAt, false
	host.recorder.Update(func(measurements *record.Measurements) {
		if arrivalBucket, isInTrafficTime := buckets.FindIndex(arrivalAt); isInTrafficTime {
			measurements.AddToSeries(record.SeriesDeliveries, arrivalBucket, 1)
			measurements.AddToSeries(record.SeriesDeliveredBytes, arrivalBucket, int64(byteCount))
		}
		if isOwed {
			measurements.AddToSeries(record.SeriesReceived, scheduledBucket, 1)
			measurements.EnsureHistogram(host.latencyNames[buckets.List[scheduledBucket].PhaseIndex]).RecordDuration(arrivalAt - publishedAt)
			if arrivalAt-publishedAt > s.stream.Tier.DeadlineS.Duration() {
				measurements.EnsureHistogram(record.HistogramLateArrival).RecordDuration(arrivalAt)
			}
		}
	})
}

// recordAssignment counts one message toward the relay that should have delivered it.
func (s *session) recordAssignment(primary protocol.RelayID, message subscriber.Message) {
	series, isTracked := s.host.getTrackedSeries()[primary]
	if !isTracked || !s.host.recorder.AddToSeries(series.assigned, 1) || !s.planned.IsBilled || !s.planned.SignsReceipts {
		return
	}
	if now, epochLength := s.host.timeline.GetElapsed(), s.host.plan.GetEpochLength(); now >= s.pricedUntil {
		s.pricedUntil = now.Truncate(epochLength) + epochLength
		messageCount := 0
		for second := (s.pricedUntil - epochLength) / time.Second; second < s.pricedUntil/time.Second; second++ {
			messageCount += s.stream.CountMessages(int(second))
		}
		s.messagePrice = int64(record.WithholdableScale * s.host.plan.Audience.GetWithholdablePay(s.planned, s.stream) / float64(max(1, messageCount)))
	}
	s.host.recorder.AddToSeries(series.withholdable, s.messagePrice)
	if message.Relay == primary && time.Since(message.PublishedAt) <= s.stream.Tier.DeadlineS.Duration() {
		s.host.recorder.AddToSeries(series.servedWithholdable, s.messagePrice)
	}
}

// recordMissingMessages counts the owed messages between the previous message and next, which has no Number at the
// session's end. If one publisher process sent both, they are skips: it sent those too, whatever happened to its machine.
func (s *session) recordMissingMessages(next workload.MessageID) {
	previous, buckets := s.lastID, s.host.plan.Buckets
	isSilent, isSkip := next.Number != 0 && !s.isAfterGap, previous.Number != 0 && next.Number != 0 && previous.Incarnation == next.Incarnation
	if isSilent && isSkip && next.Number > previous.Number+1 {
		s.host.recorder.AddToCounter(record.CounterSilentSkips, int(next.Number-previous.Number-1))
	}
	gapPeriod := workload.Interval{End: workload.Never}
	if s.isAfterGap {
		gapPeriod = s.gapPeriod
	}
	for second := max(previous.Second, s.obligation.firstSecond); second <= next.Second; second++ {
		count := next.Ordinal
		if second < next.Second {
			count = s.stream.CountMessages(second)
		}
		if second == previous.Second {
			count -= previous.Ordinal + 1
		}
		if count <= 0 || !s.obligation.coversSecond(second) {
			continue
		}
		bucketIndex, _ := buckets.FindIndex(time.Duration(second) * time.Second)
		s.host.recorder.Update(func(measurements *record.Measurements) {
			if (!isSilent || time.Duration(second)*time.Second < s.establishedAt) && !buckets.Phases[buckets.List[bucketIndex].PhaseIndex].BestEffort {
				measurements.AddMissingMessages(s.stream.Index, second, int64(count), gapPeriod)
			}
			if isSkip {
				measurements.AddToSeries(record.SeriesSkipped, bucketIndex, int64(count))
			}
		})
	}
}

// recordStall measures the first message after the session's relay was killed or paused: one that came from
// another relay, or only when the downtime was over.
func (s *session) recordStall(relay protocol.RelayID, publishedAt, arrivalAt time.Duration) {
	relayIndex, hasDowntime := s.host.findFaultyRelay(s.lastRelay)
	if !hasDowntime {
		return
	}
	for _, downtime := range s.host.downtimes[relayIndex] {
		wasActive := (s.lastArrivalAt-downtime.Start).Abs() < stallWindow && publishedAt < downtime.Start+stallWindow
		if wasActive && arrivalAt > downtime.Start && s.lastArrivalAt < downtime.End && (relay != s.lastRelay || arrivalAt >= downtime.End) {
			name := record.HistogramKillStall
			if downtime.IsPause {
				name = record.HistogramPauseStall
			}
			s.host.recorder.Update(func(measurements *record.Measurements) {
				measurements.EnsureHistogram(name).RecordDuration(arrivalAt - max(publishedAt, downtime.Start))
			})
		}
	}
}
