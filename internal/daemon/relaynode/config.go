// Package relaynode is the relay daemon. It follows the ledger, forwards its assigned streams, audits its stream
// peers, passes loss reports to sentinels, serves its jury seats, reports cases against itself, and enters maintenance
// before a loss of its own can convict it.
package relaynode

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

// Config configures a relay daemon. Genesis, Key and Listener are required. The daemon may start before the
// relay's owner has joined it to the network.
type Config struct {
	Genesis *apiv1.Genesis
	// Key is the node key.
	Key identity.PrivateKey
	// DataDirectory holds the cached ledger view, with which a restart works while the ledger is down, and each
	// stream's highest run. Empty stores neither.
	DataDirectory string
	// Listener supplies the clients. Run closes it.
	Listener relay.Listener
	Limits   relay.Limits
	// LedgerMembers replaces the genesis members as the first ledger nodes to contact.
	LedgerMembers []*apiv1.LedgerMember
	// PreferredLedgerNode is tried first; 0 selects a random one.
	PreferredLedgerNode protocol.ReplicaID
	// AuditDial opens covert subscriptions, and defaults to Dial. Its source address should be one that other
	// relays cannot associate with this relay.
	AuditDial transport.DialFunc
	// ChecksItself makes the relay sample itself and test its link. It then enters maintenance on a loss, if
	// AllowsMaintenance is set and returns true.
	ChecksItself      bool
	AllowsMaintenance func() bool
	// OnReady is called once the relay listens and has its routes, from the ledger or the cache.
	OnReady func(*Node)
	// RunAuditor audits other relays until ctx ends. The default is auditnode.Relay.
	RunAuditor func(ctx context.Context, node *Node) error

	Dial    transport.DialFunc
	Now     func() time.Time
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

func (c *Config) applyDefaults() error {
	switch {
	case c.Genesis == nil:
		return errors.New("relay configuration has no Genesis")
	case c.Key.IsZero():
		return errors.New("relay configuration has no Key")
	case c.Listener == nil:
		return errors.New("relay configuration has no Listener")
	}
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.Now == nil {
		c.Now = time.Now
	}
	return nil
}

func (c *Config) getEpochLength() time.Duration {
	return protocol.GetEpochLength(c.Genesis.GetParameters())
}

// getDataPath returns the path of a file in DataDirectory, or "" if that is empty.
func (c *Config) getDataPath(name string) string {
	if c.DataDirectory == "" {
		return ""
	}
	return filepath.Join(c.DataDirectory, name)
}
