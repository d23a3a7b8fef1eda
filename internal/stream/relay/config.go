// Package relay forwards publisher-signed batches to ticket holders. Its caller supplies the routes
// and run logs of the ledger. docs/protocol.md describes the exchanges and the limits.
//
// Each connection belongs to one shard, which is an event loop, and its state is used only on that loop. Shards share
// the streams. The lock order is shard, Server.mutex, stream.mutex; an effect on another shard's connection is posted.
package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// Config configures a Server. Network, Key, EpochLength and Listener are required.
type Config struct {
	Network protocol.NetworkID
	// Key is the relay's node key.
	Key identity.PrivateKey
	// EpochLength scales the heartbeat interval and the history's retention time.
	EpochLength time.Duration
	// Listener supplies the clients. The Server closes it, as does a failed Start.
	Listener Listener
	Limits   Limits

	// OnLossReport receives each verified loss report, from one goroutine. Reports that arrive while it is
	// blocked are queued up to a limit and then discarded.
	OnLossReport func(LossReport)

	// GetRunLogs, unless nil, queries the ledger.
	GetRunLogs func(context.Context, *apiv1.GetRunLogsRequest) (*apiv1.GetRunLogsResponse, error)

	Dial transport.DialFunc
	// Now returns network time.
	Now     func() time.Time
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// LossReport is a subscriber's signed claim that Receipt.RelayId, another relay of the stream, failed it.
type LossReport struct {
	Route      *apiv1.StreamRoute
	Subscriber identity.PublicKey
	Receipt    *apiv1.Receipt
}

// Limits bound a Server's connections, memory and traffic. A zero field selects its default.
type Limits struct {
	// MaxConnections bounds the subscribers' connections. The default is the capacity that the relay's routes declare.
	MaxConnections int
	// StreamHistoryBytes bounds the older batches that one stream retains for repairs, beyond a sixteenth of the free
	// history. The default is 8 MiB.
	StreamHistoryBytes int
	// TotalHistoryBytes bounds the batches of all streams. Of its recent and unread batches, a stream retains as many
	// bytes as remain free. The default is 256 MiB.
	TotalHistoryBytes int
	// ReplayBytesPerSecond bounds the backlogs and repairs of all connections together, beyond what each would have
	// received live. The default is 32 MiB.
	ReplayBytesPerSecond int
	// LiveBytesPerSecond bounds the mean traffic of all subscriptions together. The default is 1 Gbit/s.
	LiveBytesPerSecond uint64
	// OutputBytesPerSecond is the rate of the uplink, with packet headers. By default only a measured queue slows the output.
	OutputBytesPerSecond uint64
}

func (c *Config) applyDefaults() error {
	limits := &c.Limits
	switch {
	case c.Key.IsZero():
		return errors.New("relay configuration has no Key")
	case c.EpochLength <= 0:
		return fmt.Errorf("relay EpochLength is %s, expected a positive duration", c.EpochLength)
	case min(limits.MaxConnections, limits.StreamHistoryBytes, limits.TotalHistoryBytes, limits.ReplayBytesPerSecond) < 0:
		return fmt.Errorf("relay Limits are %+v, expected no negative value", c.Limits)
	}
	limits.StreamHistoryBytes = cmp.Or(limits.StreamHistoryBytes, 8<<20)
	limits.TotalHistoryBytes = cmp.Or(limits.TotalHistoryBytes, 256<<20)
	limits.ReplayBytesPerSecond = cmp.Or(limits.ReplayBytesPerSecond, 32<<20)
	limits.LiveBytesPerSecond = cmp.Or(limits.LiveBytesPerSecond, 1e9/8)
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.Now == nil {
		c.Now = time.Now
	}
	return nil
}
