package relaybench

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/bench/internal/network"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

const (
	// relayCount is the smallest set that the guides recommend for a stream. Only the first relay gets the load.
	relayCount = 5
	// The relay is measured under the audit load of a suspect: a sentinel's covert subscriptions, each with its own
	// TLS handshake and ticket, in addition to the probes of its peers.
	covertSubscriptionInterval = time.Second / 30
	covertSubscriptionDuration = 100 * time.Millisecond
)

// streamjuryBroker is a production relay daemon in a launched network.
type streamjuryBroker struct {
	network       *network.Network
	networkID     protocol.NetworkID
	relay         network.Relay
	batchInterval time.Duration
	// tickets and runs have one element for each stream.
	tickets []ticket.Stream
	runs    []*wiretest.Run
}

func startStreamjury(ctx context.Context, env environment) (broker, error) {
	supportCores, err := supervisor.ListCores()
	if err != nil {
		return nil, err
	}
	started, err := network.Start(ctx, network.Config{
		Directory: env.directory, StreamCount: env.streamCount, SupportCores: supportCores,
		RelayCores: append([][]int{env.cores}, slices.Repeat([][]int{supportCores}, relayCount-1)...),
	})
	if err != nil {
		return nil, err
	}
	b := &streamjuryBroker{network: started, networkID: started.Ledger.NetworkID(), relay: started.Relays[0], batchInterval: env.batchInterval}
	for index := range env.streamCount {
		stream := wiretest.Stream{Key: started.PublisherKey, Network: b.networkID, Scope: started.GetScope(index), ID: protocol.StreamID(index + 1)}
		b.tickets = append(b.tickets, ticket.Stream{Network: stream.Network, ID: stream.ID, Scope: stream.Scope})
		b.runs = append(b.runs, stream.StartFirstRun())
	}
	return b, nil
}

func (b *streamjuryBroker) getProcess() *supervisor.Process { return b.relay.Process }

func (b *streamjuryBroker) stop() { b.network.Stop() }

func (b *streamjuryBroker) runAudit(ctx context.Context) error {
	var samples errgroup.Group
	for ticks := time.Tick(covertSubscriptionInterval); ctx.Err() == nil; <-ticks {
		samples.Go(func() error {
			connection, err := b.connectSubscriber(context.WithoutCancel(ctx), rand.IntN(len(b.runs)))
			if err != nil {
				return fmt.Errorf("covert subscription: %w", err)
			}
			time.AfterFunc(covertSubscriptionDuration, func() { _ = connection.NetConn().Close() })
			_, _ = io.Copy(io.Discard, connection) // It ends with the closing of the connection.
			return nil
		})
	}
	return samples.Wait()
}

func (b *streamjuryBroker) dial(ctx context.Context, certificate ...tls.Certificate) (*tls.Conn, error) {
	config := transport.NewClientConfig(b.relay.Key, certificate...)
	config.NextProtos = wire.ListOfferedProtocols(len(certificate) > 0)
	return transport.DialTLS(ctx, dialPolled, b.relay.Address, config)
}

func (b *streamjuryBroker) connectPublisher(ctx context.Context) (*tls.Conn, error) {
	certificate, err := transport.NewCertificate(b.network.PublisherKey)
	if err != nil {
		return nil, err
	}
	connection, err := b.dial(ctx, certificate)
	if err != nil {
		return nil, err
	}
	var attach apiv1.Attach
	var heartbeats []byte
	for index, run := range b.runs {
		attach.StreamIds = append(attach.StreamIds, uint32(index+1))
		heartbeats = append(heartbeats, run.SignHeartbeat(time.Now())...)
	}
	return exchangeFrames(connection, slices.Concat(wire.EncodeControl(wire.TypeAttach, &attach), heartbeats), wire.TypeAck)
}

func (b *streamjuryBroker) connectSubscriber(ctx context.Context, streamIndex int) (*tls.Conn, error) {
	connection, err := b.dial(ctx)
	if err != nil {
		return nil, err
	}
	binding, err := transport.GetBinding(connection.ConnectionState())
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	key, expiry := identity.GenerateKey(), protocol.NewTimestamp(time.Now().Add(time.Hour))
	return exchangeFrames(connection, wire.EncodeControl(wire.TypeSubscribe, &apiv1.Subscribe{
		Ticket: b.tickets[streamIndex].Issue(b.network.ServiceKey, protocol.Slot(rand.Uint64()), key.Public(), expiry),
		Proof:  ticket.SignProof(key, b.networkID, b.relay.Key, binding),
	}), wire.TypeSubscribeAck)
}

// exchangeFrames writes request and reads exactly one frame, which leaves later frames to the receiver.
func exchangeFrames(connection *tls.Conn, request []byte, expectedType wire.FrameType) (*tls.Conn, error) {
	var received []byte
	var frame wire.Frame
	_, err := connection.Write(request)
	for next := make([]byte, 1); err == nil && frame == nil; {
		if _, err = io.ReadFull(connection, next); err == nil {
			received = append(received, next[0])
			frame, err = wire.SplitFrame(received)
		}
	}
	if err == nil && frame.Type() != expectedType {
		err = fmt.Errorf("relay sent frame %q, expected type %d", frame, expectedType)
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

func (b *streamjuryBroker) getBatching(payloadSize int) batching {
	var builder wire.BatchBuilder
	for message := (wire.Message{Payload: make([]byte, payloadSize)}); builder.HasCapacity(message.GetSize()); {
		builder.AddMessage(message)
	}
	return batching{interval: b.batchInterval, maxMessageCount: builder.GetMessageCount()}
}

func (b *streamjuryBroker) encodeFrame(streamIndex int, publishAt time.Time, payloads [][]byte) (published, delivered []byte) {
	var builder wire.BatchBuilder
	for _, payload := range payloads {
		builder.AddMessage(wire.Message{Payload: payload})
	}
	frame := b.runs[streamIndex].SignBatch(&builder, publishAt, 0, payloadkey.Key{})
	return frame, frame
}

func (b *streamjuryBroker) splitFrame(buffer []byte) (frameInfo, error) {
	frame, err := wire.SplitFrame(buffer)
	if frame == nil {
		return frameInfo{}, err
	}
	info := frameInfo{size: len(frame), isMessage: frame.Type() == wire.TypeBatch}
	switch frame.Type() {
	case wire.TypePing:
		info.answer = wire.EncodeControl(wire.TypePong, &apiv1.Pong{})
	case wire.TypeClose:
		err = fmt.Errorf("relay sent Close %q", frame.Body())
	}
	return info, err
}
