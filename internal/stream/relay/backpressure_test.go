package relay_test

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

// dialSmallBuffer keeps the kernel from absorbing megabytes for a client that does not read.
func dialSmallBuffer(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := transport.NewDialer().DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return socket, socket.(*net.TCPConn).SetReadBuffer(128 << 10)
}

func (f *fixture) subscribeWithSmallBuffer(isWebSocket bool) *client {
	holder := f.newCredentials()
	holder.dial, holder.isWebSocket = dialSmallBuffer, isWebSocket
	return f.subscribeAs(0, holder, nil)
}

func TestDefaultLimitsRetainABurstForAPausedReader(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, isWebSocket bool) {
		f := newFixture(t, 1)
		publisher := f.startPublisher(0)
		subscriber := f.subscribeWithSmallBuffer(isWebSocket)
		var batches []wire.Frame
		for range 64 {
			batches = append(batches, publisher.publishMebibytes(1)...)
			f.advanceClock(10 * time.Second)
		}
		subscriber.expectFrames(batches...)
	})
}

func TestBackupRetainsARecentBurstThatNobodyHasRequested(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	batches := f.startPublisher(0).publishMebibytes(32)
	f.subscribeAt(0, startAfter(base)).expectFrames(batches...)
	f.advanceClock(testEpochLength)
	// The burst stays reclaimable if the relay has seen this reader's socket blocked.
	f.waitUntil(0, func(s relay.Statistics) bool { return isWithinRepairHistory(s.HistoryBytes - s.ReclaimableBytes) })
}

func TestBackupEvictsAnOldBurstThatNobodyHasRequested(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.startPublisher(0).publishMebibytes(32)
	require.False(t, isWithinRepairHistory(f.servers[0].GetStatistics().HistoryBytes))
	f.advanceClock(testEpochLength)
	f.waitUntil(0, func(s relay.Statistics) bool { return isWithinRepairHistory(s.HistoryBytes) })
}

// No reader here can block its socket, because each is sent at most two small batches.
func TestOldBurstIsEvictedBesideAReaderThatKeepsUp(t *testing.T) {
	t.Parallel()
	for _, start := range []apiv1.Start{apiv1.Start_START_NEW, apiv1.Start_START_AFTER} {
		t.Run(start.String(), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 1)
			publisher := f.startPublisher(0)
			burstEnd := base + protocol.Sequence(len(publisher.publishMebibytes(32)))
			backlog := publisher.publishBatches(1)
			subscriber := f.subscribeAt(0, &apiv1.SetMode{Start: start, AfterSequence: uint64(burstEnd)})
			if start == apiv1.Start_START_AFTER {
				subscriber.expectFrames(backlog...)
			}
			subscriber.expectFrames(publisher.publishBatches(1)...)
			f.waitForConnectionCheck()
			require.False(t, isWithinRepairHistory(f.servers[0].GetStatistics().HistoryBytes))
			f.advanceClock(pastRecentTime)
			f.waitUntil(0, func(s relay.Statistics) bool {
				return isWithinRepairHistory(s.HistoryBytes) && s.SubscriptionCount == 1
			})
		})
	}
}

// isWithinRepairHistory applies the default limits to a relay's only stream.
func isWithinRepairHistory(byteCount int) bool { return byteCount <= 8<<20+(256<<20-byteCount)/16 }

// publishToSlowReader expects that subscriber gets every batch, and returns how often the relay asked for backpressure.
func (p *publisherClient) publishToSlowReader(subscriber *client, mebibyteCount int) (pausedCount int) {
	var unread []wire.Frame
	// Without backpressure, the publisher is four times as fast as the reader.
	for publishedMebibytes := 0; publishedMebibytes < mebibyteCount; {
		if len(unread) == 0 {
			p.waitForAck(func(ack *apiv1.StreamAck) bool { return !ack.GetBackpressure() })
		}
		if p.requestAck().GetBackpressure() {
			pausedCount++
		} else {
			unread = append(unread, p.publishMebibytes(1)...)
			publishedMebibytes++
		}
		subscriber.expectFrames(unread[:16]...)
		unread = unread[16:]
	}
	subscriber.expectFrames(unread...)
	return pausedCount
}

func TestBackpressureLetsASlowReaderReceiveMoreThanTheRelayCanRetain(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, isWebSocket bool) {
		f := newFixture(t, 1, withLimits(relay.Limits{TotalHistoryBytes: 32 << 20}))
		publisher := f.startPublisher(0)
		require.Positive(t, publisher.publishToSlowReader(f.subscribeWithSmallBuffer(isWebSocket), 64))
	})
}

// pageConn adds a browser's Origin header to its WebSocket request.
type pageConn struct{ net.Conn }

func (c pageConn) Write(buffer []byte) (int, error) {
	_, err := c.Conn.Write(bytes.Replace(buffer, []byte("HTTP/1.1\r\n"), []byte("HTTP/1.1\r\nOrigin: https://example.com\r\n"), 1))
	return len(buffer), err
}

func TestSlowPageCausesNoBackpressure(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, withLimits(relay.Limits{StreamHistoryBytes: 1 << 20, TotalHistoryBytes: 20 << 20}))
	publisher, holder := f.startPublisher(0), f.newCredentials()
	holder.isWebSocket, holder.dial = true, func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := dialSmallBuffer(ctx, network, address)
		return pageConn{socket}, err
	}
	page := f.subscribeAs(0, holder, nil)
	for _, batch := range publisher.publishMebibytes(8) {
		page.expectFrames(batch)
		require.False(t, publisher.requestAck().GetBackpressure())
	}
}

func TestSlowPeerCausesNoBackpressure(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, withLimits(relay.Limits{StreamHistoryBytes: 1 << 20, TotalHistoryBytes: 20 << 20}))
	publisher := f.startPublisher(0)
	batches := publisher.publishMebibytes(8)
	peer := f.dialAs(0, f.relayKeys[1])
	peer.sendControl(wire.TypeFetch, &apiv1.Fetch{StreamId: testStream, AfterSequence: uint64(base)})
	for _, batch := range batches {
		peer.expectFrames(batch)
		require.False(t, publisher.requestAck().GetBackpressure())
	}
}

func TestFrozenReaderCausesNoBackpressureAndIsClosed(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, isWebSocket bool) {
		const totalBytes = 64 << 20
		f := newFixture(t, 1, withLimits(relay.Limits{TotalHistoryBytes: totalBytes}))
		publisher := f.startPublisher(0)
		f.subscribeWithSmallBuffer(isWebSocket)
		reader := f.subscribeAt(0, nil)
		for range 48 {
			reader.expectFrames(publisher.publishMebibytes(1)...)
			require.False(t, publisher.requestAck().GetBackpressure())
			require.LessOrEqual(t, f.servers[0].GetStatistics().HistoryBytes, totalBytes/2)
		}
		f.waitUntil(0, func(s relay.Statistics) bool { return s.CloseCounts[apiv1.CloseCode_CLOSE_CODE_SLOW_READER] == 1 })
	})
}

func TestBackpressureEndsWhenItsReaderFreezesOrLeaves(t *testing.T) {
	t.Parallel()
	for _, leaves := range []bool{false, true} {
		f := newFixture(t, 1, withLimits(relay.Limits{StreamHistoryBytes: 1 << 20, TotalHistoryBytes: 20 << 20}))
		publisher := f.startPublisher(0)
		subscriber := f.subscribeWithSmallBuffer(false)
		subscriber.expectFrames(publisher.publishMebibytes(8)[:128]...)
		publisher.waitForAck((*apiv1.StreamAck).GetBackpressure)
		if leaves {
			subscriber.Close()
		} else {
			f.advanceClockUntil(0, func(s relay.Statistics) bool { return s.BackpressureStreamCount == 0 })
		}
		publisher.waitForAck(func(ack *apiv1.StreamAck) bool { return !ack.GetBackpressure() })
	}
}

func TestReaderCausesNoBackpressureWhileTheRelayCanRetainItsBurst(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher, subscriber := f.startPublisher(0), f.subscribeWithSmallBuffer(false)
	subscriber.expectFrames(publisher.publishMebibytes(40)[:128]...)
	require.False(t, publisher.requestAck().GetBackpressure())
}

func TestReaderThatStaysBehindCausesNoBackpressure(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, withLimits(relay.Limits{StreamHistoryBytes: 1 << 20, TotalHistoryBytes: 20 << 20}))
	publisher, subscriber := f.startPublisher(0), f.subscribeWithSmallBuffer(false)
	batches := publisher.publishMebibytes(8)
	f.advanceClock(wire.BackpressureWindow + time.Second)
	subscriber.expectFrames(batches[:128]...)
	require.False(t, publisher.requestAck().GetBackpressure())
}
