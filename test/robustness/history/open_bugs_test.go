package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMissedTakeoverExplainsOneGapBeforeASubscriptionsFirstRun(t *testing.T) {
	for name, edit := range map[string]func(*Subscription){
		"explained":        nil,
		"later start":      func(s *Subscription) { s.SubscribedAt = 3 * time.Second },
		"certain":          func(s *Subscription) { s.Gaps[0].IsUncertain = false },
		"not from 0":       func(s *Subscription) { s.Gaps[0].After = 1 },
		"in the first run": func(s *Subscription) { s.Gaps[0].Through = 50 },
		"repeated":         func(s *Subscription) { s.Gaps = append(s.Gaps, s.Gaps[0]) },
	} {
		h := newValidHistory()
		subscription := h.Subscriptions[1]
		subscription.SubscribedAt, subscription.Gaps = 2*time.Second, []Gap{{At: time.Minute, DeliveryCount: 1, Through: 49, IsUncertain: true}}
		if edit != nil {
			edit(subscription)
		}
		require.NotEmpty(t, listViolations(h, checkGaps), name)
		require.Equal(t, edit == nil, h.FindOpenBug("gaps") == "missed-takeover-gives-late-gap", name)
	}
}

func TestMissedTakeoverExplainsNoGapAfterAProvenEnd(t *testing.T) {
	h := newValidHistory()
	h.PublisherRuns[0].Flushed, h.RelayOutages, h.Subscriptions[0].Gaps = true, nil, nil
	h.Subscriptions[1].SubscribedAt, h.Subscriptions[1].Gaps = 2*time.Second, []Gap{{At: time.Minute, DeliveryCount: 1, Through: 49, IsUncertain: true}}
	require.Len(t, listViolations(h, checkGaps), 1)
	require.Empty(t, h.FindOpenBug("gaps"))
}
