package network

import (
	"context"
	"math/rand/v2"
	"net"
	"syscall"

	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

const (
	// DropSignal makes a relay with Config.HasDropper omit dropProbability of its live batches.
	DropSignal      = syscall.SIGUSR1
	dropProbability = 0.1
)

type droppingListener struct {
	relay.Listener
	// honesty ends at DropSignal.
	honesty context.Context
}

func (l droppingListener) Accept() (*relay.Client, error) {
	client, err := l.Listener.Accept()
	if err == nil && client.FirstFrame.Type() == wire.TypeSubscribe {
		client.Conn = droppingConn{Conn: client.Conn, honesty: l.honesty}
	}
	return client, err
}

type droppingConn struct {
	net.Conn
	honesty context.Context
}

// Write takes whole frames.
func (c droppingConn) Write(frames []byte) (int, error) {
	var kept []byte
	for remainder := frames; len(remainder) > 0; {
		frame, err := wire.SplitFrame(remainder)
		if err != nil {
			return 0, err
		}
		if remainder = remainder[len(frame):]; c.honesty.Err() == nil || frame.Type() != wire.TypeBatch || rand.Float64() >= dropProbability {
			kept = append(kept, frame...)
		}
	}
	_, err := c.Conn.Write(kept)
	return len(frames), err
}
