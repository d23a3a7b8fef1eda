//go:build browser

package dashboard_test

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/cli/dashboard"
	"github.com/streamjury/streamjury/internal/daemon/relaynode"
	"github.com/streamjury/streamjury/internal/daemon/sponsornode"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/internal/testsupport/browsertest"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

var (
	discardLogger = slog.New(slog.DiscardHandler)
	tokenSecret   = []byte("0123456789abcdef0123456789abcdef")
)

// liveNetwork runs the production daemons around the stream "quotes".
type liveNetwork struct {
	*ledgertest.Cluster
	t                              *testing.T
	sponsor                        ledgertest.Sponsor
	publisherKey                   identity.PrivateKey
	issuerAddress, issuerDirectory string
}

func (n *liveNetwork) startDaemon(run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	var daemon sync.WaitGroup
	daemon.Go(func() {
		if err := run(ctx); ctx.Err() == nil {
			n.t.Errorf("a daemon stopped early: %v", err)
		}
	})
	n.t.Cleanup(daemon.Wait)
	return func() { cancel(); daemon.Wait() }
}

func (n *liveNetwork) startRelay() (stop func()) {
	key := identity.GenerateKey()
	listener, err := relay.Listen(relay.ListenerConfig{Key: key, Address: "127.0.0.1:0", Logger: discardLogger})
	require.NoError(n.t, err)
	n.Submit(n.AdminKey, n.Client.NewJoinRelay(n.AdminKey.Public(), key, listener.Addr().String(), 10_000))
	return n.startDaemon(func(ctx context.Context) error {
		return relaynode.Run(ctx, relaynode.Config{Genesis: n.Genesis, Key: key, Listener: listener, Logger: discardLogger, Metrics: prometheus.NewRegistry()})
	})
}

func (n *liveNetwork) startIssuer() (stop func()) {
	listener, err := net.Listen("tcp", n.issuerAddress)
	require.NoError(n.t, err)
	if n.issuerAddress = listener.Addr().String(); n.sponsor.ID == 0 {
		n.sponsor, n.issuerDirectory = n.AddSponsor("acme", n.issuerAddress), n.t.TempDir()
	}
	config := sponsornode.Config{
		Genesis: n.Genesis, ServiceKey: n.sponsor.ServiceKey, IssuerListener: listener, Access: issuer.Access{TokenSecrets: [][]byte{tokenSecret}},
		DataDirectory: n.issuerDirectory, Logger: discardLogger, Metrics: prometheus.NewRegistry(),
	}
	return n.startDaemon(func(ctx context.Context) error { return sponsornode.Run(ctx, config) })
}

func (n *liveNetwork) startPublisher() (stop func()) {
	opened, err := publisher.Open(n.NewContext(), publisher.Config{Ledger: n.Client, Key: n.publisherKey, Logger: discardLogger})
	require.NoError(n.t, err)
	return n.startDaemon(func(ctx context.Context) (err error) {
		defer opened.Close()
		for err == nil && retry.Sleep(ctx, 100*time.Millisecond) == nil {
			_, err = opened.Publish(ctx, 1, []byte("EURUSD 1.08"))
		}
		return err
	})
}

func (n *liveNetwork) startSubscribers(count int) {
	token, err := issuer.NewToken(tokenSecret, issuer.Claims{Subject: "reader", Streams: []string{"*"}, Expiry: time.Now().Add(time.Hour)})
	require.NoError(n.t, err)
	subscribers := subscriber.NewClient(subscriber.Config{})
	n.t.Cleanup(func() { subscribers.Close() })
	source := subscriber.Source{IssuerAddress: n.issuerAddress, ServiceKey: n.sponsor.ServiceKey.Public(), StreamName: "quotes"}
	for range count {
		n.WaitUntil("the issuer knows the stream", func() bool {
			_, err := subscribers.Subscribe(n.NewContext(), subscriber.Request{Source: source, Token: token})
			return err == nil
		})
	}
}

func TestFiguresAfterDaemonsStopInBrowser(t *testing.T) {
	t.Parallel()
	n := &liveNetwork{Cluster: ledgertest.Start(t, ledgertest.Config{EpochLength: 4 * time.Second}), t: t, publisherKey: identity.GenerateKey(), issuerAddress: "127.0.0.1:0"}
	stopIssuer, relayStops := n.startIssuer(), []func(){n.startRelay(), n.startRelay(), n.startRelay()}
	n.AddStream(n.sponsor, &apiv1.StreamSettings{Name: "quotes", PublisherKey: n.publisherKey.Public().Bytes(), RelayCount: 3, PayPerEpoch: 600, DeadlineMs: 2000})
	n.Launch()
	stopPublisher := n.startPublisher()
	n.startSubscribers(4)
	url, ctx := startDashboard(t, dashboard.Config{Client: n.Client}), browsertest.Start(t)
	// The overview stays open during each change, so its own refresh must show it.
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(url)))
	requireFigures := func(name, overviewPattern, rowPattern string) {
		t.Helper()
		waitForText(ctx, t, overviewPattern)
		saveScreenshot(ctx, t, name)
		require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(url+"/streams")))
		waitForText(ctx, t, rowPattern)
		require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(url)))
	}
	requireHealthy := func() {
		t.Helper()
		requireFigures("healthy", `Healthy streams 1 of 1 open Deliveries/s [1-9][\d.]* reports up to .* Subscribers 4 hold`, `quotes Healthy .* 3 of 3 4 [1-9]`)
	}
	requireHealthy()

	stopPublisher()
	requireFigures("no publisher", `Healthy streams 0 of 1 open Deliveries/s 0 none reported Subscribers 4 hold`, `quotes No publisher .* 3 of 3 4 0 `)
	n.startPublisher()
	requireHealthy()

	stopIssuer()
	requireFigures("no issuer", `Healthy streams 0 of 1 open Deliveries/s Unknown [\d.]+ unconfirmed, up to [\d.]+ s old Subscribers Unknown 4 unconfirmed, up to [\d.]+ s old`,
		`quotes No issuer .* 3 of 3 Unknown was 4, [\d.]+ s ago Unknown was [\d.]+, [\d.]+ s ago`)
	n.startIssuer()
	requireHealthy()

	for _, stopRelay := range relayStops {
		stopRelay()
	}
	requireFigures("no relay", `Healthy streams 0 of 1 open Deliveries/s 0 none reported`, `quotes No relay .* 0 of 3 \d 0 `)
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(url+"/streams/1")))
	waitForText(ctx, t, `Paid to relays Epoch \d+ 0 `)
}
