package datapath_test

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
	"github.com/streamjury/streamjury/subscriber"
)

// newIssuerOnlyConfig reaches no relay while isCut is true.
func (n *testNetwork) newIssuerOnlyConfig(isCut *atomic.Bool) subscriber.Config {
	issuers := n.issuers
	return subscriber.Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if isCut.Load() && !slices.ContainsFunc(issuers[:], func(each testIssuer) bool { return each.address == address }) {
			return nil, errors.New("the relay is unreachable")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
}

func (n *testNetwork) startWatch(config subscriber.Config, request subscriber.WatchRequest) *subscriber.Watchlist {
	client := subscriber.NewClient(config)
	n.t.Cleanup(client.Close)
	watchlist, err := client.StartWatch(request)
	require.NoError(n.t, err)
	n.t.Cleanup(watchlist.Close)
	return watchlist
}

// readMessageEvent skips errors.
func (n *testNetwork) readMessageEvent(watchlist *subscriber.Watchlist) string {
	for ctx := n.ledger.NewContext(); ; {
		event, err := watchlist.Next(ctx)
		require.NoError(n.t, err)
		if require.Nil(n.t, event.Gap); event.Kind == subscriber.EventMessage {
			return event.StreamName + " " + string(event.Payload)
		}
	}
}

// cutIssuerFromLedger restarts the issuers, and cuts one off once it has the stream and beforeCut has returned.
func (n *testNetwork) cutIssuerFromLedger(index int, beforeCut func()) {
	ledgerPath, cutLedgerPath := context.WithCancel(n.ctx)
	defer cutLedgerPath()
	n.cutIssuerDials(ledgerPath, index, false)
	n.waitForIssuers()
	beforeCut()
}

func TestListingWaitsForNoSubscription(t *testing.T) {
	t.Parallel()
	n := newWatchedNetwork(t, "scores/unreachable")
	var isCut atomic.Bool
	isCut.Store(true)
	request := n.newWatchRequest("scores/*")
	request.Timeout, request.Cursors = time.Hour, subscriber.Cursors{}
	watchlist := n.startWatch(n.newIssuerOnlyConfig(&isCut), request)
	n.ledger.WaitUntil("the first listing", func() bool { return watchlist.GetListingStatus("scores/*").HasSucceeded })
	n.stopIssuers()
	n.nextTokenSecret = make([]byte, len(tokenSecret))
	n.startIssuers(0)
	n.ledger.WaitUntil("a later listing is denied", func() bool { return errors.Is(watchlist.GetListingStatus("scores/*").Err, subscriber.ErrDenied) })
}

func TestStreamWhoseFirstAttemptFailsIsResumed(t *testing.T) {
	t.Parallel()
	n := newWatchedNetwork(t, "scores/1")
	var isCut atomic.Bool
	isCut.Store(true)
	request := n.newWatchRequest("scores/1")
	request.Timeout = 3 * time.Second
	watchlist := n.startWatch(n.newIssuerOnlyConfig(&isCut), request)
	require.Equal(t, []string{"scores/1 error"}, n.readEvents(watchlist, 1))
	n.publishScore("scores/1", "during")
	isCut.Store(false)
	require.Equal(t, "scores/1 during", n.readMessageEvent(watchlist))
}

func TestStreamThatIsCreatedWhileTheFirstListingFailsStartsAtItsFirstMessage(t *testing.T) {
	t.Parallel()
	n := newWatchedNetwork(t)
	n.stopIssuers()
	request := n.newWatchRequest("scores/*")
	request.Timeout = 3 * time.Second
	watchlist := n.startWatch(subscriber.Config{}, request)
	require.Equal(t, []string{"scores/* error"}, n.readEvents(watchlist, 1))
	n.addStream("scores/1")
	n.publishScore("scores/1", "first")
	n.startIssuers(0)
	require.Equal(t, "scores/1 first", n.readMessageEvent(watchlist))
}

func TestWildcardFailsOverToAnIssuerThatItsSourceLacks(t *testing.T) {
	t.Parallel()
	n := newWatchedNetwork(t)
	watchlist := n.watch(n.newWatchRequest("scores/*"))
	n.issuers[0].stop()
	n.addStream("scores/1")
	n.publishScore("scores/1", "first")
	require.Equal(t, "scores/1 first", n.readMessageEvent(watchlist))
}

// newStaleListingNetwork has the stream scores/1, of which only issuer 1 knows. Issuer 0 knows that it has no contact with the ledger.
func newStaleListingNetwork(t *testing.T) *watchedNetwork {
	n := newWatchedNetwork(t)
	// Issuer 0 restarts from its cache, and never connects. An update in flight at a later cut would make a stale listing current again.
	ledgerPath, cutLedgerPath := context.WithCancel(n.ctx)
	cutLedgerPath()
	n.cutIssuerDials(ledgerPath, 0, false)
	n.waitForIssuers()
	client := apiv1connect.NewIssuerServiceClient(http.DefaultClient, n.issuers[0].browserURL)
	n.ledger.WaitUntil("the listing is stale", func() bool {
		response, _ := client.ListAdmittedStreams(n.ctx, &apiv1.ListAdmittedStreamsRequest{Token: n.newToken(issuer.Claims{})})
		return response.GetStale()
	})
	n.addStream("scores/1")
	n.ledger.WaitUntil("the current issuer lists the stream", func() bool { return n.countListedStreams() == issuerCount+1 })
	return n
}

func TestStaleListingYieldsToACurrentOne(t *testing.T) {
	t.Parallel()
	n := newStaleListingNetwork(t)
	request := &apiv1.ListAdmittedStreamsRequest{Token: n.newToken(issuer.Claims{})}
	pool := issuerclient.NewPool(nil)
	defer pool.Close()
	lister := pool.NewLister(n.issuers[0].address, n.sponsor.Key.Public(), []string{n.issuers[1].address}, 0)
	for range 2 { // The second listing starts at the issuer that has not answered the first.
		response, err := lister.ListStreams(n.ctx, request)
		require.NoError(t, err)
		require.Equal(t, []string{streamName, "scores/1"}, response.GetNames())
	}
	n.issuers[1].stop()
	response, err := lister.ListStreams(n.ctx, request)
	require.NoError(t, err)
	require.Equal(t, []string{streamName}, response.GetNames(), "a stale listing serves if there is no other")
}

func TestWildcardReportsThatEveryListingIsStale(t *testing.T) {
	t.Parallel()
	n := newStaleListingNetwork(t)
	n.issuers[1].stop()
	watchlist := n.watch(n.newWatchRequest("scores/*"))
	event, err := watchlist.Next(n.ledger.NewContext())
	require.NoError(t, err)
	require.Equal(t, "scores/*", event.StreamName)
	require.ErrorIs(t, event.Err, subscriber.ErrStaleListing)
	require.Equal(t, subscriber.ListingStatus{HasSucceeded: true}, watchlist.GetListingStatus("scores/*"))
}

func TestCurrentListingIsNoError(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, longEpochOptions) // Its issuers tolerate a ledger stall of 10 s.
	event, err := n.watch(n.newWatchRequest("*")).Next(n.ledger.NewContext())
	require.NoError(t, err)
	require.NoError(t, event.Err)
	require.Equal(t, subscriber.EventSubscribed, event.Kind)
}

func TestOnlyACurrentIssuerOverridesAStaleRevocation(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	request := n.newAccountRequest("alice")
	requestResult := func(index int) *apiv1.TicketResult {
		response, _ := apiv1connect.NewIssuerServiceClient(http.DefaultClient, n.issuers[index].browserURL).IssueTickets(n.ctx, &apiv1.IssueTicketsRequest{
			WireVersion: ticket.WireVersion, Requests: []*apiv1.IssueTicketRequest{{StreamName: streamName, SubscriberKey: identity.GenerateKey().Public().Bytes(), Token: request.Token}},
		})
		return cmp.Or(response.GetResults()...)
	}
	n.cutIssuerFromLedger(0, func() {
		n.runSponsorCommand("revoke", "alice")
		n.ledger.WaitUntil("the issuer has the revocation", func() bool { return requestResult(0).GetIsRevoked() })
	})
	n.runSponsorCommand("revoke", "alice", "--undo")
	n.ledger.WaitUntil("the issuers disagree", func() bool { return requestResult(0).GetStale() && requestResult(1).GetGrant() != nil })
	requestGrant := func() error {
		pool := issuerclient.NewPool(nil) // Each has its own order of the issuers.
		defer pool.Close()
		session := pool.NewSession(request.Source.IssuerAddress, request.Source.ServiceKey, streamName, identity.GenerateKey())
		session.SetSource([]string{n.issuers[1].address}, 0)
		_, err := session.RequestGrant(n.ctx, request.Token)
		return err
	}
	for range 20 {
		require.NoError(t, requestGrant())
	}
	n.issuers[1].stop()
	require.ErrorIs(t, requestGrant(), issuerclient.ErrRevoked)
}
