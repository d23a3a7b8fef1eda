package sponsornode_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

// coveredCapacity is that of each relay after limitCapacity.
const coveredCapacity = 12

func (n *sponsorNetwork) limitCapacity() {
	for _, relay := range n.relays {
		n.Submit(relay.OwnerKey, transaction.NewBody(&apiv1.UpdateRelay{RelayId: uint32(relay.ID), Address: "127.0.0.1:9", Capacity: coveredCapacity * 4 / 3}))
	}
}

// newSessions returns separate clients that know both issuers.
func (n *sponsorNetwork) newSessions(count int) (sessions []*issuerclient.Session) {
	for range count {
		pool := issuerclient.NewPool(nil)
		n.t.Cleanup(pool.Close)
		session := pool.NewSession(n.addresses[0], n.sponsor.Key.Public(), "quotes", identity.GenerateKey())
		session.SetSource(n.addresses[1:], 0)
		sessions = append(sessions, session)
	}
	return sessions
}

// requestGrant uses an account for each index.
func (n *sponsorNetwork) requestGrant(sessions []*issuerclient.Session, index int) (*apiv1.Grant, error) {
	token, err := issuer.NewToken(tokenSecret, issuer.Claims{Subject: fmt.Sprint(index), Streams: []string{"*"}, Expiry: time.Now().Add(time.Hour), WithholdingLimit: 1})
	if err != nil {
		return nil, err
	}
	return sessions[index].RequestGrant(n.t.Context(), token)
}

// renewUntilCovered renews all sessions until exactly expectedCount are covered.
func (n *sponsorNetwork) renewUntilCovered(sessions []*issuerclient.Session, expectedCount int) {
	n.WaitUntil(fmt.Sprint(expectedCount, " subscriptions are covered"), func() bool {
		coveredCount := 0
		for index := range sessions {
			grant, err := n.requestGrant(sessions, index)
			if require.NoError(n.t, err); !grant.GetTicket().GetBestEffort() {
				coveredCount++
			}
		}
		return coveredCount == expectedCount
	})
}

func TestIssuerKeepsToItsQuotaBesideAnotherSponsor(t *testing.T) {
	n := startSponsorNetwork(t)
	n.limitCapacity()
	other := n.AddStream(n.AddSponsor("other", "127.0.0.1:9"), &apiv1.StreamSettings{
		Name: "scores", PublisherKey: identity.GenerateKey().Public().Bytes(), RelayCount: 3, PayPerEpoch: (coveredCapacity - 1) * 900, DeadlineMs: 5000,
	})
	n.WaitUntil("the relays are shared", func() bool {
		stream, err := n.Client.GetStream(n.NewContext(), other)
		return err == nil && !slices.Contains(stream.RelayIds, 0)
	})
	n.restartIssuers()
	n.renewUntilCovered(n.newSessions(20), len(n.relays))
}

func TestCounterThatStopsDuringJoinsStrandsNoCapacity(t *testing.T) {
	n := startSponsorNetwork(t)
	n.limitCapacity()
	n.restartIssuers()
	sessions, firstGrant := n.newSessions(60), make(chan struct{}, 60)
	var joins sync.WaitGroup
	for index := range sessions {
		joins.Go(func() {
			_, _ = n.requestGrant(sessions, index) // The stop fails some, which join again below.
			firstGrant <- struct{}{}
		})
	}
	<-firstGrant
	n.stopIssuer[0]()
	joins.Wait()
	n.renewUntilCovered(sessions, len(n.relays)*coveredCapacity)
}
