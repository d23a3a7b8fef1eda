package datapath_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/daemon/sponsornode"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/subscriber"
)

const shortLifetime = 5 * time.Second

// exchangePastExpiry exchanges messages until every ticket of shortLifetime that exists now has long expired.
func (n *testNetwork) exchangePastExpiry(subscription *subscriber.Subscription) {
	end := time.Now().Add(2 * shortLifetime)
	n.ledger.WaitUntil("the ticket has expired", func() bool {
		n.exchangeMessages(subscription, 1)
		return time.Now().After(end)
	})
}

func TestAnotherIssuerRenewsTheTicket(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	request := n.newRequest()
	request.RefreshToken = func(context.Context) (string, error) {
		return n.newToken(issuer.Claims{Expiry: time.Now().Add(shortLifetime)}), nil
	}
	home := n.issuers[int(n.stream)%issuerCount]
	request.Source.IssuerAddress = home.address
	subscription := n.subscribeWith(request)
	home.stop()
	n.exchangePastExpiry(subscription)
	require.Greater(t, subscription.GetStats().Grants, uint64(1))
}

func TestAccessEndsWithTheToken(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
	request := n.newRequest()
	request.Token = n.newToken(issuer.Claims{Expiry: time.Now().Add(2 * shortLifetime)})
	_, err := n.subscribeWith(request).Next(n.ctx)
	require.ErrorIs(t, err, subscriber.ErrDenied)
}

func TestSubscriberFollowsReplacedServiceKey(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
	subscription, _ := n.subscribe()
	payloads := n.publishMessages(2, 8)
	n.stopIssuers()
	n.sponsor.ServiceKey = identity.GenerateKey()
	n.startIssuers(2)
	n.setRoutes(n.getRoute())
	n.requireMessages(subscription, append(payloads, n.publishBatches(2)...))
	for _, restarted := range n.relays {
		n.restartRelays(restarted)
		n.exchangeMessages(subscription, 2)
	}
	require.Less(t, subscription.GetStats().Dials, uint64(50))
}

func TestIssuerStartsWithANewServiceKeyWhileTheLedgerIsDown(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
	n.subscribe()
	n.stopIssuers()
	cached, homeIndex := n.issuers[int(n.stream)%issuerCount], int(n.stream)%issuerCount
	n.sponsor.ServiceKey, n.issuers[homeIndex].dataDirectory = identity.GenerateKey(), "" // The cache never sees the new key.
	n.startIssuers(2)
	n.stopIssuers()
	n.setRoutes(n.getRoute())
	n.publisherConfig.StateDirectory = t.TempDir()
	n.restartPublisher()
	n.publishToAllRelays(1, 8)
	n.ledger.StopNode(1)

	config := sponsornode.Config{
		Genesis: n.ledger.Genesis, ServiceKey: n.sponsor.ServiceKey, DataDirectory: cached.dataDirectory, Logger: n.logger,
		IssuerListener: n.listen(cached.address), IssuerIndex: homeIndex, Access: issuer.Access{TokenSecrets: [][]byte{tokenSecret}},
	}
	result := make(chan error)
	go func() { result <- sponsornode.Run(t.Context(), config) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	request := n.newRequest()
	request.Source.IssuerAddress, request.Source.ServiceKey = cached.address, n.sponsor.Key.Public()
	n.exchangeMessages(n.subscribeWith(request), 2)
}

func TestSubscriberFollowsReplacedPublisherKey(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
	subscription, _ := n.subscribe()
	require.NoError(t, n.publisher.Close())
	n.publisherConfig.Key = identity.GenerateKey()
	n.ledger.Submit(n.sponsor.Key, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_UpdateStreams{UpdateStreams: &apiv1.UpdateStreams{
		Updates: []*apiv1.StreamUpdate{{StreamId: uint32(n.stream), PublisherKey: n.publisherConfig.Key.Public().Bytes()}},
	}}})
	n.setRoutes(n.getRoute())
	n.openStandby()
	n.exchangeMessages(subscription, 30)
	require.Zero(t, subscription.GetStats().LossReports)
}

func TestTicketDoesNotAdmitToStreamThatReusesItsID(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, _ := n.subscribe()
	premium := n.getRoute()
	premium.Name = "premium"
	n.setRoutes(premium)
	n.waitForState(subscription, subscriber.StateUnreachable)
}

func TestRetainedMessagesStayReadableAfterTwoServiceKeyReplacements(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
	n.publishToAllRelays(1, 8)
	resumeAfter := n.lastSequence
	var payloads [][]byte
	for serial := uint64(2); serial <= 3; serial++ {
		n.publisherConfig.StateDirectory = t.TempDir() // The new run has no cached route, so it uses the current key.
		n.restartPublisher()
		payloads = append(payloads, n.publishBatches(3)...)
		for _, running := range n.issuers {
			n.ledger.WaitUntil("the issuer has saved the secret", func() bool {
				saved, _ := os.ReadFile(filepath.Join(running.dataDirectory, "payload-secrets.json"))
				return strings.Contains(string(saved), n.sponsor.ServiceKey.Public().String())
			})
		}
		n.stopIssuers()
		n.sponsor.ServiceKey = identity.GenerateKey()
		n.startIssuers(serial)
		n.setRoutes(n.getRoute())
	}
	request := n.newRequest()
	request.AfterSequence = resumeAfter
	n.requireMessages(n.subscribeWith(request), payloads)
}
