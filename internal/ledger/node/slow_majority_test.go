package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

// idleListener accepts no connection. Unlike a socket, it lets synctest advance the time.
type idleListener struct {
	closed    chan struct{}
	closeOnce sync.Once
}

func newIdleListener() *idleListener { return &idleListener{closed: make(chan struct{})} }

func (l *idleListener) Accept() (net.Conn, error) {
	<-l.closed
	return nil, net.ErrClosed
}

func (l *idleListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *idleListener) Addr() net.Addr { return new(net.TCPAddr) }

// checkUndatedKeepaliveSlot starts node 1 of 3 and records a keepalive. The node then receives the clock of member 2, and after
// the collector's tick the correct clock of member 3. It returns an error if the reported slot does not contain the arrival.
// Unless sealLead is 0, a seal that far ahead of the correct time precedes the collector's tick.
func checkUndatedKeepaliveSlot(t *testing.T, ownOffset, peerOffset, sealLead time.Duration) (violation error) {
	startedAt := time.Now()
	getCorrectTime := func() protocol.Timestamp { return machinetest.StartTime.Add(time.Minute + time.Since(startedAt)) }
	config := Config{
		Genesis: machinetest.NewGenesis(3, 20*time.Second), Key: machinetest.DeriveKey("member", 1), DataDirectory: t.TempDir(),
		APIListener: newIdleListener(), PeerListener: newIdleListener(), Logger: slog.New(slog.DiscardHandler),
		Dial: func(context.Context, string, string) (net.Conn, error) {
			return nil, errors.New("the test has no network")
		},
		Now: func() time.Time { return getCorrectTime().Add(ownOffset).Time() },
	}
	require.NoError(t, runService(config, func(api *service, _ *server) error {
		receiveClock := func(from protocol.ReplicaID, offset time.Duration) {
			payload, err := (&apiv1.MemberReport{ClockMs: int64(getCorrectTime().Add(offset))}).MarshalVT()
			require.NoError(t, err)
			api.rounds.receiveReport(peerReport{from: from, payload: payload})
			_, err = api.rounds.step(api.replica, api.ledger.summary.Load(), false)
			require.NoError(t, err)
			require.True(t, api.rounds.status.Load().HasMajorityClocks)
		}
		reports := make(chan *slotReport, maxPendingSlots)
		api.presence.submit = func(_ context.Context, report *slotReport) error {
			if api.ledger.summary.Load().view.SealedRound == 0 {
				return errors.New("the node has no quorum")
			}
			reports <- report
			return nil
		}
		go api.presence.run(t.Context())

		applySeal := func(lead time.Duration) {
			sealed := *api.ledger.summary.Load()
			sealed.view.SealedRound, sealed.view.Time, sealed.sealAppliedAt = sealed.view.SealedRound+1, getCorrectTime().Add(lead), time.Now()
			api.ledger.summary.Store(&sealed)
		}

		time.Sleep(api.presence.interval / 2)
		arrivalMs := int64(getCorrectTime())
		require.NoError(t, api.presence.record(t.Context(), 1, false))
		time.Sleep(3 * api.presence.interval)
		if receiveClock(2, peerOffset); sealLead != 0 {
			applySeal(sealLead)
		}
		time.Sleep(2 * maxReportDelay)
		receiveClock(3, 0)
		require.Equal(t, ownOffset, api.rounds.status.Load().SealClockOffset, "two correct clocks must correct the estimate")

		applySeal(sealLead)
		time.Sleep(2 * maxReportDelay)
		require.Len(t, reports, 1)
		if report := <-reports; report.endMs <= arrivalMs {
			violation = fmt.Errorf("the reported slot ends %d ms before the keepalive arrived", arrivalMs-report.endMs)
		} else if report.startMs > arrivalMs {
			violation = fmt.Errorf("the reported slot starts %d ms after the keepalive arrived", report.startMs-arrivalMs)
		}
		return nil
	}))
	return violation
}

func TestFirstMajorityWithCorrectClocksMovesNoSighting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { require.NoError(t, checkUndatedKeepaliveSlot(t, 0, 0, 0)) })
}

func TestSlowClockInTheFirstMajorityMovesNoSighting(t *testing.T) {
	for name, test := range map[string]struct{ ownOffset, peerOffset time.Duration }{
		"own clock": {ownOffset: -5 * time.Second}, "peer's clock": {peerOffset: -5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				require.NoError(t, checkUndatedKeepaliveSlot(t, test.ownOffset, test.peerOffset, 0))
			})
		})
	}
}

// A leader whose clock is ahead seals up to two rounds and 2 s ahead of the majority's clocks.
func TestSealOfAFastLeaderMovesNoEarlierSighting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, checkUndatedKeepaliveSlot(t, 5*time.Second, 0, 2500*time.Millisecond))
	})
}
