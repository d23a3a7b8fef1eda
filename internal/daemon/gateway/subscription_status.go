package gateway

import (
	"errors"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/subscriber"
)

// subscriptionStatus reports the failures of one output session's subscriptions to the log, the metrics and the readiness.
type subscriptionStatus struct {
	gateway *gateway
	// failures also has each wildcard whose last listing has failed.
	failures    map[string]error
	openStreams map[string]bool
}

func newSubscriptionStatus(g *gateway) subscriptionStatus {
	status := subscriptionStatus{gateway: g, failures: map[string]error{}, openStreams: map[string]bool{}}
	status.publishStatus()
	return status
}

func (s subscriptionStatus) recordSuccess(streamName string) {
	s.openStreams[streamName] = true
	delete(s.failures, streamName)
	s.publishStatus()
	s.gateway.Metrics.subscriptions.Inc()
}

func (s subscriptionStatus) recordFailure(streamName string, err error) {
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

// updateListings is needed because no event follows a successful listing.
func (s subscriptionStatus) updateListings(watchlist *subscriber.Watchlist) {
	for _, source := range s.gateway.Watchlist.Sources {
		if protocol.IsWildcard(source.StreamName) && watchlist.GetListingStatus(source.StreamName).Err == nil {
			delete(s.failures, source.StreamName)
		}
	}
	s.publishStatus()
}

func (s subscriptionStatus) publishStatus() {
	var failure error
	if len(s.openStreams) == 0 {
		for _, failure = range s.failures {
			break
		}
	}
	s.gateway.Metrics.failedSubscriptions.Set(float64(len(s.failures)))
	s.gateway.readiness.setFailure(componentSubscriptions, failure)
}
