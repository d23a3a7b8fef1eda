package role

import (
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// minWideningCount is the number of messages from which a dropper trusts its measured loss.
const minWideningCount = 500

// relayBehavior holds the policy of one relay process, which all of its connections share.
type relayBehavior struct {
	env            *environment
	refusesRepairs bool

	mutex sync.Mutex
	// link decides for an honest relay. sampledLink loses sampledConnectionRatio times as much.
	link, sampledLink *adversary.Link
	// dropper, unless nil, replaces both.
	dropper *adversary.Dropper
	// servedSeries is empty unless the relay is tracked.
	servedSeries record.SeriesName
	hasDropped   bool
	// sinceWidening counts the messages since the dropper last widened its selection of keys.
	sinceWidening record.RelayRecord
	snapshot      *view.Snapshot
	loads         []adversary.StreamLoad
	padding       *receiptPadder
}

func newRelayBehavior(env *environment, seed workload.Seed) *relayBehavior {
	config := adversary.NewLinkConfig(env.plan.Scenario, env.plan.Pool.Relays[env.process.Index].IsLossy)
	sampledConfig := config
	sampledConfig.LossRate *= sampledConnectionRatio
	return &relayBehavior{
		env: env, link: adversary.NewLink(config, seed), sampledLink: adversary.NewLink(sampledConfig, seed.DeriveNamed("sampled")), snapshot: new(view.Snapshot),
	}
}

// setSnapshot tells the policy what the relay owes, and whether it is accused.
func (b *relayBehavior) setSnapshot(snapshot *view.Snapshot) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if changed, removed := snapshot.DiffRoutes(b.snapshot); len(changed)+len(removed) > 0 {
		b.loads = nil
		for id := range snapshot.Routes {
			if stream := b.env.plan.GetStream(id); stream != nil {
				b.loads = append(b.loads, adversary.NewStreamLoad(b.env.plan.Scenario, id, stream))
			}
		}
		b.getPolicyLocked(false).SetStreams(b.loads)
	}
	if b.snapshot = snapshot; b.dropper != nil {
		b.dropper.SetAccused(b.env.timeline.GetElapsed(), snapshot.Relay.GetOpenCaseId() != 0)
	}
}

// startTracking counts what the relay serves from now on. dropper is nil for a flag target.
func (b *relayBehavior) startTracking(dropper *adversary.Dropper, padding *receiptPadder) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.servedSeries, b.dropper, b.padding = record.GetServedSeries(b.env.process.Index), dropper, padding; dropper != nil {
		dropper.SetStreams(b.loads)
	}
}

func (b *relayBehavior) isHonest() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.dropper == nil
}

// callDropper calls decide with exclusive access to the dropper's policy.
func callDropper[T any](behavior *relayBehavior, decide func(*adversary.Dropper, time.Duration) T) T {
	behavior.mutex.Lock()
	defer behavior.mutex.Unlock()
	return decide(behavior.dropper, behavior.env.timeline.GetElapsed())
}

func (b *relayBehavior) getPolicyLocked(isSampled bool) adversary.Policy {
	switch {
	case b.dropper != nil:
		return b.dropper
	case isSampled:
		return b.sampledLink
	default:
		return b.link
	}
}

func (b *relayBehavior) isPrimaryLocked(route *apiv1.StreamRoute, slot protocol.Slot) bool {
	return route != nil && ticket.GetPrimaryRelay(route, slot).GetRelayId() == b.snapshot.Relay.GetId()
}

// recordDeliveriesLocked counts the messages that were due on a connection of a real subscriber.
func (b *relayBehavior) recordDeliveriesLocked(now time.Duration, owedCount, droppedCount int) {
	if owedCount == 0 || now < 0 || b.dropper != nil && now < b.dropper.GetStart() {
		return
	}
	recent := &b.sinceWidening
	recent.OwedCount, recent.DroppedCount = recent.OwedCount+int64(owedCount), recent.DroppedCount+int64(droppedCount)
	if b.dropper != nil && recent.OwedCount >= minWideningCount && b.dropper.WidenSelection(float64(recent.DroppedCount)/float64(recent.OwedCount)) {
		*recent = record.RelayRecord{}
	}
	b.env.recorder.Update(func(measurements *record.Measurements) {
		counted := measurements.Relays[b.env.process.Index]
		counted.OwedCount += int64(owedCount)
		counted.DroppedCount += int64(droppedCount)
		measurements.Relays[b.env.process.Index] = counted
	})
}

func (b *relayBehavior) recordFirstDropLocked(now time.Duration) {
	if b.dropper == nil || b.hasDropped {
		return
	}
	b.hasDropped = true
	b.env.recorder.Update(func(measurements *record.Measurements) {
		counted := measurements.Relays[b.env.process.Index]
		counted.FirstDropAt = new(now)
		for _, load := range b.loads {
			counted.AssignedPerS += load.DeliveriesPerS
		}
		measurements.Relays[b.env.process.Index] = counted
	})
}
