package auditnode

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"reflect"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

func newDialError(errno syscall.Errno) error {
	return &net.OpError{Op: "dial", Addr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1}, Err: os.NewSyscallError("connect", errno)}
}

func newTestAuditor(dial transport.DialFunc) *auditor {
	return &auditor{Config: Config{AuditDial: dial, Logger: slog.New(slog.DiscardHandler)}, epochLength: 40 * time.Second, meter: newMeter(nil)}
}

// delayProcess makes the monitor's goroutine overdue, as a lack of CPU does.
func delayProcess(monitor *delayMonitor, delay time.Duration) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.dueAt = monitor.dueAt.Add(-delay)
}

func TestHandshakeFailureOfTheAuditorsHostDoesNotCount(t *testing.T) {
	for name, c := range map[string]struct {
		// The dial times out if errno is 0.
		errno         syscall.Errno
		delay         time.Duration
		isUnreachable bool
	}{
		"refusal":                     {errno: syscall.ECONNREFUSED, isUnreachable: true},
		"refusal without CPU":         {errno: syscall.ECONNREFUSED, delay: time.Second, isUnreachable: true},
		"ICMP message on a route":     {errno: syscall.ENETUNREACH, isUnreachable: true},
		"timeout":                     {isUnreachable: true},
		"timeout without CPU":         {delay: time.Second},
		"no address in the family":    {errno: syscall.EADDRNOTAVAIL},
		"no support for the family":   {errno: syscall.EAFNOSUPPORT},
		"no file descriptor for dial": {errno: syscall.EMFILE},
	} {
		synctest.Test(t, func(t *testing.T) {
			var tested *auditor
			tested = newTestAuditor(func(ctx context.Context, _, _ string) (net.Conn, error) {
				if delayProcess(&tested.delays, c.delay); c.errno != 0 {
					return nil, newDialError(c.errno)
				}
				<-ctx.Done()
				return nil, ctx.Err()
			})
			err := tested.dialRelay(t.Context(), &apiv1.Relay{NodeKey: identity.GenerateKey().Public().Bytes(), Address: "127.0.0.1:1"})
			if c.isUnreachable {
				require.ErrorIs(t, err, errUnreachable, name)
			} else {
				require.Error(t, err, name)
				require.NotErrorIs(t, err, errUnreachable, name)
			}
			time.Sleep(time.Second) // The monitor's goroutine must end.
		})
	}
}

// newPeerSample returns the first sample that a peer opens of relay 1, with relay 2 as its control.
func newPeerSample() *audit.Sample {
	nodeKey, now := identity.GenerateKey().Public().Bytes(), time.Now()
	held := &credential{key: identity.GenerateKey(), route: &apiv1.StreamRoute{
		Relays: []*apiv1.RelayEndpoint{{RelayId: 2, NodeKey: nodeKey, Address: "127.0.0.1:2"}},
	}}
	peer := audit.NewPeer(audit.Config{EpochLength: testEpochLength, Self: 3, Random: rand.New(rand.NewPCG(1, 2))})
	for events := []audit.Event{audit.NetworkUpdated{UnwatchedDeliveries: 1e6}, audit.LossReported{Receipt: &apiv1.Receipt{RelayId: 1}}}; ; events = events[1:] {
		if len(events) == 0 {
			now, events = peer.GetWakeTime(), []audit.Event{audit.Tick{}}
		}
		for _, action := range peer.Step(now, events[0]) {
			switch action := action.(type) {
			case audit.FetchTarget:
				events = append(events, audit.TargetFetched{Relay: 1, Target: &apiv1.AuditTarget{
					Relay:   &apiv1.RelayEndpoint{RelayId: 1, NodeKey: nodeKey, Address: "127.0.0.1:1"},
					Streams: []*apiv1.AuditStream{{MessagesPerEpoch: 600, SubscriberCount: 1, DeadlineMs: 2000}},
				}})
			case audit.FetchTickets:
				events = append(events, audit.TicketsFetched{Request: action, Tickets: []audit.Ticket{{Credential: held, Series: []*apiv1.Ticket{{}}, Controls: []protocol.RelayID{2}}}})
			case audit.RunSample:
				return action.Sample
			}
		}
	}
}

// confirmOutage runs sample against a relay that refuses it, and a control that is current.
func confirmOutage(sample *audit.Sample) {
	now := time.Now()
	for actions := slices.Clone(sample.Tick(now)); !sample.IsDone(); actions = actions[1:] {
		if len(actions) == 0 {
			now = sample.GetWakeTime()
			actions = append(slices.Clone(sample.Tick(now)), audit.LinkAction{Kind: audit.CloseLink})
		}
		event := subscribercore.LinkEvent{Kind: subscribercore.LinkClosed}
		if actions[0].Relay == 2 {
			event = subscribercore.LinkEvent{Kind: subscribercore.LinkAck, Header: wire.Header{RunID: 1, FirstSequence: 2, PublishedAtMicros: now.UnixMicro()}}
		}
		if actions[0].Kind == audit.OpenLink {
			actions = append(actions, sample.Step(now, actions[0].Link, event)...)
		}
	}
}

// addLedger gives tested a client that never connects.
func addLedger(t *testing.T, tested *auditor) {
	member := genesis.NewMember(1, identity.GenerateKey(), "127.0.0.1:3", "127.0.0.1:4")
	ledger, err := client.New(client.Config{Genesis: &apiv1.Genesis{Parameters: genesis.NewParameters(testEpochLength), Members: []*apiv1.LedgerMember{member}}})
	require.NoError(t, err)
	t.Cleanup(ledger.Close)
	tested.Client, tested.View = ledger, view.New(view.Config{Client: ledger})
	tested.tickets = newTicketSource(tested)
}

func TestSampleFailureOfTheAuditorsHostDoesNotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var errno syscall.Errno
		var hasDialedControl atomic.Bool
		tested := newTestAuditor(func(_ context.Context, _, address string) (net.Conn, error) {
			hasDialedControl.CompareAndSwap(false, address == "127.0.0.1:2")
			return nil, newDialError(errno)
		})
		addLedger(t, tested)
		for _, errno = range []syscall.Errno{syscall.EADDRNOTAVAIL, syscall.ECONNREFUSED} {
			tested.runSample(t.Context(), time.Now(), newPeerSample(), nil)
			require.Equal(t, errno == syscall.ECONNREFUSED, hasDialedControl.Load(), "only a refusal is compared with a control")
		}
		for _, delay := range []time.Duration{0, time.Second} {
			sample, endMeasurement := newPeerSample(), tested.delays.startMeasurement()
			confirmOutage(sample)
			discarded := *sample
			discarded.DiscardDowntime()
			synctest.Wait()
			delayProcess(&tested.delays, delay)
			tested.runSample(t.Context(), time.Now(), sample, nil)
			require.Equal(t, delay > 0, reflect.DeepEqual(&discarded, sample), "delay %s", delay)
			endMeasurement()
		}
		time.Sleep(time.Second) // The monitor's goroutine must end.
	})
}

func TestMissingRouteIsComparedWithAControl(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasDialedControl atomic.Bool
		tested := newTestAuditor(func(_ context.Context, _, address string) (net.Conn, error) {
			hasDialedControl.CompareAndSwap(false, address == "127.0.0.1:2")
			// No host has a route to a link-local address without a zone.
			return nil, &net.OpError{Op: "dial", Addr: &net.TCPAddr{IP: net.ParseIP("fe80::1"), Port: 1}, Err: syscall.ENETUNREACH}
		})
		addLedger(t, tested)
		sample := newPeerSample()
		tested.runSample(t.Context(), time.Now(), sample, nil)
		require.True(t, sample.LacksRoute)
		require.True(t, hasDialedControl.Load())
		require.ErrorIs(t, tested.dialRelay(t.Context(), &apiv1.Relay{NodeKey: sample.Target.NodeKey, Address: sample.Target.Address}), errNoRoute)
		time.Sleep(time.Second) // The monitor's goroutine must end.
	})
}
