package gateway

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/subscriber"
)

// subscriptionStatus reports the failures of one output session's subscriptions to the log, the metrics and the readiness.
type subscriptionStatus struct {
	gateway *gateway
	// failures also has each wildcard whose last listing has failed.
	failures    map[string]error
	openStreams map[string]bool
	// reachableAt is when an open subscription could last receive, or none was open. stall is set from maxReadyDelay later.
	reachableAt time.Time
	stall       error
}

// stalledStates are those in which a subscription receives nothing even if its stream has a publisher. They cause no event.
var stalledStates = []subscriber.State{subscriber.StateUnreachable, subscriber.StateSilent, subscriber.StateAwaitingKey}

func newSubscriptionStatus(g *gateway) *subscriptionStatus {
	status := &subscriptionStatus{gateway: g, failures: map[string]error{}, openStreams: map[string]bool{}, reachableAt: time.Now()}
	status.publishStatus()
	return status
}

func (s *subscriptionStatus) recordSuccess(streamName string) {
	s.openStreams[streamName] = true
	delete(s.failures, streamName)
	s.publishStatus()
	s.gateway.Metrics.subscriptions.Inc()
}

func (s *subscriptionStatus) recordFailure(streamName string, err error) {
	delete(s.openStreams, streamName)
	defer s.publishStatus()
	isNamed := slices.ContainsFunc(s.gateway.Watchlist.Sources, func(source subscriber.Source) bool { return source.StreamName == streamName })
	if !isNamed && errors.Is(err, subscriber.ErrUnknownStream) { // A wildcard's stream is closed.
		delete(s.failures, streamName)
		return
	}
	s.gateway.Logger.Warn("a subscription has failed, and is retried", "stream", streamName, "error", err)
	s.failures[streamName] = err
}

// findStall returns the status of one open subscription if all of them are stalled, and otherwise nil.
func (s *subscriptionStatus) findStall(watchlist *subscriber.Watchlist) (stall error) {
	for name := range s.openStreams {
		status, _ := watchlist.GetStatus(name)
		if !slices.Contains(stalledStates, status.State) {
			return nil
		}
		stall = fmt.Errorf("stream %q: %s", name, status)
	}
	return stall
}

// pollWatchlist is needed because no event follows a successful listing, or the loss of the relays.
func (s *subscriptionStatus) pollWatchlist(watchlist *subscriber.Watchlist) {
	for _, source := range s.gateway.Watchlist.Sources {
		if protocol.IsWildcard(source.StreamName) && watchlist.GetListingStatus(source.StreamName).Err == nil {
			delete(s.failures, source.StreamName)
		}
	}
	if s.stall = s.findStall(watchlist); s.stall == nil {
		s.reachableAt = time.Now()
	} else if time.Since(s.reachableAt) <= maxReadyDelay {
		s.stall = nil
	}
	s.publishStatus()
}

func (s *subscriptionStatus) publishStatus() {
	failure := s.stall
	if len(s.openStreams) == 0 {
		for _, failure = range s.failures {
			break
		}
	}
	s.gateway.Metrics.failedSubscriptions.Set(float64(len(s.failures)))
	s.gateway.readiness.setFailure(componentSubscriptions, failure)
}
