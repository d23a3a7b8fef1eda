package publisher_test

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
	"github.com/streamjury/streamjury/publisher"
)

func newOffsetClock(years int) func() time.Time {
	return func() time.Time { return time.Now().AddDate(years, 0, 0) }
}

func TestConnectPublishAndCloseLeaveNoGapBetweenRuns(t *testing.T) {
	n := startNetwork(t)
	genesisPath := filepath.Join(t.TempDir(), "genesis.json")
	encoded, err := genesis.Encode(n.ledger.Genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(genesisPath, encoded, 0o600))

	feed := n.openFeed()
	for _, payload := range []string{"=1", "=2", "=3"} {
		stream, err := publisher.Connect(n.ctx, genesisPath, n.keyPath, streamName)
		require.NoError(t, err)
		_, err = stream.Publish(n.ctx, "eq.*", nil)
		require.ErrorIs(t, err, publisher.ErrInvalidSubject)
		_, err = stream.Publish(n.ctx, "", make([]byte, publisher.MaxPayloadSize+1))
		require.ErrorIs(t, err, publisher.ErrPayloadTooLarge)
		_, err = stream.Publish(n.ctx, "eq.AAPL", []byte(payload))
		require.NoError(t, err)
		require.NoError(t, stream.Close())
		_, err = stream.Publish(n.ctx, "", nil)
		require.ErrorIs(t, err, publisher.ErrClosed)
	}
	feed.expectMessages("eq.AAPL=1", "eq.AAPL=2", "eq.AAPL=3")
	_, err = publisher.Connect(n.ctx, genesisPath, n.keyPath, "other")
	require.ErrorIs(t, err, publisher.ErrUnknownStream)
}

func TestStandbyTakesOverWhateverTheClocksAndTheFirstIsTold(t *testing.T) {
	n := startNetwork(t)
	feed := n.openFeed()
	n.config.Now = newOffsetClock(50)
	first := n.openPublisher()
	require.NoError(t, n.publishConfirmed(first, "first"))

	n.config.Now = newOffsetClock(-50)
	standby := n.openPublisher()
	require.NoError(t, n.publishConfirmed(standby, "standby"))
	require.NoError(t, standby.Close())
	require.ErrorIs(t, n.publishConfirmed(first, "late"), publisher.ErrSuperseded)
	feed.expectMessages("first", "<uncertain>", "standby")
}

func TestPublisherStartsWithoutTheLedgerOrACorrectClock(t *testing.T) {
	n := startNetwork(t)
	feed := n.openFeed()
	n.config.StateDirectory = t.TempDir()
	first := n.openPublisher()
	require.NoError(t, n.publishConfirmed(first, "before"))
	require.NoError(t, first.Close())
	stoppedIDs := n.ledger.GetRunningIDs()
	for _, id := range stoppedIDs {
		n.ledger.StopNode(id)
	}
	n.config.Now = newOffsetClock(1)
	provisional := n.openPublisher()
	_, err := provisional.Publish(n.ctx, n.stream, []byte("during"))
	require.NoError(t, err)
	feed.expectMessages("before", "<uncertain>", "during")
	ctx, cancel := context.WithTimeout(n.ctx, 100*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, provisional.Flush(ctx), publisher.ErrUnconfirmed)

	for _, id := range stoppedIDs {
		n.ledger.StartNode(id)
	}
	require.NoError(t, provisional.Flush(n.ctx))
}

func TestBurstSurvivesHalfOpenConnections(t *testing.T) {
	n, dialer := startNetwork(t), new(halfOpenDialer)
	n.config.Dial = dialer.dial
	feed, sender, payloads := n.openFeed(), n.openPublisher(), newPayloads(40_000, 1000)
	feed.waitForRun()
	require.NoError(t, n.publishConfirmed(sender, payloads[:100]...))
	dialer.resetCount.Add(1)
	var publishing errgroup.Group
	publishing.Go(func() error { return n.publishConfirmed(sender, payloads[100:]...) })
	feed.expectMessages(payloads...)
	require.NoError(t, publishing.Wait())
}

func TestCloseOnHalfOpenConnectionsLeavesNoGap(t *testing.T) {
	n, dialer := startNetwork(t), new(halfOpenDialer)
	n.config.Dial = dialer.dial
	feed, first := n.openFeed(), n.openPublisher()
	require.NoError(t, n.publishConfirmed(first, "before"))
	dialer.resetCount.Add(1)
	require.NoError(t, first.Close())
	require.NoError(t, n.publishConfirmed(n.openPublisher(), "after"))
	feed.expectMessages("before", "after")
}

// dialThroughProxy returns a bare TCP connection with small buffers, of which address gets only the first byteLimit bytes.
func (n *testNetwork) dialThroughProxy(address string, byteLimit int64) (net.Conn, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	client, clientErr := net.Dial("tcp", listener.Addr().String())
	upstream, upstreamErr := net.Dial("tcp", address)
	if err := errors.Join(clientErr, upstreamErr); err != nil {
		return nil, err
	}
	accepted, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	context.AfterFunc(n.ctx, func() { _ = errors.Join(accepted.Close(), upstream.Close()) })
	go func() { _, _ = io.Copy(accepted, upstream) }()
	go func() { _, _ = io.CopyN(upstream, accepted, byteLimit) }()
	return client, client.(*net.TCPConn).SetWriteBuffer(4096)
}

func TestRelayThatStopsReadingBlocksNoRound(t *testing.T) {
	n := startNetwork(t)
	var frozenDialCount atomic.Int64
	n.config.Dial = func(_ context.Context, network, address string) (net.Conn, error) {
		if address != n.route.GetRelays()[1].GetAddress() {
			return net.Dial(network, address)
		}
		frozenDialCount.Add(1)
		return n.dialThroughProxy(address, 20_000)
	}
	feed, sender := n.openFeed(), n.openPublisher()
	for _, payload := range newPayloads(200, 10_000) {
		_, err := sender.Publish(n.ctx, n.stream, []byte(payload)) // Without a Flush, only a round sends it.
		require.NoError(t, err)
		feed.expectMessages(payload)
	}
	n.ledger.WaitUntil("the publisher replaces the connection", func() bool { return frozenDialCount.Load() > 1 })
}

func TestFlushAndCloseFailWithoutAMajority(t *testing.T) {
	n := startNetwork(t)
	sender := n.openPublisher()
	require.NoError(t, n.relays[0].Close())
	require.NoError(t, n.relays[1].Close())
	require.NoError(t, n.publishConfirmed(sender, "three of five"))

	require.NoError(t, n.relays[2].Close())
	_, err := sender.Publish(n.ctx, n.stream, []byte("two of five"))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(n.ctx, time.Second)
	defer cancel()
	err = sender.Flush(ctx)
	require.ErrorIs(t, err, publisher.ErrUnconfirmed)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	n.replacePublisherKey(sender)
	require.ErrorIs(t, sender.Flush(n.ctx), publisher.ErrUnconfirmed, "a stream's removal must not hide its unconfirmed messages")
	require.ErrorIs(t, sender.Close(), publisher.ErrUnconfirmed)
}

// replacePublisherKey returns once the publisher of the old key has learned of it.
func (n *testNetwork) replacePublisherKey(replaced *publisher.Publisher) {
	n.config.Key = identity.GenerateKey()
	update := &apiv1.StreamUpdate{StreamId: uint32(n.stream), PublisherKey: n.config.Key.Public().Bytes()}
	n.ledger.Submit(n.sponsor.Key, transaction.NewBody(&apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{update}}))
	n.ledger.WaitUntil("the publisher loses the stream", func() bool {
		_, err := replaced.FindStream(streamName)
		return err != nil
	})
}

func TestPublishingFollowsReplacedKeys(t *testing.T) {
	n := startNetwork(t)
	first := n.openPublisher()
	require.NoError(t, n.publishConfirmed(first, "old publisher key"))
	n.replacePublisherKey(first)
	require.ErrorIs(t, n.publishConfirmed(first, "refused"), publisher.ErrUnknownStream)

	second := n.openPublisher() // The relays refuse it until they have the new route.
	n.sponsor.ServiceKey = identity.GenerateKey()
	n.ledger.SetServices(n.sponsor, n.route.GetIssuerAddresses(), nil)
	n.distributeRoute()
	feed := n.openFeed()
	n.ledger.WaitUntil("a batch has the new service key's secret", func() bool {
		require.NoError(t, n.publishConfirmed(second, "probe"))
		return feed.skipBatch()
	})
	require.NoError(t, n.publishConfirmed(second, "new keys"))
	feed.expectMessages("new keys")
}

func TestRelaysArePaidForALedgerOutage(t *testing.T) {
	n := startNetwork(t)
	require.NoError(t, n.publishConfirmed(n.openPublisher(), "a"))
	requirePaidOutage(t, n, func() {}, func() {})
}

func TestCloseReportsTheServiceOfARecentOutage(t *testing.T) {
	n := startNetwork(t)
	closed := n.openPublisher()
	require.NoError(t, n.publishConfirmed(closed, "a"))
	requirePaidOutage(t, n, func() {}, func() {
		n.ledger.WaitUntil("the publisher knows of the outage", closed.KnowsOfOutage)
		require.NoError(t, closed.Close())
	})
}

func TestServiceEvidenceSurvivesAPublisherCrash(t *testing.T) {
	n := startNetwork(t)
	n.config.StateDirectory = t.TempDir()
	crashed, crashDirectory := n.openPublisher(), t.TempDir()
	require.NoError(t, n.publishConfirmed(crashed, "a"))
	requirePaidOutage(t, n, func() {
		var content []byte
		n.ledger.WaitUntil("the running publisher has saved its evidence", func() bool {
			content, _ = os.ReadFile(filepath.Join(n.config.StateDirectory, "service.json"))
			return len(content) > 0
		})
		require.NoError(t, crashed.Close())
		require.NoError(t, os.CopyFS(crashDirectory, os.DirFS(n.config.StateDirectory)))
		require.NoError(t, os.WriteFile(filepath.Join(crashDirectory, "service.json"), content, 0o600))
		// The successor reaches no relay, so it has no evidence of its own.
		n.config.StateDirectory = crashDirectory
		n.config.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
		n.openPublisher()
	}, func() {})
}

func TestServiceOfARelayOutlastsItsPosition(t *testing.T) {
	n := startNetworkWithEpochLength(t, 2*time.Hour) // A tick would take the ended period before the test does.
	sender := n.openPublisher()
	require.NoError(t, n.publishConfirmed(sender, "a"))
	leavingID := sender.ListServingRelays(n.stream)[0]
	route := n.route.CloneVT()
	route.Relays = slices.DeleteFunc(route.Relays, func(endpoint *apiv1.RelayEndpoint) bool { return endpoint.GetRelayId() == leavingID })
	sender.ApplyRoute(route)
	require.NoError(t, n.publishConfirmed(sender, "b"))
	require.Contains(t, sender.ListServingRelays(n.stream), leavingID)
}

func TestIdleStreamHasEvidenceOfServiceBetweenHeartbeats(t *testing.T) {
	n := startNetworkWithEpochLength(t, 2*time.Hour) // The test ends before the next heartbeat.
	sender := n.openPublisher()
	require.NoError(t, n.publishConfirmed(sender, "a"))
	for _, id := range n.ledger.GetRunningIDs() {
		n.ledger.StopNode(id)
	}
	for range 4 { // Late Acks of the run's first frames can satisfy the first waits.
		now := time.Now()
		n.ledger.WaitUntil("every relay's service grows", func() bool { return sender.CountServiceAfter(n.stream, now) >= relayCount })
	}
}

func requirePaidOutage(t *testing.T, n *testNetwork, beforeRecovery, afterRecovery func()) {
	n.ledger.Launch()
	nodes := n.ledger.GetRunningIDs()
	for _, id := range nodes {
		n.ledger.StopNode(id)
	}
	time.Sleep(epochLength) // The length of the outage.
	beforeRecovery()
	for _, id := range nodes {
		n.ledger.StartNode(id)
	}
	afterRecovery()
	n.ledger.WaitUntil("a settlement pays reported service", func() bool {
		for epoch := range n.ledger.GetStatus().GetSettledEpoch() {
			settlement, err := n.ledger.Client.GetSettlement(n.ctx, &apiv1.GetSettlementRequest{Epoch: epoch + 1, IncludeCharges: true})
			require.NoError(t, err)
			if charges := settlement.GetCharges(); len(charges) > 0 && charges[0].GetReportedServiceMs() > 0 {
				return true
			}
		}
		return false
	})
}

func TestPublisherOfAClosedStreamLeavesItsNameToTheNextPublisher(t *testing.T) {
	n := startNetwork(t)
	earlier, closedID := n.openPublisher(), n.stream
	require.NoError(t, n.publishConfirmed(earlier, "a"))
	n.ledger.Submit(n.sponsor.Key, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_CloseStream{CloseStream: &apiv1.CloseStream{StreamId: uint32(closedID)}}})
	n.stream = n.ledger.AddStream(n.sponsor, &apiv1.StreamSettings{Name: streamName, PublisherKey: n.config.Key.Public().Bytes(), RelayCount: relayCount, PayPerEpoch: 1000, DeadlineMs: 2000})
	n.distributeRoute()
	later := n.openPublisher()
	require.NoError(t, n.publishConfirmed(later, "b"))
	n.ledger.WaitUntil("the earlier publisher has the new route", func() bool { return earlier.HasRoute(n.stream) })
	require.ErrorIs(t, n.publishConfirmed(earlier, "c"), publisher.ErrUnknownStream)
	require.NoError(t, n.publishConfirmed(later, "d"))

	found, err := earlier.FindStream(streamName)
	require.NoError(t, err)
	require.Equal(t, n.stream, found)
	require.NoError(t, n.publishConfirmed(earlier, "e"))
}

// gatedDialer refuses every connection until isOpen is set.
type gatedDialer struct{ isOpen atomic.Bool }

func (d *gatedDialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if !d.isOpen.Load() {
		return nil, net.ErrClosed
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

// recreateCachedStream closes a stream whose route the state directory has, and creates another one with its name.
func (n *testNetwork) recreateCachedStream() (closedID publisher.StreamID) {
	t := n.t
	n.config.StateDirectory = t.TempDir()
	first, closedID := n.openPublisher(), n.stream
	require.NoError(t, n.publishConfirmed(first, "a"))
	require.NoError(t, first.Close())
	n.recreateStream()
	return closedID
}

func TestCorrectedNameIsDatedByOpen(t *testing.T) {
	n := startNetwork(t)
	n.recreateCachedStream()
	var ledgerDialer gatedDialer
	ledger, err := client.New(client.Config{Genesis: n.ledger.Genesis, Dial: ledgerDialer.dial})
	require.NoError(t, err)
	defer ledger.Close()
	n.config.Ledger = ledger
	earlier := n.openPublisher()
	time.Sleep(publishercore.ProgressTimeout) // Closer start times are unordered.
	n.config.Ledger, n.config.StateDirectory = n.ledger.Client, ""
	standby := n.openPublisher()
	require.NoError(t, n.publishConfirmed(standby, "b"))

	ledgerDialer.isOpen.Store(true)
	n.ledger.WaitUntil("the publisher has the new route", func() bool { return earlier.HasRoute(n.stream) })
	require.ErrorIs(t, n.publishConfirmed(earlier, "c"), publisher.ErrSuperseded)
	require.NoError(t, n.publishConfirmed(standby, "d"))
}

func TestCachedNameFollowsItsNewStreamOnceTheLedgerAnswers(t *testing.T) {
	n := startNetwork(t)
	closedID := n.recreateCachedStream()
	feed := n.openFeed()

	var ledgerDialer, relayDialer gatedDialer
	ledger, err := client.New(client.Config{Genesis: n.ledger.Genesis, Dial: ledgerDialer.dial})
	require.NoError(t, err)
	defer ledger.Close()
	n.config.Ledger, n.config.Dial = ledger, relayDialer.dial
	sender := n.openPublisher()
	found, err := sender.FindStream(streamName)
	require.NoError(t, err)
	require.Equal(t, closedID, found)
	var publishing errgroup.Group
	publishing.Go(func() error {
		_, err := sender.Publish(n.ctx, found, []byte("b"))
		return err
	})
	ledgerDialer.isOpen.Store(true)
	n.ledger.WaitUntil("the publisher has the new route", func() bool { return sender.HasRoute(n.stream) })
	relayDialer.isOpen.Store(true)
	require.NoError(t, publishing.Wait())
	require.NoError(t, sender.Flush(n.ctx))
	_, header := feed.readBatch()
	require.Equal(t, 1, header.MessageCount)
}

func TestHeldBatchesArriveInOrderWithAndWithoutFlush(t *testing.T) {
	n := startNetwork(t)
	n.config.LatencyBudget = 100 * time.Millisecond
	feed, sender, payloads := n.openFeed(), n.openPublisher(), newPayloads(200, 8)
	feed.waitForRun()
	for index, payload := range payloads {
		_, err := sender.Publish(n.ctx, n.stream, []byte(payload))
		require.NoError(t, err)
		if time.Sleep(2 * time.Millisecond); index == len(payloads)/2 {
			require.NoError(t, sender.Flush(n.ctx))
		}
	}
	feed.expectMessages(payloads...)
}
