//go:build browser

package datapath_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/sponsor/issuer"
)

func TestBrowserOfARevokedAccountIsDenied(t *testing.T) {
	p := openBrowserPage(startNetwork(t, longEpochOptions))
	revoked := browserOptions{"token": p.newToken(issuer.Claims{Subject: "alice"})}
	p.startReading(revoked)
	p.exchangeBatches(1)

	p.runSponsorCommand("revoke", "alice")
	p.waitUntil("window.endReason?.startsWith('denied')")
	require.Contains(t, p.tryOpen(revoked), "revoked")
	p.startReading(browserOptions{"token": p.newToken(issuer.Claims{Subject: "bob"})})
	p.exchangeBatches(1)
}

func TestBrowserOfARevokedAccountGetsNoMessageWhileNoIssuerRuns(t *testing.T) {
	p := openBrowserPage(startNetwork(t, longEpochOptions))
	p.startReading(browserOptions{"token": p.newToken(issuer.Claims{Subject: "alice"})})
	p.requirePayloads(p.publishToAllRelays(1, 8))
	other := p.subscribeWith(p.newAccountRequest("bob"))
	p.stopIssuers()

	p.runSponsorCommand("revoke", "alice")
	p.waitUntil("subscription.status.state === 'unreachable'")
	p.exchangeMessages(other, 3)
	p.startIssuers(0)
	p.waitUntil("window.endReason?.startsWith('denied')")
	require.Zero(t, evaluateScript[int](p, "deliveries.length"))
}
