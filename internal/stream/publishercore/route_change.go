package publishercore

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// maxProofDelay bounds the wait for relays that keep their connections alive and withhold their proofs.
const maxProofDelay = time.Minute

// routeChange delays a change of relays. The majorities of two routes need not intersect, so the next route could
// confirm a run that a majority of the current one knows to be superseded.
type routeChange struct {
	// activeVersion is that of the route of Stream.feeds, and pending has the routes that follow it, oldest first.
	activeVersion uint64
	pending       []Route
	// reachableSince is zero unless the last pending route could serve the stream.
	reachableSince time.Time
}

// proofState tracks the request for a relay's highest run during a routeChange.
type proofState uint8

const (
	proofUnrequested proofState = iota
	proofRequested
	proofReceived
)

// SetRoute applies a route. A relay that is new to the stream is connecting. The driver keeps the connection to a relay
// that has left while HasRelay is true.
func (s *Stream) SetRoute(now time.Time, route Route) {
	if change := &s.routeChange; !slices.Equal(route.Relays, s.route.Relays) {
		for _, relay := range route.Relays {
			if !s.HasRelay(relay) {
				s.allFeeds = append(s.allFeeds, &feed{relay: relay})
			}
		}
		if change.pending = append(change.pending, route); s.phase == phaseReading || s.phase == phaseStopped {
			s.activateRoute(len(change.pending) - 1)
		} else if len(change.pending) == 1 {
			s.requestProofs()
		}
		if s.phase == phaseRunning {
			s.statement = nil // It states the earlier relay count.
		}
	} else if s.isChangingRoute() {
		change.pending[len(change.pending)-1] = route
	} else {
		change.activeVersion = route.Version
	}
	s.route, s.keyID = route, 0
	s.reviewFeeds(now)
}

// HasRelay reports whether the stream needs a connection to relay.
func (s *Stream) HasRelay(relay protocol.RelayID) bool { return s.findFeed(relay) != nil }

func (s *Stream) isChangingRoute() bool { return len(s.routeChange.pending) > 0 }

// updateStatedRelayCount states the largest route under which this publisher may still confirm a message.
func (s *Stream) updateStatedRelayCount() {
	count := len(s.feeds)
	for _, route := range s.routeChange.pending {
		count = max(count, len(route.Relays))
	}
	s.signer.SetRelayCount(uint8(count))
}

// suspendFeed treats a relay that may have forgotten a run as the successor of one that has crashed.
func (s *Stream) suspendFeed(suspended *feed) {
	if s.phase == phaseReading || suspended.mayHaveForgotten {
		return
	}
	suspended.mayHaveForgotten, suspended.isActive = true, false
	if !s.isChangingRoute() {
		s.routeChange.pending = []Route{s.route}
	}
	s.requestProofs()
}

func (s *Stream) hasSuspendedFeed() bool {
	return s.countFeeds(func(feed *feed) bool { return feed.mayHaveForgotten }) > 0
}

// requestProofs sends Attach, whose answer has the relay's highest run.
func (s *Stream) requestProofs() {
	for _, feed := range s.feeds {
		feed.proofState, feed.needsAttach = proofUnrequested, feed.state >= feedAttaching
		s.scheduleFeed(feed)
	}
}

// handleFinalProof takes the highest run of a relay that has left the stream, and therefore follows no run. One that
// sends no proof may have forgotten a takeover.
func (s *Stream) handleFinalProof(now time.Time, feed *feed, state *apiv1.StreamAck) {
	if feed.isUnassigned && s.isChangingRoute() && len(state.GetHeadProof()) > 0 && s.handleProof(now, feed, state) == nil {
		feed.followsRun, feed.isWitness = false, false
		feed.recordProof()
	}
}

func (f *feed) recordProof() {
	if f.proofState == proofRequested {
		f.proofState = proofReceived
	}
}

func (f *feed) hasProof() bool { return f.proofState == proofReceived && !f.mayHaveForgotten }

// mayHaveProof includes a relay whose Attach may wait behind the batches of any stream on its connection. Liveness
// closes a connection that makes no progress.
func (f *feed) mayHaveProof() bool {
	return f.hasProof() || f.state >= feedAttaching && !f.hasFailedAttach && !f.mayHaveForgotten
}

func (s *Stream) intersectsEveryMajority(isCounted func(*feed) bool) bool {
	return s.countFeeds(isCounted) > len(s.feeds)-s.getMajority()
}

// advanceRouteChange activates the next route once the relays that have shown no later run intersect every majority.
// If too few can answer after ProgressTimeout, it activates the last route with a run above any that the others may follow.
func (s *Stream) advanceRouteChange(now time.Time) {
	change := &s.routeChange
	if s.phase == phaseStopped {
		return
	}
	for s.isChangingRoute() && s.intersectsEveryMajority((*feed).hasProof) {
		s.activateRoute(0)
	}
	if !s.isChangingRoute() || !s.isLastRouteReachable() {
		change.reachableSince = time.Time{}
		return
	}
	if change.reachableSince.IsZero() {
		change.reachableSince = now
	}
	// While a majority confirms messages, its proofs only wait behind them.
	if s.phase == phaseEnding || min(now.Sub(change.reachableSince), now.Sub(s.confirmation.confirmedAt)) < ProgressTimeout {
		return
	}
	if s.intersectsEveryMajority((*feed).mayHaveProof) && now.Sub(change.reachableSince) < maxProofDelay {
		return
	}
	networkTime, isKnown := s.config.GetSharedTime()
	if !isKnown && s.hasSuspendedFeed() { // Unlike a move, this can happen without the ledger.
		networkTime, isKnown = s.config.GetNetworkTime(), true
	}
	if isKnown {
		s.addWarning("too few of the previous route's %d relays have answered for %s, so a new run starts with a possible gap", len(s.feeds), ProgressTimeout)
		s.markTakeover(s.feeds)
		for _, feed := range s.allFeeds {
			feed.mayHaveForgotten = false
		}
		s.activateRoute(len(change.pending) - 1)
		s.supersedeUnknownRuns(now, wire.GetMinGeneration(networkTime))
	}
}

// isLastRouteReachable reports whether the last route could confirm messages, has the only attached relays, or has a suspended one.
func (s *Stream) isLastRouteReachable() bool {
	attachedCount := 0
	for _, relay := range s.route.Relays {
		if feed := s.findFeed(relay); feed.isAttached() && feed.mayHaveForgotten {
			return true
		} else if feed.isAttached() {
			attachedCount++
		}
	}
	return attachedCount > len(s.route.Relays)/2 || attachedCount > 0 && s.countFeeds((*feed).isAttached) == 0
}

// activateRoute makes the pending route at index the current one, and drops those before it.
func (s *Stream) activateRoute(index int) {
	change := &s.routeChange
	routes := change.pending[index:]
	s.allFeeds = slices.DeleteFunc(s.allFeeds, func(feed *feed) bool {
		return !slices.ContainsFunc(routes, func(route Route) bool { return slices.Contains(route.Relays, feed.relay) })
	})
	for _, feed := range s.feeds {
		feed.mayHaveForgotten = false
	}
	// A relay lowers max_relay_count only at a heartbeat, which the batches of a busy stream would postpone for good.
	hasShrunk := s.phase == phaseRunning && len(routes[0].Relays) < len(s.feeds)
	if s.feeds, s.actions.HasChangedRelays = nil, true; hasShrunk {
		s.statement = nil
	}
	for _, feed := range s.allFeeds {
		wasActive, isListed := feed.isActive, slices.Contains(routes[0].Relays, feed.relay)
		if feed.isActive = isListed && !feed.mayHaveForgotten; isListed {
			s.feeds, feed.needsStatement = append(s.feeds, feed), feed.needsStatement || !wasActive || hasShrunk
			s.scheduleFeed(feed)
		}
	}
	if *change = (routeChange{activeVersion: routes[0].Version, pending: routes[1:]}); !s.isChangingRoute() && s.hasSuspendedFeed() {
		change.pending = routes
	}
	if s.isChangingRoute() {
		s.requestProofs()
	}
}

// supersedeUnknownRuns continues at minGeneration or above, which exceeds the generation of every earlier takeover.
// The run is a minority run, and no message is confirmed, until a majority follows it.
func (s *Stream) supersedeUnknownRuns(now time.Time, minGeneration wire.Generation) {
	if s.phase == phaseClaiming {
		s.claimRun(now, !s.isMajorityAttached())
		return
	}
	e := &s.election
	e.isMinority, e.isCertain, e.requiredGeneration = true, false, max(minGeneration, s.getGeneration()+1)
	s.startNextRun(now, e.requiredGeneration, true)
}
