package publisher

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

// waitForRoutes returns the first snapshot that has every stream of Config.StreamNames. A cache or a lagging
// follower may lack a new stream, so only a linearizable query can show that a stream does not exist.
func (p *Publisher) waitForRoutes(ctx context.Context) (*view.Snapshot, error) {
	verified := map[string]bool{}
	p.hasCachedNames.Store(p.waitForNetworkTime(ctx))
	for snapshot := range p.view.Follow(ctx) {
		if version := snapshot.Status.GetRulesVersion(); !snapshot.IsCached() && max(version, snapshot.Status.GetNextRulesVersion()) < runlog.RulesVersion {
			return nil, fmt.Errorf("publishers need ledger rules %d, and the network has rules %d: its admin must activate them", runlog.RulesVersion, max(version, 1))
		}
		present := map[string]bool{}
		for _, route := range snapshot.Routes {
			present[route.GetName()] = true
		}
		index := slices.IndexFunc(p.config.StreamNames, func(name string) bool { return !present[name] && !protocol.IsWildcard(name) })
		if index < 0 {
			return snapshot, nil
		}
		if name := p.config.StreamNames[index]; !verified[name] {
			if err := p.checkStreamExists(ctx, name); err != nil {
				return nil, err
			}
			verified[name] = true
		}
	}
	return nil, fmt.Errorf("no routes from the ledger, and none in the state directory: %w", ctx.Err())
}

func (p *Publisher) checkStreamExists(ctx context.Context, name string) error {
	request := &apiv1.ListStreamsRequest{PublisherKey: p.config.Key.Public().Bytes()}
	for page, err := range client.IteratePages(ctx, p.config.Ledger.ListStreams, request) {
		if err != nil {
			return fmt.Errorf("look up stream %q: %w", name, err)
		}
		for _, stream := range page.GetStreams() {
			if stream.GetSettings().GetName() == name && stream.GetStatus() == apiv1.StreamStatus_STREAM_STATUS_OPEN {
				return nil
			}
		}
	}
	return fmt.Errorf("%w: key %s publishes no open stream called %q", ErrUnknownStream, p.config.Key.Public(), name)
}

func (p *Publisher) followRoutes(previous *view.Snapshot) {
	for snapshot := range p.view.Follow(p.lifetime) {
		p.applyRoutes(p.updateStreams(snapshot, previous))
		previous = snapshot
	}
}

// updateStreams adds and removes streams, and returns the argument of applyRoutes.
func (p *Publisher) updateStreams(snapshot, previous *view.Snapshot) (changedIDs []StreamID) {
	changed, removed := snapshot.DiffRoutes(previous)
	if previous != nil && snapshot.Status.GetLaunchTimeMs() != previous.Status.GetLaunchTimeMs() { // Every Route frame states it.
		changed, _ = snapshot.DiffRoutes(nil)
	}
	hadCachedNames := p.hasCachedNames.Load()
	if previous != nil && p.view.IsConnected() {
		p.hasCachedNames.Store(false)
	}
	if len(changed)+len(removed) == 0 && previous != nil {
		return nil
	}
	// A name selects a stream only in Open and FindStream. A later stream of that name may have its own publisher.
	selected := map[string]bool{}
	if previous == nil {
		for _, name := range p.config.StreamNames {
			selected[name] = true
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.snapshot = snapshot
	if hadCachedNames && !p.isClosed {
		p.selectSuccessorsLocked(changed, removed, selected)
	}
	return p.updateStreamsLocked(changed, removed, selected, p.openedAt) // Open has asked for every stream that starts here.
}

// selectSuccessorsLocked corrects the names that cached routes have resolved to a closed stream, unless it has accepted a message.
func (p *Publisher) selectSuccessorsLocked(changed []*apiv1.StreamRoute, removed []StreamID, selected map[string]bool) {
	for _, id := range removed {
		closed := p.streams[id]
		if closed == nil || !slices.Contains(p.config.StreamNames, closed.name) {
			continue
		}
		index := slices.IndexFunc(changed, func(route *apiv1.StreamRoute) bool { return route.GetName() == closed.name })
		if index >= 0 && closed.endRun(p.newUnknownStreamError(id)) == 0 {
			selected[closed.name], p.successors[id] = true, StreamID(changed[index].GetStreamId())
		}
	}
}

// selectStreams is updateStreams for the streams called name, if that is one of Config.StreamNames.
func (p *Publisher) selectStreams(name string) (changedIDs []StreamID) {
	if !slices.Contains(p.config.StreamNames, name) {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	routes := slices.DeleteFunc(slices.Collect(maps.Values(p.snapshot.Routes)), func(route *apiv1.StreamRoute) bool { return route.GetName() != name })
	return p.updateStreamsLocked(routes, nil, map[string]bool{name: true}, time.Now())
}

func (p *Publisher) updateStreamsLocked(changed []*apiv1.StreamRoute, removed []StreamID, selected map[string]bool, requestedAt time.Time) (changedIDs []StreamID) {
	if p.isClosed {
		return nil
	}
	for _, id := range removed {
		p.removeStreamLocked(id)
	}
	for _, route := range changed {
		id := StreamID(route.GetStreamId())
		scope := protocol.NewStreamScope(p.config.Ledger.NetworkID(), protocol.SponsorID(route.GetSponsorId()), id, route.GetName())
		if !p.bindSponsorLocked(route.GetSponsorId()) {
			p.config.Logger.Error("another sponsor has registered this publisher's key; its stream is not published",
				"sponsor_id", route.GetSponsorId(), "expected_sponsor_id", p.sponsorID, "sponsor_file", p.state.sponsorPath, "stream", route.GetName())
			p.removeStreamLocked(id)
		} else if first, isKnown := p.scopes[id]; isKnown && first != scope {
			// The caller may still publish the first stream's messages under this ID.
			p.config.Logger.Error("a restored ledger reuses a stream ID; restart the publisher to publish the new stream", "stream_id", id, "stream", route.GetName())
			p.removeStreamLocked(id)
		} else if isKnown || selected[route.GetName()] || protocol.MatchesAnyName(p.wildcards, route.GetName()) {
			p.scopes[id], p.requestTimes[id] = scope, cmp.Or(p.requestTimes[id], requestedAt)
			if changedIDs = append(changedIDs, id); p.streams[id] == nil {
				p.streams[id] = p.newStreamLocked(id, route, p.requestTimes[id])
				p.streamsByName[route.GetName()] = append(slices.Clip(p.streamsByName[route.GetName()]), p.streams[id])
			}
		}
	}
	return changedIDs
}

// applyRoutes gives each stream its latest route, and yields to the runnable goroutines after one that has started dials. The handshakes
// thus complete stream by stream, at the rate of this host's processors, and a silent relay delays no other. Started together, a thousand
// would delay one another and the ledger's answers past their timeouts (journal/publisher-start.md).
func (p *Publisher) applyRoutes(ids []StreamID) {
	for _, id := range ids {
		p.mutex.Lock()
		linkCount := len(p.links)
		if route := p.snapshot.Routes[id]; route != nil && p.streams[id] != nil && !p.isClosed {
			p.applyRouteLocked(id, route)
		}
		hasDialed := len(p.links) > linkCount
		if p.mutex.Unlock(); hasDialed {
			runtime.Gosched()
		}
	}
}

func (p *Publisher) closeUnusedLinks() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for key, link := range p.links {
		if link.isUnused() && !link.isDraining() {
			link.cancel()
			delete(p.links, key)
		}
	}
}

func (p *Publisher) applyRouteLocked(id StreamID, route *apiv1.StreamRoute) {
	secret, err := p.deriveSecret(route)
	if err != nil {
		p.config.Logger.Error("the sponsor's service key is unusable, so the stream cannot be published", "stream", route.GetName(), "error", err)
		p.removeStreamLocked(id)
		return
	}
	links := map[protocol.RelayID]*link{}
	for _, endpoint := range route.GetRelays() {
		if endpoint.GetRelayId() != 0 {
			links[protocol.RelayID(endpoint.GetRelayId())] = p.ensureLinkLocked(endpoint)
		}
	}
	frame, err := wire.SignRoute(p.config.Key, p.config.Ledger.NetworkID(), p.scopes[id], &apiv1.Route{
		StreamId: uint32(id), LedgerTimeMs: p.snapshot.Status.GetTimeMs(), RouteVersion: route.GetRouteVersion(), Relays: route.GetRelays(),
		LaunchTimeMs: p.snapshot.Status.GetLaunchTimeMs(),
	})
	if err != nil {
		p.config.Logger.Warn("subscribers need an issuer to follow the route", "stream", route.GetName(), "error", err)
	}
	p.streams[id].setRoute(publishercore.Route{
		Relays: slices.Sorted(maps.Keys(links)), Secret: secret, DeclaredRate: route.GetDeclaredMessagesPerS(), Frame: frame,
		Deadline: time.Duration(route.GetDeadlineMs()) * time.Millisecond,
	}, links)
}

func (p *Publisher) deriveSecret(route *apiv1.StreamRoute) (payloadkey.Secret, error) {
	serviceKey, err := identity.NewPublicKey(route.GetServiceKey())
	if err != nil {
		return payloadkey.Secret{}, err
	}
	return payloadkey.NewPublisherSecret(p.config.Key, serviceKey)
}

func (p *Publisher) newStreamLocked(id StreamID, route *apiv1.StreamRoute, requestedAt time.Time) *stream {
	var runID [8]byte
	_, _ = rand.Read(runID[:]) // crypto/rand.Read never returns an error.
	created := &stream{publisher: p, id: id, name: route.GetName(), hold: publishercore.HoldPolicy{Budget: p.config.LatencyBudget, Interval: p.config.BatchInterval}}
	created.core = publishercore.NewStream(time.Now(), publishercore.Config{
		Key: p.config.Key, Network: p.config.Ledger.NetworkID(), Scope: p.scopes[id], Stream: id,
		Verifier: wire.NewRouteVerifier(p.config.Ledger.NetworkID(), route), RunID: max(1, wire.RunID(binary.BigEndian.Uint64(runID[:]))),
		LockID: p.state.lockID, RequestedAt: requestedAt, EpochLength: p.epochLength, Budget: p.budget,
		GetNetworkTime: p.getNetworkTime, IsTimeCorroborated: p.isTimeCorroborated, GetLastAckTime: created.getLastAckTimeLocked,
	}, publishercore.Route{})
	created.applyEvent(func(now time.Time) {
		if created.timer = time.AfterFunc(0, created.handleTimer); p.hasCachedNames.Load() && !p.view.IsConnected() {
			created.core.HandleLedgerFailure(now) // Open has already waited for the ledger.
		}
	})
	return created
}

func (p *Publisher) removeStreamLocked(id StreamID) {
	removed := p.streams[id]
	if removed == nil {
		return
	}
	delete(p.streams, id)
	if others := slices.DeleteFunc(slices.Clone(p.streamsByName[removed.name]), func(named *stream) bool { return named == removed }); len(others) > 0 {
		p.streamsByName[removed.name] = others
	} else {
		delete(p.streamsByName, removed.name)
	}
	p.removedStreams = append(p.removedStreams, removed)
	cause := p.newUnknownStreamError(id)
	run := &removedRun{head: removed.endRun(cause), draining: removed}
	if p.drainingStreams[removed] = struct{}{}; run.head != 0 {
		p.removedRuns[id] = append(p.removedRuns[id], run)
	}
	p.tasks.Go(func() { p.drainStream(removed, run, cause) })
}

// drainStream gives the relays of a removed stream the time to take its last messages.
func (p *Publisher) drainStream(removed *stream, run *removedRun, cause error) {
	ctx, cancel := context.WithTimeout(p.lifetime, wire.DrainDelay)
	defer cancel()
	_ = removed.waitUntil(ctx, func(time.Time) bool { return removed.core.HasEnded() }) // The result follows below.
	removed.stopPublishing(cause)
	err := removed.waitForConfirmation(p.lifetime, run.head) // A stopped stream answers at once.
	p.mutex.Lock()
	removed.applyEvent(func(time.Time) { run.draining, run.confirmed, run.err = nil, removed.core.GetLastConfirmed(), err })
	p.removalError = cmp.Or(p.removalError, err)
	p.mutex.Unlock()
	_ = removed.waitUntil(p.lifetime, func(time.Time) bool { return removed.core.IsEndStored() }) // Close waits for it too.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.drainingStreams, removed)
}

func (p *Publisher) ensureLinkLocked(endpoint *apiv1.RelayEndpoint) *link {
	key := linkKey{relayID: protocol.RelayID(endpoint.GetRelayId()), address: endpoint.GetAddress(), nodeKey: string(endpoint.GetNodeKey())}
	if p.links[key] == nil {
		ctx, cancel := context.WithCancel(p.lifetime)
		created := &link{publisher: p, relayID: key.relayID, endpoint: endpoint, cancel: cancel, wake: make(chan struct{}, 1), streams: map[StreamID]*stream{}}
		p.links[key] = created
		p.tasks.Go(func() { created.maintainConnection(ctx) })
	}
	return p.links[key]
}
