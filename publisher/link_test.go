package publisher_test

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pausingLogWriter blocks the first link that fails for duration, between the failure and the next dial.
type pausingLogWriter struct {
	duration time.Duration
	pausedAt atomic.Pointer[time.Time]
}

func (w *pausingLogWriter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("relay link failed")) && w.pausedAt.CompareAndSwap(nil, new(time.Now())) {
		time.Sleep(w.duration)
	}
	return len(line), nil
}

func TestPauseBeforeARedialIsNotService(t *testing.T) {
	const maxBackoff = 2500 * time.Millisecond
	n, writer := startNetwork(t), &pausingLogWriter{duration: maxBackoff + 2*time.Second}
	n.config.Logger = slog.New(slog.NewTextHandler(writer, &slog.HandlerOptions{Level: slog.LevelDebug}))
	var lastConnection atomic.Pointer[net.Conn]
	n.config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			lastConnection.Store(&connection)
		}
		return connection, err
	}
	sender := n.openPublisher()
	require.NoError(t, n.publishConfirmed(sender, "a"))
	n.ledger.WaitUntil("every relay serves", func() bool { return len(sender.ListServiceStarts(n.stream)) >= relayCount })
	require.NoError(t, (*lastConnection.Load()).Close())
	n.ledger.WaitUntil("the link fails", func() bool { return writer.pausedAt.Load() != nil })
	resumedAt := writer.pausedAt.Load().Add(writer.duration)
	n.ledger.WaitUntil("every relay serves after the pause", func() bool { return sender.CountServiceAfter(n.stream, resumedAt) >= relayCount })
	require.LessOrEqual(t, resumedAt.Sub(slices.MaxFunc(sender.ListServiceStarts(n.stream), time.Time.Compare)), maxBackoff)
}

func TestAckAfterAPauseIsNoEvidenceOfServiceInIt(t *testing.T) {
	n := startNetwork(t)
	sender := n.openPublisher()
	require.NoError(t, n.publishConfirmed(sender, "a"))
	resumedAt := time.Now()
	sender.SimulatePause(time.Hour)
	require.NoError(t, n.publishConfirmed(sender, "b"))
	n.ledger.WaitUntil("every relay serves after the pause", func() bool { return sender.CountServiceAfter(n.stream, resumedAt) >= relayCount })
	require.False(t, slices.MinFunc(sender.ListServiceStarts(n.stream), time.Time.Compare).Before(resumedAt))
}
