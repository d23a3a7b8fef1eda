package node

import (
	"cmp"
	"fmt"
	"runtime"

	"github.com/streamjury/streamjury/internal/ledger/archive"
)

// reservedDescriptorCount covers the archive, the monitor's 64 connections, 64 handshakes with peers, and the members'
// connections and other files.
const reservedDescriptorCount = archive.MaxOpenFiles + 256

// Limits bound what clients can make a node do. A field of 0 selects its default.
type Limits struct {
	// MaxConnections defaults to 16,384: every relay, publisher and issuer of the full scale on one node. It is lowered
	// to fit the process's limit of file descriptors.
	MaxConnections int
	// MaxConnectionsPerAddress defaults to 256. Loopback addresses, and connections in a key's reserve, are exempt.
	MaxConnectionsPerAddress int
	// MaxWatchers counts Watch and WatchEvents calls, and defaults to 16,384. A caller whose TLS certificate is a
	// funded key or a sponsor's has more of its own.
	MaxWatchers int
	// AnonymousUpdatesPerSecond is shared by the watches of callers without a funded key, after each one's first update.
	// It defaults to 2,000 for each processor, so that their heartbeats cannot delay replication.
	AnonymousUpdatesPerSecond int
	// RequestsPerSecond applies to each connection, with a burst of one second, and defaults to 10,000.
	RequestsPerSecond int
	// TransactionsPerSecond applies to each signer, with a burst of four seconds, and defaults to 5,000. A
	// transaction counts once more for every 256 bytes, and for every 4 minutes until it expires.
	TransactionsPerSecond int
}

func (l Limits) applyDefaults() Limits {
	return Limits{
		MaxConnections:            cmp.Or(l.MaxConnections, 16_384),
		MaxConnectionsPerAddress:  cmp.Or(l.MaxConnectionsPerAddress, 256),
		MaxWatchers:               cmp.Or(l.MaxWatchers, 16_384),
		AnonymousUpdatesPerSecond: cmp.Or(l.AnonymousUpdatesPerSecond, 2000*runtime.GOMAXPROCS(0)),
		RequestsPerSecond:         cmp.Or(l.RequestsPerSecond, 10_000),
		TransactionsPerSecond:     cmp.Or(l.TransactionsPerSecond, 5_000),
	}
}

// fitDescriptorLimit keeps connections from taking the file descriptors that storage needs.
func (c *Config) fitDescriptorLimit(descriptorLimit int) error {
	available := descriptorLimit - reservedDescriptorCount
	if available <= 0 {
		return fmt.Errorf("the limit of open files is %d, expected more than %d; raise it with 'ulimit -n'", descriptorLimit, reservedDescriptorCount)
	}
	if c.Limits.MaxConnections > available {
		c.Logger.Warn("the limit of open files lowers max_connections", "open_files", descriptorLimit, "max_connections", available)
		c.Limits.MaxConnections = available
	}
	return nil
}
