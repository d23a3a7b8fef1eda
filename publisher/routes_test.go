package publisher_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
	"github.com/streamjury/streamjury/publisher"
)

func TestReusedStreamIDTakesNoMessageOfTheEarlierStream(t *testing.T) {
	n := startNetwork(t)
	n.config.StreamNames = nil
	reused := n.route.CloneVT()
	reused.Name = "free"
	for _, isRemovedFirst := range []bool{false, true} {
		opened := n.openPublisher()
		n.ledger.WaitUntil("the publisher has the route", func() bool {
			_, err := opened.FindStream(streamName)
			return err == nil
		})
		require.NoError(t, n.publishConfirmed(opened, "before the restore"))
		if isRemovedFirst {
			opened.RemoveStream(n.stream)
		}
		opened.ApplyRoute(reused)
		_, err := opened.Publish(n.ctx, n.stream, []byte("premium"))
		require.ErrorIs(t, err, publisher.ErrUnknownStream)
		_, err = opened.FindStream("free")
		require.ErrorIs(t, err, publisher.ErrUnknownStream)
	}
}

func (n *testNetwork) recreateStream() {
	n.ledger.Submit(n.sponsor.Key, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_CloseStream{CloseStream: &apiv1.CloseStream{StreamId: uint32(n.stream)}}})
	n.stream = n.ledger.AddStream(n.sponsor, &apiv1.StreamSettings{Name: streamName, PublisherKey: n.config.Key.Public().Bytes(), RelayCount: relayCount, PayPerEpoch: 1000, DeadlineMs: 2000})
	n.distributeRoute()
}

func TestNewStreamOfAPublisherOfAllStreamsIsDatedByOpen(t *testing.T) {
	n := startNetwork(t)
	n.config.StreamNames = nil
	earlier := n.openPublisher()
	require.NoError(t, n.publishConfirmed(earlier, "a"))
	resumeRoutes := sync.OnceFunc(earlier.PauseRoutes())
	defer resumeRoutes()
	time.Sleep(publishercore.ProgressTimeout + time.Second) // Closer start times are unordered.
	n.recreateStream()
	n.config.StateDirectory = ""
	standby := n.openPublisher()
	n.ledger.WaitUntil("the standby has the new route", func() bool { return standby.HasRoute(n.stream) })
	require.NoError(t, n.publishConfirmed(standby, "b"))

	resumeRoutes()
	n.ledger.WaitUntil("the publisher has the new route", func() bool { return earlier.HasRoute(n.stream) })
	require.ErrorIs(t, n.publishConfirmed(earlier, "c"), publisher.ErrSuperseded)
	require.NoError(t, n.publishConfirmed(standby, "d"))
}

func TestStreamThatReturnsToItsKeyKeepsItsStartTime(t *testing.T) {
	n := startNetwork(t)
	opened := n.openPublisher()
	time.Sleep(publishercore.ProgressTimeout + time.Second) // Closer start times are unordered.
	n.recreateStream()
	n.ledger.WaitUntil("FindStream selects the new stream", func() bool {
		id, err := opened.FindStream(streamName)
		return err == nil && id == n.stream
	})
	require.NoError(t, n.publishConfirmed(opened, "a"))
	for range 20 { // The next run races with the end of the last.
		opened.RemoveStream(n.stream)
		opened.ApplyRoute(n.route)
		require.NoError(t, n.publishConfirmed(opened, "b"))
	}
}

func TestStreamOfAnotherSponsorWithTheSameKeyIsNotPublished(t *testing.T) {
	n := startNetwork(t)
	n.config.StreamNames = []string{streamName, "*"}
	opened := n.openPublisher()
	foreign := n.route.CloneVT()
	foreign.StreamId, foreign.SponsorId = foreign.StreamId+1, foreign.SponsorId+1
	opened.RemoveStream(n.stream)
	opened.ApplyRoute(foreign)
	require.NotContains(t, opened.ListStreams(), publisher.StreamID(foreign.StreamId))
}

func TestRestartedPublisherKeepsItsSponsor(t *testing.T) {
	n := startNetwork(t)
	n.config.StreamNames, n.config.StateDirectory = nil, t.TempDir()
	first := n.openPublisher()
	require.NoError(t, n.publishConfirmed(first, "a"))
	n.ledger.Submit(n.sponsor.Key, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_CloseStream{CloseStream: &apiv1.CloseStream{StreamId: uint32(n.stream)}}})
	n.ledger.WaitUntil("the publisher has no route", func() bool { return !first.HasRoute(n.stream) })
	require.NoError(t, first.Close())
	require.NoError(t, os.RemoveAll(filepath.Join(n.config.StateDirectory, "routes")))

	restarted := n.openPublisher()
	foreign := n.route.CloneVT()
	foreign.StreamId, foreign.SponsorId = foreign.StreamId+1, foreign.SponsorId+1
	restarted.ApplyRoute(foreign)
	require.NotContains(t, restarted.ListStreams(), publisher.StreamID(foreign.StreamId))
}

func TestWildcardIsNoNameOfAKeyWithoutStreams(t *testing.T) {
	n := startNetwork(t)
	n.config.Key, n.config.StreamNames = identity.GenerateKey(), []string{"scores/*"}
	_, err := n.openPublisher().FindStream("scores/*")
	require.ErrorIs(t, err, publisher.ErrUnknownStream)
}

func TestResultOfAMessageOutlastsItsRun(t *testing.T) {
	n, dialer := startNetwork(t), new(halfOpenDialer)
	var isCutOff atomic.Bool
	n.config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if isCutOff.Load() {
			return nil, net.ErrClosed
		}
		return dialer.dial(ctx, network, address)
	}
	opened := n.openPublisher()
	publishMessage := func() publisher.Sequence {
		sequence, err := opened.Publish(n.ctx, n.stream, []byte("a"))
		require.NoError(t, err)
		return sequence
	}
	confirmed := publishMessage()
	require.NoError(t, opened.Flush(n.ctx))
	isCutOff.Store(true)
	dialer.resetCount.Add(1)
	lost := publishMessage()
	requireResults := func() {
		require.NoError(t, opened.WaitForConfirmation(n.ctx, n.stream, confirmed))
		err := opened.WaitForConfirmation(n.ctx, n.stream, lost)
		require.ErrorIs(t, err, publisher.ErrUnconfirmed)
		require.ErrorIs(t, err, publisher.ErrUnknownStream)
	}
	opened.RemoveStream(n.stream)
	requireResults()
	isCutOff.Store(false)
	opened.ApplyRoute(n.route)
	require.NoError(t, opened.WaitForConfirmation(n.ctx, n.stream, publishMessage()))
	requireResults()
}

func TestCloseFailsWhileNobodyHasTheEnd(t *testing.T) {
	n := startNetwork(t)
	opened := n.openPublisher()
	require.NoError(t, n.publishConfirmed(opened, "a"))
	for _, server := range n.relays {
		require.NoError(t, server.Close())
	}
	for _, id := range n.ledger.GetRunningIDs() {
		n.ledger.StopNode(id)
	}
	require.ErrorContains(t, opened.Close(), "has the end")
}
