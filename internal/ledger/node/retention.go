package node

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// compactionsPerEpoch makes a compaction due once a minute at the default epoch length.
const compactionsPerEpoch = 10

// Retention limits what a node keeps in its data directory. The zero value keeps everything there.
type Retention = historystore.Retention

// resolveRetention checks configured, and selects the node's own subdirectory, so that no two nodes share one copy.
func resolveRetention(configured Retention, fileSystem vfs.FS, nodeKey identity.PublicKey) (Retention, error) {
	switch {
	case configured.ColdDirectory == "" && configured.Period == 0:
	case configured.ColdDirectory == "" || configured.Period <= 0 || nodeKey == identity.PublicKey{}:
		return configured, fmt.Errorf("retention is %s and cold_directory is %q; expected a positive retention with a directory and a node key, or neither",
			configured.Period, configured.ColdDirectory)
	default:
		configured.ColdDirectory = fileSystem.PathJoin(configured.ColdDirectory, nodeKey.FormatWithChecksum())
	}
	return configured, nil
}

func (c *Config) getEpochLength() time.Duration {
	return time.Duration(c.Genesis.Parameters.EpochMs) * time.Millisecond
}

// countRetainedEpochs returns 0 without a retention.
func (c *Config) countRetainedEpochs() uint64 {
	return uint64((c.Retention.Period + c.getEpochLength() - 1) / c.getEpochLength())
}

// runCompaction compresses and moves the history's segments until ctx ends. A failure loses nothing, so the node goes on.
func (s *service) runCompaction(ctx context.Context) {
	newGauge := func(name, help string) prometheus.Gauge {
		return s.metrics.factory.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
	}
	isFailing := newGauge("compaction_failing", "1 while segments of the history cannot be compressed, or moved to the cold directory.")
	availableBytes := newGauge("disk_available_bytes", "Free space of the data directory's file system.")
	totalBytes := newGauge("disk_total_bytes", "Size of the data directory's file system.")
	var snapshotTime protocol.Timestamp
	for ; ctx.Err() == nil; _ = retry.Sleep(ctx, s.config.getEpochLength()/compactionsPerEpoch) {
		if usage, err := s.config.FS.GetDiskUsage(s.config.DataDirectory); err == nil {
			availableBytes.Set(float64(usage.AvailBytes))
			totalBytes.Set(float64(usage.TotalBytes))
		}
		if status := s.ledger.summary.Load().status; status.RulesVersion >= machinestore.SegmentRulesVersion {
			now, retention := protocol.Timestamp(status.TimeMs), s.config.Retention
			// A start reads the last record of its snapshot, which therefore must not move to the cold directory.
			if retention.Period > 0 && snapshotTime < now.Add(-retention.Period) {
				if snapshotTime = now; s.replica.SaveSnapshot(ctx) != nil {
					return
				}
			}
			if retention.Period > 0 {
				s.cacheCurrentKey(ctx)
			}
			err := s.ledger.GetHistory().Compact(ctx, retention, now)
			if isFailing.Set(convertBool(err != nil)); err != nil {
				s.config.Logger.Error("cannot compact the history", "error", err)
			}
		}
	}
}
