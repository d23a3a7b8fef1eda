package role

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/workload"
	"github.com/streamjury/streamjury/publisher"
)

const (
	// firstSetupSecond numbers the schedule's seconds until the launch is announced. It precedes every warm-up.
	firstSetupSecond = -1_000_000
	// minSleep lets messages that are due together share one wake-up.
	minSleep = 200 * time.Microsecond
	// maxBestEffortDelay is how far a publisher falls behind in a best-effort phase before it skips messages.
	maxBestEffortDelay = time.Second
)

// scheduledMessage is one message of one second.
type scheduledMessage struct {
	stream         *workload.Stream
	publishedCount *uint32
	ordinal        int
	offset         time.Duration
}

// loadGenerator publishes the schedule of one publisher process.
type loadGenerator struct {
	*environment
	publisher   *publisher.Publisher
	streams     []*workload.Stream
	messages    []scheduledMessage
	incarnation uint32
	// publishedCounts is indexed like streams.
	publishedCounts []uint32
}

func runPublisher(ctx context.Context, env *environment) error {
	dial := env.newDialer(netfault.OriginOther)
	ledger, err := client.New(client.Config{Genesis: env.plan.Genesis, Dial: dial, Now: env.now})
	if err != nil {
		return err
	}
	defer ledger.Close()
	generator := loadGenerator{environment: env, streams: env.plan.ListPublishedStreams(env.process.Index), incarnation: rand.Uint32()}
	generator.publishedCounts = make([]uint32, len(generator.streams))
	generator.publisher, err = publisher.Open(ctx, publisher.Config{
		Ledger: ledger, Key: env.plan.GetProcessKey(plan.RolePublisher, env.process.Index), StateDirectory: env.dataDirectory,
		BatchInterval: time.Duration(env.plan.Scenario.Run.BatchIntervalMs * float64(time.Millisecond)), Dial: dial, Now: env.now, Logger: env.logger,
	})
	if err != nil {
		return err
	}
	env.signalReady()
	if err = generator.publishSchedule(ctx); err == nil {
		<-ctx.Done() // Heartbeats and resends continue while the subscribers drain.
	}
	return errors.Join(err, generator.publisher.Close())
}

// publishSchedule publishes at the normal rates during set-up too, so that the ledger knows the rates at traffic start.
func (g *loadGenerator) publishSchedule(ctx context.Context) error {
	openedAt, isRestarted := time.Now(), g.launch.Load() != nil
	getSetupTime := func() time.Duration { return firstSetupSecond*time.Second + time.Since(openedAt) }
	for second := firstSetupSecond; g.launch.Load() == nil; second++ {
		if err := g.publishSecond(ctx, second, getSetupTime); err != nil {
			return err
		}
		if err := retry.Sleep(ctx, time.Duration(second+1)*time.Second-getSetupTime()); err != nil {
			return err
		}
	}
	<-g.timeline.Announced()
	for second := getFirstSecond(g.timeline.GetElapsed(), isRestarted); second < g.plan.Buckets.CountSeconds(); second++ {
		if err := g.publishSecond(ctx, second, g.timeline.GetElapsed); err != nil {
			return err
		}
	}
	return nil
}

// getFirstSecond returns the first scheduled second of a publisher that learns of the launch at elapsed. Subscribers
// are owed every second from 0, so only a restarted publisher skips any.
func getFirstSecond(elapsed time.Duration, isRestarted bool) int {
	if !isRestarted {
		elapsed = min(elapsed, 0)
	}
	return int(math.Ceil(elapsed.Seconds()))
}

func (g *loadGenerator) publishSecond(ctx context.Context, second int, getTime func() time.Duration) error {
	g.messages = g.messages[:0]
	for index, stream := range g.streams {
		for ordinal, offset := range stream.ListMessageOffsets(second) {
			g.messages = append(g.messages, scheduledMessage{stream: stream, publishedCount: &g.publishedCounts[index], ordinal: ordinal, offset: offset})
		}
	}
	slices.SortStableFunc(g.messages, func(a, b scheduledMessage) int { return cmp.Compare(a.offset, b.offset) })
	start := time.Duration(second) * time.Second
	bucketIndex, isMeasured := g.plan.Buckets.FindIndex(start)
	isBestEffort := isMeasured && g.plan.Buckets.Phases[g.plan.Buckets.List[bucketIndex].PhaseIndex].BestEffort
	for _, message := range g.messages {
		remaining := start + message.offset - getTime()
		if isBestEffort && remaining < -maxBestEffortDelay {
			continue
		}
		if remaining > minSleep {
			if err := retry.Sleep(ctx, remaining); err != nil {
				return err
			}
		}
		*message.publishedCount++
		id := workload.MessageID{Second: second, Ordinal: message.ordinal, Incarnation: g.incarnation, Number: *message.publishedCount}
		payload := message.stream.NewPayload(id, max(start, getTime()))
		if _, err := g.publisher.Publish(ctx, plan.GetStreamID(message.stream.Index), payload); err != nil {
			return fmt.Errorf("publish on stream %s: %w", message.stream.GetName(), err)
		}
		g.recorder.AddToSeries(record.SeriesPublished, 1)
	}
	if isMeasured {
		g.recorder.Update(func(measurements *record.Measurements) {
			measurements.AddToSeries(record.SeriesScheduled, bucketIndex, int64(len(g.messages)))
		})
	}
	return nil
}
