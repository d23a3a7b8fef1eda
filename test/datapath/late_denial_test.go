package datapath_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/subscriber"
)

// The lifetime leaves a busy host seconds to begin a renewal before the expiry.
var lateDenialOptions = networkOptions{epochLength: 10 * time.Minute, ticketLifetime: 20 * time.Second}

// newLateDenialSource returns valid tokens, except that the second is invalid and arrives after the ticket has expired.
func (n *testNetwork) newLateDenialSource() func() string {
	token := n.newToken(issuer.Claims{})
	var callCount atomic.Int32
	return func() string {
		if callCount.Add(1) != 2 {
			return token
		}
		time.Sleep(n.ticketLifetime / 2)
		return "invalid"
	}
}

func TestDenialOfATokenFromBeforeTheExpiryIsNotFinal(t *testing.T) {
	n := startNetwork(t, lateDenialOptions)
	n.publishToAllRelays(1, 8)
	request, getToken := n.newRequest(), n.newLateDenialSource()
	request.RefreshToken = func(context.Context) (string, error) { return getToken(), nil }
	subscription := n.subscribeWith(request)
	n.ledger.WaitUntil("a second grant or the end", func() bool {
		return subscription.GetStats().Grants > 1 || subscription.GetStatus().State == subscriber.StateEnded
	})
	n.exchangeMessages(subscription, 1)
}
