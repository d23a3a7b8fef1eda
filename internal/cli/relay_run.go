package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"

	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/daemon/relaynode"
	"github.com/streamjury/streamjury/internal/platform/heapgoal"
	"github.com/streamjury/streamjury/internal/platform/idle"
	"github.com/streamjury/streamjury/internal/platform/monitor"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

const (
	statisticsPath          = "/statistics"
	maxMonitorResponseBytes = 1 << 20
	defaultHistoryMiB       = 256
)

type relayListenFlag struct {
	ListenAddress string `env:"STREAMJURY_LISTEN_ADDRESS" placeholder:"HOST:PORT" help:"Address to bind for publishers, stream peers and subscribers."`
}

type relayRunCommand struct {
	nodeKeyFlag
	dataDirectoryFlag
	monitorFlag
	relayListenFlag
	BrowserListenAddress string `env:"STREAMJURY_BROWSER_LISTEN_ADDRESS" placeholder:"HOST:PORT" help:"Address to bind for browsers: the issuer's API, or a relay's WebSocket endpoint."`
	MaxConnections       uint32 `env:"STREAMJURY_MAX_CONNECTIONS" placeholder:"COUNT" help:"Limit of client connections. The default is about 16,000."`
	HistoryMiB           uint16 `name:"history-mib" env:"STREAMJURY_HISTORY_MIB" placeholder:"MIB" help:"Size of the retained batches of all streams. They take up to 1.5 times as much memory. The default is 256."`
	BandwidthMbit        uint32 `env:"STREAMJURY_BANDWIDTH_MBIT" placeholder:"MBIT" help:"Megabits a second that the host can send. A burst beyond that waits, and subscriptions beyond it on average are closed. By default a burst waits only for a measured queue, and the average is 1,000."`
	NoAutoMaintenance    bool   `env:"STREAMJURY_NO_AUTO_MAINTENANCE" help:"Only alert when the relay skips messages or its link loses packets. By default it also enters maintenance, which protects its stake."`
	browserTLSFlags
	auditEgressFlags
}

func (c *relayRunCommand) Run(s *session) (err error) {
	config := relaynode.Config{
		DataDirectory: c.DataDirectory, ChecksItself: true, AllowsMaintenance: func() bool { return !c.NoAutoMaintenance },
		Limits: relay.Limits{
			MaxConnections: int(c.MaxConnections), TotalHistoryBytes: int(cmp.Or(c.HistoryMiB, defaultHistoryMiB)) << 20,
			LiveBytesPerSecond: uint64(c.BandwidthMbit) * 1e6 / 8, OutputBytesPerSecond: uint64(c.BandwidthMbit) * 1e6 / 8,
		},
	}
	endpoints := relay.ListenerConfig{Address: c.ListenAddress, WebSocketAddress: c.BrowserListenAddress}
	if c.ListenAddress == "" {
		return newMissingSettingError("listen-address")
	}
	if err := c.checkDataDirectory(); err != nil {
		return err
	}
	if config.Genesis, config.LedgerMembers, err = s.loadNetwork(); err != nil {
		return err
	}
	if config.Key, err = c.loadNodeKey(); err != nil {
		return err
	}
	if endpoints.WebSocketTLS, err = c.loadBrowserTLS(c.BrowserListenAddress); err != nil {
		return err
	}
	if config.AuditDial, err = c.newAuditDial(); err != nil {
		return err
	}
	return c.runDaemon(s, relayMonitorAddress, func(ctx context.Context, logger *slog.Logger, health *monitor.Monitor) error {
		lock, err := c.lockDataDirectory("relay", logger)
		if err != nil {
			return err
		}
		defer lock.Close()
		endpoints.Key, endpoints.Logger, endpoints.Metrics = config.Key, logger, health.Registry
		listener, err := relay.Listen(endpoints)
		if err != nil {
			return err
		}
		config.Listener, config.Logger, config.Metrics = listener, logger, health.Registry
		config.OnReady = func(node *relaynode.Node) {
			health.HandleFunc("GET "+statisticsPath, func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set("Content-Type", "application/json")
				statistics := relayStatistics{node.Server.GetStatistics(), listener.GetFailedHandshakeCount()}
				_ = json.NewEncoder(writer).Encode(statistics) // Only the client's departure fails it.
			})
			health.SetReadinessCheck(func() error { return cmp.Or(node.CheckReadiness(), node.Server.CheckRefill()) })
			health.SetReady(true)
			go idle.LimitThreads(ctx, node.Server.GetQueueDelay)
		}
		go heapgoal.Adjust(ctx, int64(config.Limits.TotalHistoryBytes))
		return relaynode.Run(ctx, config)
	})
}

type relayStatistics struct {
	relay.Statistics
	FailedHandshakeCount uint64
}

type relayStatisticsCommand struct{ monitorFlag }

func (c *relayStatisticsCommand) Run(s *session) error {
	var statistics relayStatistics
	if err := c.queryRelayMonitor(s, statisticsPath, func(body io.Reader) error { return json.NewDecoder(body).Decode(&statistics) }); err != nil {
		return err
	}
	return s.printRecord(output.NewRecord("stream_count", statistics.StreamCount).
		Add("stalled_stream_count", statistics.StalledStreamCount).
		Add("unpublished_stream_count", statistics.UnpublishedStreamCount).
		Add("subscription_count", statistics.SubscriptionCount).
		Add("connection_count", statistics.ConnectionCount).
		Add("received_message_count", statistics.ReceivedCount).
		Add("delivery_count", statistics.DeliveryCount).
		Add("backlog_delivery_count", statistics.BacklogDeliveryCount).
		Add("repair_delivery_count", statistics.RepairDeliveryCount).
		Add("unrepaired_gap_count", statistics.GapCount).
		Add("failed_handshake_count", statistics.FailedHandshakeCount))
}
