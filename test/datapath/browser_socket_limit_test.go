//go:build browser

package datapath_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
)

// freezableConnection stops both directions without a close, as a frozen process does.
type freezableConnection struct {
	net.Conn
	waitWhileFrozen func()
}

func (c freezableConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.waitWhileFrozen()
	return count, err
}

func (c freezableConnection) Write(data []byte) (int, error) {
	c.waitWhileFrozen()
	return c.Conn.Write(data)
}

func TestBrowserAtItsSocketLimitFailsOverBehindOneProxyAndRefusesMore(t *testing.T) {
	const maxSubscriptionCount = 240
	var frozenAddress atomic.Value
	p := openPageBehindTransport(t, func(*http.Request) bool { return true }, &http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, address)
			return freezableConnection{socket, func() {
				if frozenAddress.Load() == address {
					<-t.Context().Done()
				}
			}}, err
		},
	})
	openSubscription := func(index int, hasLiveBackup bool) string {
		return p.tryOpen(browserOptions{"token": p.newToken(issuer.Claims{Subject: fmt.Sprint("account-", index)}), "liveBackup": hasLiveBackup})
	}
	p.runScript("window.subscriptions = []")
	for index := range maxSubscriptionCount {
		if index == maxSubscriptionCount-1 {
			require.Contains(t, openSubscription(index, true), "RangeError: the page's subscriptions use 239 of 240 WebSockets, and this one needs 2")
		}
		require.Empty(t, openSubscription(index, false), "subscription %d", index)
		p.runScript("subscriptions.push(subscription), readSubscription()")
	}
	require.Contains(t, openSubscription(maxSubscriptionCount, false), "RangeError")

	frozenID := p.getStatistic("primaryRelayId")
	affectedCount := evaluateScript[int](p, fmt.Sprintf("subscriptions.filter(({ statistics }) => statistics.primaryRelayId === %d).length", frozenID))
	require.Greater(t, maxSubscriptionCount+affectedCount, 256, "the backups must exceed the browser's limit")
	deliverMessage := func() {
		p.publishBatches(1)
		p.waitUntil(fmt.Sprintf("subscriptions.every(({ statistics }) => statistics.messageCount === %d)", p.publishedCount))
	}
	// A subscription notices the silence of a busy stream soonest.
	for start := time.Now(); time.Since(start) < 2*time.Second; {
		deliverMessage()
	}
	frozenAddress.Store(p.relays[protocol.RelayID(frozenID)].listenerConfig.WebSocketAddress)
	deliverMessage()

	p.closeSubscription()
	require.Empty(t, openSubscription(maxSubscriptionCount, false))
}
