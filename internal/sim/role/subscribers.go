package role

import (
	"context"
	"fmt"
	"sync"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/workload"
	"github.com/streamjury/streamjury/subscriber"
)

// subscriberHost runs the subscribers of one process.
type subscriberHost struct {
	*environment
	serviceKey identity.PublicKey
	// issuerAddresses is Source.FallbackAddresses.
	issuerAddresses string
	sharedClients   map[clientKey]*subscriber.Client
	// getTrackedSeries needs the launch.
	getTrackedSeries func() map[protocol.RelayID]trackedSeries
	obligations      *obligationModel
	downtimes        plan.Downtimes
	latencyNames     []record.HistogramName
	// connecting counts the subscriptions from set-up that are not established yet.
	connecting sync.WaitGroup
}

type trackedSeries struct{ assigned, withholdable, servedWithholdable record.SeriesName }

// clientKey identifies the subscribers that may share a client.
type clientKey struct {
	site   int
	origin netfault.Origin
}

func newSubscriberHost(env *environment) *subscriberHost {
	host := &subscriberHost{
		environment: env, serviceKey: env.plan.GetServiceKey().Public(),
		obligations: newObligationModel(env.plan), downtimes: env.plan.GetDowntimes(plan.RoleRelay),
		sharedClients: map[clientKey]*subscriber.Client{},
	}
	for _, sponsor := range env.plan.Processes[plan.RoleSponsor] {
		host.issuerAddresses += sponsor.Address + ","
	}
	for phaseIndex := range env.plan.Buckets.Phases {
		host.latencyNames = append(host.latencyNames, record.GetLatencyHistogram(phaseIndex))
	}
	host.getTrackedSeries = sync.OnceValue(func() map[protocol.RelayID]trackedSeries {
		names := map[protocol.RelayID]trackedSeries{}
		for _, tracked := range env.launch.Load().TrackedRelays {
			names[tracked.ID] = trackedSeries{
				assigned: record.GetAssignedSeries(tracked.RelayIndex), withholdable: record.GetWithholdableSeries(tracked.RelayIndex),
				servedWithholdable: record.GetServedWithholdableSeries(tracked.RelayIndex),
			}
		}
		return names
	})
	return host
}

// isExempt reports whether planned can lose messages through no fault of its relay.
func isExempt(planned workload.Subscriber) bool { return planned.IsSlow || planned.HasBadLink }

func (h *subscriberHost) openClient(planned workload.Subscriber, site int) *subscriber.Client {
	key, isShared := clientKey{site: site, origin: netfault.OriginOther}, !planned.HasBadLink && !h.plan.Scenario.Subscribers.SeparateClients
	if isExempt(planned) {
		key.origin = netfault.OriginExempt
	}
	if shared := h.sharedClients[key]; shared != nil && isShared {
		return shared
	}
	local := netfault.Endpoint{Site: site, LinkFaults: h.plan.Audience.GetLinkFaults(planned)}
	client := subscriber.NewClient(subscriber.Config{Dial: h.network.NewEndpointDialer(local, netfault.NewOriginDialer(key.origin)), Now: h.now, Logger: h.logger})
	if isShared {
		h.sharedClients[key] = client
	}
	return client
}

// runSubscribers returns when every planned subscription has ended.
func runSubscribers(ctx context.Context, env *environment) error {
	host := newSubscriberHost(env)
	var sources []*ticketSource
	for site := range env.plan.Scenario.Network.SiteShares {
		sources = append(sources, newTicketSource(env, site))
	}
	liarContext, stopLiars := context.WithCancel(ctx)
	defer stopLiars()
	env.timeline.AfterFunc(env.plan.GetDuration(), stopLiars)
	getDirectory := sync.OnceValue(func() *relayDirectory { return newRelayDirectory(env) })

	var sessions sync.WaitGroup
	for planned := range env.plan.ListSubscribers(env.process.Index) {
		site := env.plan.GetSubscriberSite(planned.Index)
		if planned.IsCartel {
			sessions.Go(func() { runLiar(liarContext, sources[site], planned, getDirectory()) })
			continue
		}
		if planned.Index < env.plan.Scenario.Subscribers.Count && env.launch.Load() == nil {
			env.recorder.AddToCounter(record.CounterSubscribers, 1)
		}
		host.scheduleSessions(ctx, planned, site, &sessions)
	}
	go func() {
		host.connecting.Wait()
		env.signalReady()
	}()
	finished := make(chan struct{})
	go func() {
		sessions.Wait()
		close(finished)
	}()
	select {
	case <-finished:
	case <-ctx.Done():
	}
	return nil
}

// scheduleSessions starts a session for each period in which one of planned's identities holds a subscription.
func (h *subscriberHost) scheduleSessions(ctx context.Context, planned workload.Subscriber, site int, sessions *sync.WaitGroup) {
	remaining := workload.Interval{Start: h.timeline.GetElapsed(), End: h.plan.GetDuration()}
	for generation, lifetime := range h.plan.Audience.ListLifetimes(planned) {
		client, account := h.openClient(planned, site), fmt.Sprintf("subscriber-%d-%d", planned.Index, generation)
		for _, subscription := range planned.Subscriptions {
			for _, period := range subscription.Periods {
				period = workload.Interval{Start: max(period.Start, lifetime.Start, remaining.Start), End: min(period.End, lifetime.End, remaining.End)}
				if period.End <= period.Start {
					continue
				}
				next := &session{
					host: h, stream: subscription.Stream, site: site, period: period,
					planned: planned, client: client, account: account, isInitial: period.Start == remaining.Start,
				}
				if next.isInitial {
					h.connecting.Add(1)
				}
				sessions.Add(1)
				h.timeline.AfterFunc(period.Start, func() {
					defer sessions.Done()
					next.runSession(ctx)
				})
			}
		}
	}
}

// findFaultyRelay returns the index of a relay that has a planned downtime.
func (h *subscriberHost) findFaultyRelay(id protocol.RelayID) (index int, hasDowntime bool) {
	if launch := h.launch.Load(); launch != nil {
		index, hasDowntime = launch.RelayIndexes[id]
	}
	return index, hasDowntime
}
