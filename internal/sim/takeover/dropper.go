package takeover

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"net"

	"github.com/prometheus/client_golang/prometheus"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/daemon/relaynode"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

// startDropper serves the relay's streams from this process. The devnet's daemon keeps its audits and jury seats.
func (t *takeover) startDropper(ctx context.Context) error {
	original, anyPort := t.devnet.Relays[t.RelayID-1], net.JoinHostPort(t.devnet.Host, "0")
	endpoints, err := relay.Listen(relay.ListenerConfig{Key: original.Key, Address: anyPort, WebSocketAddress: anyPort, Logger: discardLogger})
	if err != nil {
		return err
	}
	ready := make(chan struct{})
	t.tasks.Go(func() error {
		return relaynode.Run(ctx, relaynode.Config{
			Genesis: t.devnet.Genesis, Key: original.Key, Listener: droppingListener{Listener: endpoints, dropRate: t.DropPercent / 100},
			Logger: discardLogger, Metrics: prometheus.NewRegistry(), OnReady: func(*relaynode.Node) { close(ready) },
			RunAuditor: func(context.Context, *relaynode.Node) error { return nil },
		})
	})
	select {
	case <-ready:
	case <-ctx.Done():
		return ctx.Err()
	}
	err = t.moveRelay(ctx, endpoints.Addr().String(), "ws://"+endpoints.WebSocketAddr().String())
	t.tasks.Go(func() error {
		<-ctx.Done()
		err := t.moveRelay(ctx, original.Address, original.WebSocketURL)
		if client.GetRejectionCode(err) == transaction.WrongState { // An ejected relay's address cannot change.
			return nil
		}
		return err
	})
	return err
}

func (t *takeover) moveRelay(ctx context.Context, address, webSocketURL string) error {
	_, err := t.submit(ctx, t.devnet.OwnerKey, &apiv1.UpdateRelay{RelayId: uint32(t.RelayID), Address: address, WebsocketUrl: webSocketURL, KeepsCapacity: true})
	return err
}

// droppingListener omits batches from every subscription, because it cannot distinguish an auditor's.
type droppingListener struct {
	relay.Listener
	dropRate float64
}

func (l droppingListener) Accept() (*relay.Client, error) {
	accepted, err := l.Listener.Accept()
	if err == nil && accepted.FirstFrame.Type() == wire.TypeSubscribe {
		accepted.Conn = droppingConnection{Conn: accepted.Conn, dropRate: l.dropRate}
	}
	return accepted, err
}

type droppingConnection struct {
	net.Conn
	dropRate float64
}

// Write takes whole frames.
func (c droppingConnection) Write(frames []byte) (int, error) {
	kept := make([]byte, 0, len(frames))
	for rest := frames; len(rest) > 0; {
		frame, err := wire.SplitFrame(rest)
		if frame == nil {
			return 0, cmp.Or(err, io.ErrUnexpectedEOF)
		}
		if rest = rest[len(frame):]; frame.Type() != wire.TypeBatch || rand.Float64() >= c.dropRate {
			kept = append(kept, frame...)
		}
	}
	if len(kept) > 0 {
		if _, err := c.Conn.Write(kept); err != nil {
			return 0, err
		}
	}
	return len(frames), nil
}
