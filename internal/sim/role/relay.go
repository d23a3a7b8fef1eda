package role

import (
	"context"
	"slices"
	"sync"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/relaynode"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/netfault"

	"github.com/streamjury/streamjury/internal/sim/workload"
	"github.com/streamjury/streamjury/internal/view"
)

func runRelay(ctx context.Context, env *environment) error {
	seed := workload.Seed(env.plan.Scenario.Seed).DeriveNamed("relay_behavior").Derive(env.process.Index)
	interceptor := newInterceptor(env, seed.DeriveNamed("link"))
	var member *cartelMember
	if env.plan.Pool.Relays[env.process.Index].IsCartel {
		member = newCartelMember(env, seed.DeriveNamed("cartel"))
		interceptor.refusesRepairs = member.decisions.ShouldRefuseRepair()
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	config := relaynode.Config{
		Genesis: env.plan.Genesis, Key: interceptor.nodeKey, DataDirectory: env.dataDirectory,
		ListenAddress: env.plan.GetListenAddress(env.process, env.process.Address),
		Dial:          env.newAuditorDialer(), AuditDial: env.newCovertDialer(netfault.OriginRelayAudit),
		Meter: env.meterAudit, Interceptor: interceptor, Now: env.now, Logger: env.logger,
		OnReady: func(node *relaynode.Node) {
			tasks.Go(func() { followAssignment(ctx, env, node.View, interceptor) })
			tasks.Go(func() { runDropper(ctx, env, node, interceptor, seed.DeriveNamed("dropper")) })
			if member != nil {
				tasks.Go(func() { member.runAttacks(ctx, node) })
			}
			env.signalReady()
		},
	}
	if member != nil {
		config.DisablePeerAudit, config.VotingPolicy = true, member.decideVote
	}
	return relaynode.Run(ctx, config)
}

// followAssignment tells the interceptor what the relay owes, and whether it is accused.
func followAssignment(ctx context.Context, env *environment, ledgerView *view.View, interceptor *interceptor) {
	var previous *view.Snapshot
	for snapshot := range ledgerView.Follow(ctx) {
		if changed, removed := snapshot.DiffRoutes(previous); len(changed)+len(removed) > 0 {
			var loads []adversary.StreamLoad
			for id := range snapshot.Routes {
				if stream := env.plan.GetStream(id); stream != nil {
					loads = append(loads, adversary.StreamLoad{Stream: id, DeliveriesPerS: stream.GetDeliveriesPerS() / float64(stream.RelayCount)})
				}
			}
			interceptor.setStreams(loads)
		}
		interceptor.setAccused(snapshot.Relay.GetOpenCaseId() != 0)
		previous = snapshot
	}
}

// findDropper waits for the launch, and returns the misbehavior of the relay with relayIndex if the launch lists one.
func (e *environment) findDropper(ctx context.Context, relayIndex int) (dropper workload.Dropper, exists bool) {
	select {
	case <-e.timeline.Announced():
	case <-ctx.Done():
		return dropper, false
	}
	droppers := e.launch.Load().Droppers
	if index := slices.IndexFunc(droppers, func(dropper workload.Dropper) bool { return dropper.RelayIndex == relayIndex }); index >= 0 {
		return droppers[index], true
	}
	return dropper, false
}

// relayDirectory tells the cartel who is behind a relay's address.
type relayDirectory struct {
	env            *environment
	indexByAddress map[string]int
}

func newRelayDirectory(env *environment) relayDirectory {
	return relayDirectory{env: env, indexByAddress: env.plan.IndexRelaysByAddress()}
}

// describePeer waits for the launch.
func (d relayDirectory) describePeer(ctx context.Context, endpoint *apiv1.RelayEndpoint) adversary.Peer {
	peer := adversary.Peer{RelayID: protocol.RelayID(endpoint.GetRelayId())}
	if index, isPlanned := d.indexByAddress[endpoint.GetAddress()]; isPlanned {
		relay := &d.env.plan.Pool.Relays[index]
		peer.IsCartel, peer.IsFlagTarget = relay.IsCartel, relay.IsFlagTarget
		_, peer.IsDropper = d.env.findDropper(ctx, index)
	}
	return peer
}
