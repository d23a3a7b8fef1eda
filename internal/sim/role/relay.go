package role

import (
	"context"
	"sync"

	"github.com/streamjury/streamjury/internal/daemon/relaynode"
	"github.com/streamjury/streamjury/internal/platform/idle"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

func runRelay(ctx context.Context, env *environment) error {
	seed, nodeKey := env.plan.GetBehaviorSeed(env.process.Index), env.plan.GetProcessKey(plan.RoleRelay, env.process.Index)
	listenerConfig := relay.ListenerConfig{Key: nodeKey, Address: env.plan.GetListenAddress(env.process, env.process.Address), Logger: env.logger}
	if env.process.SecondAddress != "" {
		listenerConfig.WebSocketAddress = env.plan.GetListenAddress(env.process, env.process.SecondAddress)
	}
	listener, err := relay.Listen(listenerConfig)
	if err != nil {
		return err
	}
	behavior := newRelayBehavior(env, seed.DeriveNamed("link"))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	config := relaynode.Config{
		Genesis: env.plan.Genesis, Key: nodeKey, DataDirectory: env.dataDirectory, Listener: newInterceptingListener(listener, behavior),
		Dial: env.newAuditorDialer(), AuditDial: env.newCovertDialer(netfault.OriginRelayAudit), Now: env.now, Logger: env.logger,
		ChecksItself: true, AllowsMaintenance: behavior.isHonest,
		OnReady: func(node *relaynode.Node) {
			tasks.Go(func() {
				for snapshot := range node.View.Follow(ctx) {
					behavior.setSnapshot(snapshot)
				}
			})
			tasks.Go(func() { runDropper(ctx, env, node, behavior) })
			tasks.Go(func() { idle.LimitThreads(ctx, node.Server.GetQueueDelay) })
			env.signalReady()
		},
	}
	if env.plan.Pool.Relays[env.process.Index].IsCartel {
		member := newCartelMember(env, seed.DeriveNamed("cartel"))
		behavior.refusesRepairs, config.RunAuditor = member.decisions.ShouldRefuseRepair(), member.runMember
	}
	return relaynode.Run(ctx, config)
}
