package role

import (
	"context"
	"slices"
	"sync"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/plan"
)

// waitForTrackedRelays waits for the launch. It returns nil when ctx ends first.
func (e *environment) waitForTrackedRelays(ctx context.Context) []plan.TrackedRelay {
	select {
	case <-e.timeline.Announced():
		return e.launch.Load().TrackedRelays
	case <-ctx.Done():
		return nil
	}
}

func (e *environment) findTrackedRelay(ctx context.Context, relayIndex int) (tracked plan.TrackedRelay, exists bool) {
	relays := e.waitForTrackedRelays(ctx)
	if index := slices.IndexFunc(relays, func(tracked plan.TrackedRelay) bool { return tracked.RelayIndex == relayIndex }); index >= 0 {
		return relays[index], true
	}
	return tracked, false
}

// relayDirectory tells the cartel who is behind a relay's address. Its methods wait for the launch.
type relayDirectory struct {
	env            *environment
	indexByAddress map[string]int
	targetsOnce    sync.Once
	targets        []*apiv1.AuditTarget
}

func newRelayDirectory(env *environment) *relayDirectory {
	return &relayDirectory{env: env, indexByAddress: env.plan.IndexRelaysByAddress()}
}

func (d *relayDirectory) describePeer(ctx context.Context, endpoint *apiv1.RelayEndpoint) adversary.Peer {
	peer := adversary.Peer{RelayID: protocol.RelayID(endpoint.GetRelayId())}
	if index, isPlanned := d.indexByAddress[endpoint.GetAddress()]; isPlanned {
		relay := &d.env.plan.Pool.Relays[index]
		tracked, isTracked := d.env.findTrackedRelay(ctx, index)
		peer.IsCartel, peer.IsFlagTarget, peer.IsDropper = relay.IsCartel, relay.IsFlagTarget, isTracked && tracked.IsDropper()
	}
	return peer
}

// listFlagTargets returns the flag targets that have streams at the first call. Each is a relay of this run.
func (d *relayDirectory) listFlagTargets(ctx context.Context) []*apiv1.AuditTarget {
	d.targetsOnce.Do(func() {
		if err := d.readFlagTargets(ctx); err != nil && ctx.Err() == nil {
			d.env.recorder.AddProblem("run: the cartel could not read the streams of its targets: %v", err)
		}
	})
	return d.targets
}

func (d *relayDirectory) readFlagTargets(ctx context.Context) error {
	ledger, err := client.New(client.Config{Genesis: d.env.plan.Genesis})
	if err != nil {
		return err
	}
	defer ledger.Close()
	for _, tracked := range d.env.waitForTrackedRelays(ctx) {
		if tracked.IsDropper() {
			continue
		}
		target, err := ledger.GetAuditTarget(ctx, tracked.ID)
		if err != nil {
			return err
		}
		if len(target.GetStreams()) > 0 && d.describePeer(ctx, target.GetRelay()).IsFlagTarget {
			d.targets = append(d.targets, target)
		}
	}
	return nil
}
