package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/observer"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

const (
	// streamsPerTransaction is the ledger's limit. The transactions are serial, because the plan fixes the streams' IDs.
	streamsPerTransaction = 1000
	// stalledCountTimeout is how long a count that is nearly complete may stand still before the run goes on without the
	// machines that are missing.
	stalledCountTimeout = 30 * time.Second
	// minCompleteFraction is the share of the expected count that makes it nearly complete.
	minCompleteFraction = 0.7
)

// coordinator is the part of a run that happens once: set-up of the streams, the launch and the ledger's record.
type coordinator struct {
	*runner
	sponsorView *view.View
	narrator    *narrator

	observerMutex sync.Mutex
	observer      *observer.Observer
	record        record.CoordinatorRecord
}

func newCoordinator(r *runner) *coordinator {
	c := &coordinator{
		runner: r, observer: observer.New(r.plan), record: record.CoordinatorRecord{Input: r.Input},
		sponsorView: r.newSponsorView(r.ledger),
	}
	c.narrator = newNarrator(c)
	return c
}

// updateObserver calls update with exclusive access to c.observer and c.record.
func (c *coordinator) updateObserver(update func(*observer.Observer)) {
	c.observerMutex.Lock()
	defer c.observerMutex.Unlock()
	update(c.observer)
}

func (c *coordinator) getRecord() (copied *record.CoordinatorRecord) {
	c.updateObserver(func(ledger *observer.Observer) {
		copied = new(c.record)
		copied.Ledger = ledger.GetRecord()
	})
	return copied
}

// waitForCount returns when getCount reaches expected. With several machines it continues without the rest instead of failing.
func (c *coordinator) waitForCount(ctx context.Context, unit string, expected int, getCount func(context.Context) (int, error)) error {
	count, startedAt, changedAt, printedAt := 0, time.Now(), time.Now(), time.Now()
	return c.pollUntil(ctx, func() (bool, error) {
		current, err := getCount(ctx)
		if err != nil || current >= expected {
			return true, err
		}
		if current != count {
			count, changedAt = current, time.Now()
		}
		if time.Since(printedAt) > progressInterval {
			printedAt = time.Now()
			c.printProgress("%d of %d %s", count, expected, unit)
		}
		isOverdue := time.Since(startedAt) > c.plan.Scenario.Run.SetupTimeoutS.Duration()
		isStalled := float64(count) >= minCompleteFraction*float64(expected) && time.Since(changedAt) > stalledCountTimeout
		if c.isDistributed() && count > 0 && (isOverdue || isStalled) {
			c.printProgress("warning: continuing with %d of %d %s", count, expected, unit)
			return true, nil
		}
		if isOverdue {
			return true, fmt.Errorf("only %d of %d %s after run.setup_timeout_s", count, expected, unit)
		}
		return false, nil
	})
}

func (c *coordinator) setUpStreams(ctx context.Context) error {
	return c.runStep(ctx, "creating the streams", coordinatorStepCount, func(ctx context.Context) error {
		err := c.waitForCount(ctx, "relays joined", c.plan.Scenario.Relays.Count, func(ctx context.Context) (int, error) {
			network, err := c.ledger.GetNetwork(ctx)
			return int(network.GetStatus().GetActiveRelayCount()), err
		})
		if err != nil {
			return err
		}
		if err := c.admitSponsor(ctx); err != nil {
			return err
		}
		positionCount := 0
		for streams := range slices.Chunk(c.plan.Streams, streamsPerTransaction) {
			if err := c.createStreams(ctx, streams); err != nil {
				return err
			}
			for _, stream := range streams {
				positionCount += stream.RelayCount
			}
		}
		if err := c.waitForCount(ctx, "relay positions assigned", positionCount, c.countAssignedPositions); err != nil {
			return err
		}
		return c.addToCounter(ctx, plan.CounterStreamsAssigned, 1)
	})
}

func (c *coordinator) admitSponsor(ctx context.Context) error {
	sponsorKey := c.plan.GetSponsorKey()
	if _, err := c.submitAction(ctx, c.ledger, c.plan.GetAdminKey(), &apiv1.AdmitSponsor{SponsorKey: sponsorKey.Public().Bytes(), Name: "sponsor"}); err != nil {
		return err
	}
	services := &apiv1.SponsorServices{ServiceKey: c.plan.GetServiceKey().Public().Bytes()}
	for _, process := range c.plan.Processes[plan.RoleSponsor] {
		services.IssuerAddresses = append(services.IssuerAddresses, process.Address)
		if c.plan.RunsSentinel(process.Index) {
			services.SentinelAddresses = append(services.SentinelAddresses, process.SecondAddress)
		}
	}
	_, err := c.submitAction(ctx, c.ledger, sponsorKey, services)
	return err
}

func (c *coordinator) createStreams(ctx context.Context, streams []workload.Stream) error {
	action := new(apiv1.CreateStreams)
	for _, stream := range streams {
		settings := &apiv1.StreamSettings{
			Name:                       stream.GetName(),
			PublisherKey:               c.plan.GetProcessKey(plan.RolePublisher, c.plan.GetPublisher(stream.Index).Index).Public().Bytes(),
			RelayCount:                 uint32(stream.RelayCount),
			PayPerEpoch:                uint64(stream.Tier.PayPerEpoch),
			DeadlineMs:                 stream.Tier.DeadlineS.Duration().Milliseconds(),
			DeclaredMessagesPerS:       getDeclaredRate(&stream),
			ExpectedDeliveriesPerEpoch: uint64(stream.GetDeliveriesPerS() * c.plan.GetEpochLength().Seconds()),
		}
		if stream.Tier.RelayPool == scenario.PoolTopStakeQuartile {
			settings.MinRelayStake = uint64(c.plan.Pool.TopQuartileStake)
		}
		action.Streams = append(action.Streams, &apiv1.StreamOrder{Settings: settings, TotalFunding: uint64(stream.Deposit)})
	}
	result, err := c.submitAction(ctx, c.ledger, c.plan.GetSponsorKey(), action)
	if err != nil {
		return err
	}
	if expected := plan.GetStreamID(streams[0].Index); len(result.Ids) == 0 || result.Ids[0] != uint64(expected) {
		return fmt.Errorf("stream %s did not get ID %d; is the ledger of an earlier run still running?", streams[0].GetName(), expected)
	}
	return nil
}

// getDeclaredRate leaves a margin that a Poisson count at the stream's peak rate practically never exceeds.
func getDeclaredRate(stream *workload.Stream) uint32 { return uint32(2*stream.GetPeakRate()) + 10 }

func (c *coordinator) countAssignedPositions(context.Context) (count int, err error) {
	for _, route := range c.sponsorView.GetSnapshot().Routes {
		for _, relay := range route.Relays {
			if relay.RelayId != 0 {
				count++
			}
		}
	}
	return count, nil
}

// launchNetwork waits for every machine's subscribers, selects the droppers and fixes traffic start.
func (c *coordinator) launchNetwork(ctx context.Context) error {
	err := c.waitForCount(ctx, "machines ready", len(c.plan.Hosts), func(ctx context.Context) (int, error) {
		return c.readCounter(ctx, plan.CounterMachinesReady)
	})
	if err != nil {
		return err
	}
	droppers := c.plan.Pool.SelectDroppers(c.computeLoads())
	if err := c.announceTrackedRelays(ctx, droppers); err != nil {
		return err
	}
	// Every process must learn the time before it comes, and the ledger's clock may be ahead.
	config := c.plan.Scenario
	lead := max(config.Run.WarmupS.Duration(), 2*time.Second+5*c.getPollInterval()) + time.Duration(config.Network.ClockSkewMs)*time.Millisecond
	launchTime := protocol.NewTimestamp(time.Now().Add(lead))
	c.updateObserver(func(*observer.Observer) { c.record.Droppers, c.record.SetupTime = droppers, time.Since(c.startedAt) })
	_, err = c.submitAction(ctx, c.ledger, c.plan.GetAdminKey(), &apiv1.LaunchNetwork{LaunchTimeMs: int64(launchTime)})
	return err
}

// announceTrackedRelays puts the droppers and the other flag targets into their counters.
func (c *coordinator) announceTrackedRelays(ctx context.Context, droppers []workload.Dropper) error {
	relays := slices.Clone(droppers)
	for _, relay := range c.plan.Pool.Relays {
		if relay.IsFlagTarget && !slices.ContainsFunc(droppers, func(dropper workload.Dropper) bool { return dropper.RelayIndex == relay.Index }) {
			relays = append(relays, workload.Dropper{RelayIndex: relay.Index, TableIndex: plan.NoTable})
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	for ordinal, planned := range relays {
		group.Go(func() error {
			relay, err := c.ledger.GetRelayByNodeKey(ctx, c.plan.GetProcessKey(plan.RoleRelay, planned.RelayIndex).Public())
			if errors.Is(err, client.ErrNotFound) {
				return nil // Its machine did not start.
			}
			if err != nil {
				return err
			}
			tracked := plan.TrackedRelay{Dropper: planned, ID: protocol.RelayID(relay.Id)}
			return c.addToCounter(ctx, plan.GetTrackingCounter(ordinal), tracked.EncodeAmount())
		})
	}
	return group.Wait()
}

// computeLoads returns, by relay index, the deliveries per second that the current assignment gives each relay.
func (c *coordinator) computeLoads() []float64 {
	loads, indexByAddress := make([]float64, len(c.plan.Pool.Relays)), c.plan.IndexRelaysByAddress()
	for id, route := range c.sponsorView.GetSnapshot().Routes {
		for _, relay := range route.Relays {
			if index, isPlanned := indexByAddress[relay.Address]; isPlanned {
				loads[index] += c.plan.GetStream(id).GetDeliveriesPerS() / float64(len(route.Relays))
			}
		}
	}
	return loads
}

// topUpStreams submits one top-up for each underfunded stream from the event's site.
func (c *coordinator) topUpStreams(ctx context.Context, event scenario.Event) {
	site := max(event.Site, 0)
	c.printProgress("event: top-ups from site %d", site)
	var group errgroup.Group
	group.SetLimit(4 * maxConcurrentRequests)
	for index := range c.plan.Streams {
		amount := c.plan.Streams[index].GetPay(event.EpochsOfPay)
		if !c.plan.Streams[index].IsUnderfunded || amount == 0 {
			continue
		}
		group.Go(func() error {
			c.updateObserver(func(ledger *observer.Observer) { ledger.RecordTopUpAttempt(index, amount) })
			period := workload.Interval{Start: c.timeline.GetElapsed()}
			topUp := &apiv1.TopUpStream{StreamId: uint32(plan.GetStreamID(index)), Amount: uint64(amount)}
			if _, err := c.submitAction(ctx, c.siteLedgers[site], c.plan.GetSponsorKey(), topUp); err != nil {
				return err
			}
			period.End = c.timeline.GetElapsed()
			c.updateObserver(func(ledger *observer.Observer) { ledger.RecordTopUp(index, amount, site, period) })
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		c.printProgress("warning: a top-up was not acknowledged: %v", err)
	}
}
