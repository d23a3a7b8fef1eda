package netfault

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"

	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/timeline"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// connectPair dials from site 0 to a listener in site 1.
func connectPair(t *testing.T, network *Network) (client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	network.SiteByAddress = map[string]int{listener.Addr().String(): 1}
	client, err = network.NewDialer(0, new(net.Dialer).DialContext)(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func newPartitionedNetwork(duration time.Duration, minoritySite int, isOneWay bool) *Network {
	partition := Partition{Interval: workload.Interval{End: duration}, MinoritySites: []int{minoritySite}, IsOneWay: isOneWay}
	return &Network{Timeline: timeline.New(), Partitions: []Partition{partition}}
}

func sendByte(t *testing.T, sender, receiver net.Conn, timeout time.Duration) error {
	_, err := sender.Write([]byte{1})
	require.NoError(t, err)
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(timeout)))
	_, err = io.ReadFull(receiver, make([]byte, 1))
	return err
}

func TestConnectionMeetsTheNetConnContract(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		client, server := connectPair(t, &Network{RoundTripTime: 400 * time.Microsecond, Timeline: timeline.New()})
		return client, server, func() { _, _ = client.Close(), server.Close() }, nil
	})
}

func TestRoundTripTakesAtLeastTheSiteDelay(t *testing.T) {
	client, server := connectPair(t, &Network{RoundTripTime: 60 * time.Millisecond, Timeline: timeline.New()})
	startedAt := time.Now()
	require.NoError(t, sendByte(t, client, server, time.Minute))
	require.NoError(t, sendByte(t, server, client, time.Minute))
	require.GreaterOrEqual(t, time.Since(startedAt), 60*time.Millisecond)
}

func TestOneWayPartitionBlocksOnlyWhatTheMinoritySends(t *testing.T) {
	for minoritySite := range 2 {
		network := newPartitionedNetwork(time.Hour, minoritySite, true)
		minority, majority := connectPair(t, network)
		if minoritySite == 1 {
			minority, majority = majority, minority
		}
		network.Timeline.SetStart(time.Now())
		require.NoError(t, sendByte(t, majority, minority, time.Minute))
		require.ErrorIs(t, sendByte(t, minority, majority, 50*time.Millisecond), os.ErrDeadlineExceeded)
	}
}

func TestPartitionBlocksDialsAndHoldsDataUntilItHeals(t *testing.T) {
	network := newPartitionedNetwork(300*time.Millisecond, 1, false)
	client, server := connectPair(t, network)
	network.Timeline.SetStart(time.Now())
	require.NoError(t, sendByte(t, server, client, time.Minute))
	require.GreaterOrEqual(t, network.Timeline.GetElapsed(), 300*time.Millisecond)

	network = newPartitionedNetwork(time.Hour, 1, true)
	_, server = connectPair(t, network)
	network.Timeline.SetStart(time.Now())
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := network.NewDialer(0, new(net.Dialer).DialContext)(ctx, "tcp", server.LocalAddr().String())
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestIsolationCutsARelayOffFromOnePartyOnly(t *testing.T) {
	isolation := Isolation{Interval: workload.Interval{End: time.Hour}, RelayAddresses: map[string]bool{"isolated": true}, Party: scenario.PartyLedger}
	relay, ledger := Endpoint{Party: scenario.PartyPeers, Address: "isolated"}, Endpoint{Party: scenario.PartyLedger}
	network := &Network{Isolations: []Isolation{isolation}}
	require.NotEmpty(t, network.getDirection(relay, ledger).outages)
	require.NotEmpty(t, network.getDirection(ledger, relay).outages)
	require.Empty(t, network.getDirection(Endpoint{}, relay).outages)
	require.Empty(t, network.getDirection(relay, Endpoint{Party: scenario.PartySponsor}).outages)
	require.Empty(t, network.getDirection(Endpoint{Party: scenario.PartyPeers, Address: "other"}, ledger).outages)
	network.Isolations[0].IsOneWay = true
	require.NotEmpty(t, network.getDirection(relay, ledger).outages)
	require.Empty(t, network.getDirection(ledger, relay).outages)
}

func TestResetEndsTheConnectionAtItsTime(t *testing.T) {
	network := &Network{Timeline: timeline.New()}
	client, server := connectPair(t, network)
	network.scheduleReset(client, Endpoint{LinkFaults: workload.LinkFaults{ResetTimes: []time.Duration{0}}}, Endpoint{})
	require.NoError(t, sendByte(t, client, server, time.Minute))
	network.Timeline.SetStart(time.Now())
	_, err := server.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
