package peer

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const waitTimeout = 30 * time.Second

var testNetwork = protocol.NetworkID{1}

type testPeer struct {
	*Transport
	member      consensus.Member
	envelopes   chan *replicapb.Envelope
	snapshots   chan string
	disconnects chan protocol.ReplicaID
}

func newKey(id protocol.ReplicaID) identity.PrivateKey {
	return identity.NewKeyFromSeed([identity.SeedSize]byte{byte(id)})
}

func startPeer(t *testing.T, id protocol.ReplicaID) *testPeer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	p := &testPeer{
		member:    consensus.Member{ID: id, Key: newKey(id).Public(), Address: listener.Addr().String()},
		envelopes: make(chan *replicapb.Envelope, 1<<14), snapshots: make(chan string, 1), disconnects: make(chan protocol.ReplicaID, 1<<10),
	}
	p.Transport, err = New(Config{
		ID: id, Key: newKey(id), Network: testNetwork, Listener: listener, Logger: slog.New(slog.DiscardHandler),
		DroppedEnvelopes:  prometheus.NewCounterVec(prometheus.CounterOpts{Name: "dropped"}, []string{"reason"}),
		OnEnvelope:        func(envelope *replicapb.Envelope) { p.envelopes <- envelope },
		OnDisconnect:      func(id protocol.ReplicaID) { p.disconnects <- id },
		OnReceiving:       func(protocol.ReplicaID) {},
		ListIntroductions: func() []*replicapb.Introduction { return nil },
		OnIntroduction:    func(identity.PublicKey, *replicapb.Hello) {},
		OnSnapshot: func(offer *replicapb.Envelope, source io.ReadWriter) error {
			content := make([]byte, offer.GetSnapshotTerm())
			_, err := io.ReadFull(source, content)
			p.snapshots <- string(content)
			return err
		},
	})
	require.NoError(t, err)
	p.Start()
	t.Cleanup(p.Close)
	return p
}

func startPair(t *testing.T) (first, second *testPeer) {
	t.Parallel()
	first, second = startPeer(t, 1), startPeer(t, 2)
	first.SetPeers([]consensus.Member{second.member})
	second.SetPeers([]consensus.Member{first.member})
	return first, second
}

func requireDelivery(t *testing.T, from, to *testPeer) {
	require.Eventually(t, func() bool {
		from.Send(&replicapb.Envelope{From: uint64(from.member.ID), To: uint64(to.member.ID)})
		return len(to.envelopes) > 0
	}, waitTimeout, 10*time.Millisecond)
}

func TestHelloWithManyIntroductionsStaysReadable(t *testing.T) {
	var held []*replicapb.Introduction
	for id := range uint64(40) {
		held = append(held, &replicapb.Introduction{
			IssuerId: id + 1, MembershipIndex: id, Member: &replicapb.Member{Id: 41, Key: make([]byte, 32), Address: "127.0.0.1:7002"}, Signature: make([]byte, 64),
		})
	}
	hello := &replicapb.Hello{Network: make([]byte, 32)}
	addIntroductions(hello, held, 38)
	require.LessOrEqual(t, hello.SizeVT(), maxHelloBytes)
	require.EqualValues(t, 38, hello.Introduction.IssuerId)
	for index, expectedID := range []uint64{40, 39, 37, 36, 35, 34} {
		require.Equal(t, expectedID, hello.HeldIntroductions[index].IssuerId)
	}
}

func TestEnvelopesSnapshotsAndDisconnectsArrive(t *testing.T) {
	first, second := startPair(t)
	requireDelivery(t, first, second)
	content := strings.Repeat("snapshot", 1<<17)
	offer := &replicapb.Envelope{From: 1, To: 2, Body: &replicapb.Envelope_SnapshotTerm{SnapshotTerm: uint64(len(content))}}
	require.NoError(t, first.SendSnapshot(t.Context(), offer, func(writer io.ReadWriter) error {
		_, err := io.WriteString(writer, content)
		return err
	}))
	require.Equal(t, content, <-second.snapshots)
	first.Close()
	require.Equal(t, first.member.ID, <-second.disconnects)
}

func encodeFrames(t *testing.T, messages ...proto.Message) []byte {
	var stream strings.Builder
	for _, message := range messages {
		_, err := protodelim.MarshalTo(&stream, message)
		require.NoError(t, err)
	}
	return []byte(stream.String())
}

func TestInvalidConnectionsAreClosedAndDeliverNothing(t *testing.T) {
	hello, envelope := &replicapb.Hello{ProtocolVersion: protocolVersion, Network: testNetwork[:]}, &replicapb.Envelope{From: 1, To: 2}
	for name, test := range map[string]struct {
		keyID  protocol.ReplicaID
		stream []byte
	}{
		"no certificate":     {0, encodeFrames(t, hello, envelope)},
		"unknown key":        {3, encodeFrames(t, hello, envelope)},
		"other network":      {1, encodeFrames(t, &replicapb.Hello{ProtocolVersion: protocolVersion}, envelope)},
		"other version":      {1, encodeFrames(t, &replicapb.Hello{Network: testNetwork[:]}, envelope)},
		"other sender":       {1, encodeFrames(t, hello, &replicapb.Envelope{From: 3, To: 2})},
		"oversized envelope": {1, binary.AppendUvarint(encodeFrames(t, hello), consensus.MaxEnvelopeBytes+1)},
	} {
		t.Run(name, func(t *testing.T) {
			server, idle := startPeer(t, 2), startPeer(t, 1)
			server.SetPeers([]consensus.Member{idle.member})
			var certificates []tls.Certificate
			if test.keyID != 0 {
				certificate, err := transport.NewCertificate(newKey(test.keyID))
				require.NoError(t, err)
				certificates = append(certificates, certificate)
			}
			connection, err := transport.DialTLS(t.Context(), nil, server.member.Address, transport.NewClientConfig(server.member.Key, certificates...))
			require.NoError(t, err)
			defer connection.Close()
			require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
			_, _ = connection.Write(test.stream)
			_, err = io.ReadAll(connection)
			require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
			require.Empty(t, server.envelopes)
		})
	}
}

func TestIdleConnectionsDoNotLockAMemberOut(t *testing.T) {
	t.Parallel()
	first, second := startPeer(t, 1), startPeer(t, 2)
	for range 2 * maxHandshakes {
		socket, err := net.Dial("tcp", second.member.Address)
		require.NoError(t, err)
		defer socket.Close()
	}
	first.SetPeers([]consensus.Member{second.member})
	second.SetPeers([]consensus.Member{first.member})
	requireDelivery(t, first, second)
}

func TestRemovedMemberIsDisconnected(t *testing.T) {
	first, second := startPair(t)
	requireDelivery(t, first, second)
	second.SetPeers(nil)
	require.Equal(t, first.member.ID, <-second.disconnects)
	require.Empty(t, second.ListPeers())
}

func TestQueueIsBounded(t *testing.T) {
	l := newLink(startPeer(t, 1).Transport, consensus.Member{ID: 2})
	defer l.cancel()
	envelope := &replicapb.Envelope{Body: &replicapb.Envelope_Direct{Direct: make([]byte, 1<<20)}}
	for range 100 {
		l.enqueue(envelope)
	}
	require.Len(t, l.takeQueue(), maxQueueBytes/envelope.SizeVT())
}

func TestClosedTransportAddsNoPeer(t *testing.T) {
	closed, other := startPeer(t, 1), startPeer(t, 2)
	closed.Close()
	closed.SetPeers([]consensus.Member{other.member})
	require.Empty(t, closed.ListPeers())
}
