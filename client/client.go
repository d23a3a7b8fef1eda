// Package client talks to a streamjury ledger.
//
// A Client pins each ledger node's key from the genesis and learns later membership changes within seconds while it
// watches or makes calls. An idle one learns none, so call GetNetwork periodically in a long pause. Every call moves
// among the nodes, with jittered backoff, until one answers or the call's context ends; give it a deadline.
// Queries are linearizable, and a transaction is applied at most once however often it is resent. A Client
// takes no answer from a node that lacks what it has already seen, unless an administrator has restored the ledger.
//
// So that one lying node cannot mislead it, a Client takes an answer, a final error, an event or a watch's update only from
// two members that agree. The exceptions are GetNodeStatus and GetNetworkStanding, and what package verifier can check:
// checkpoints, proofs and exports.
package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/daemoncalls"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/platform/transport"
)

// defaultAttemptTimeout is longer than a leader election, so that an election alone causes no failover.
const defaultAttemptTimeout = 3 * time.Second

// Config configures a Client. Only Genesis is required.
type Config struct {
	Genesis *apiv1.Genesis
	// Members replaces the genesis members as the first nodes to contact. Its addresses take precedence over those that
	// the ledger has recorded for the same members. If it lists only one or two, the word of either needs no second member.
	Members []*apiv1.LedgerMember
	// Key is presented as the TLS client certificate. Backup needs it. A funded key, or a sponsor's, also
	// has watch slots, export slots and room for large requests that anonymous callers cannot take.
	Key PrivateKey
	// PreferredNode is tried first. By default a random node is, which spreads clients evenly.
	PreferredNode ReplicaID
	// AttemptTimeout is how long one node may take before the next is tried. It doubles after every node has
	// failed, and a query then continues while its response keeps arriving. The default is 3 s. On Linux, a connection
	// also ends when the node's host acknowledges no packet for this time, or for 3 s if that is longer.
	AttemptTimeout time.Duration
	// Dial opens every TCP connection. The default is net.Dialer. The limit on unacknowledged packets needs a syscall.Conn.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Now is this host's clock, which a relay states to the ledger. The default is time.Now.
	Now func() time.Time
	// GetNetworkTime dates the expiry of transactions. The default is Now.
	GetNetworkTime func() time.Time
	// Logger receives a warning when the ledger is restored, forked or rolled back. The default is slog.Default.
	Logger *slog.Logger
}

// Client is safe for concurrent use. It connects on first use, and runs nothing while it is idle.
type Client struct {
	daemonCalls
	twoMemberCalls
	config    Config
	networkID NetworkID
	nodes     *nodePool
	// submissionCount counts the running calls that submit a transaction.
	submissionCount atomic.Int32
	// additionQueries limits learnAddedMembers.
	additionQueries *rate.Limiter
	// lifetime ends at Close.
	lifetime context.Context
	cancel   context.CancelFunc
}

type (
	daemonCalls    = daemoncalls.Calls
	twoMemberCalls = daemoncalls.TwoMemberCalls
)

// New returns a client for the network that config.Genesis defines.
func New(config Config) (*Client, error) {
	if len(config.Genesis.GetMembers()) == 0 {
		return nil, errors.New("Config.Genesis is missing or lists no ledger member")
	}
	if config.AttemptTimeout <= 0 {
		config.AttemptTimeout = defaultAttemptTimeout
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.GetNetworkTime == nil {
		config.GetNetworkTime = config.Now
	}
	var certificates []tls.Certificate
	if !config.Key.IsZero() {
		certificate, err := transport.NewCertificate(config.Key)
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, certificate)
	}
	client := &Client{config: config, networkID: genesis.GetNetworkID(config.Genesis), additionQueries: rate.NewLimiter(rate.Every(maxBackoff), 1)}
	client.lifetime, client.cancel = context.WithCancel(context.Background())
	client.nodes = newNodePool(client.lifetime, config, certificates)
	client.daemonCalls = daemoncalls.New(config.Genesis.Parameters, client.callWithin, client.nodes.listStandbyServices)
	client.twoMemberCalls = daemoncalls.NewTwoMemberCalls(client.watchPair, client.getAuditTarget)
	members := config.Members
	if len(members) == 0 {
		members = config.Genesis.Members
	}
	if err := client.SetMembers(members); err != nil {
		client.cancel()
		return nil, err
	}
	client.nodes.prefer(config.PreferredNode)
	return client, nil
}

// CloneWithKey returns an independent client for the same ledger nodes, with key as its Config.Key.
func (c *Client) CloneWithKey(key PrivateKey) (*Client, error) {
	config := c.config
	config.Key, config.Members = key, c.Members()
	clone, err := New(config)
	if err == nil {
		clone.nodes.trustedMembers = c.nodes.trustedMembers
	}
	return clone, err
}

// Close ends every call and connection.
func (c *Client) Close() { c.cancel() }

// NetworkID returns the hash of the genesis.
func (c *Client) NetworkID() NetworkID { return c.networkID }

// Genesis returns the genesis that the client was configured with. Do not modify it.
func (c *Client) Genesis() *apiv1.Genesis { return c.config.Genesis }

// Members returns the ledger nodes that the client knows, by ascending ID.
func (c *Client) Members() []*apiv1.LedgerMember { return c.nodes.getMembers() }

// SetMembers replaces the ledger nodes that the client contacts, for example with a list saved by an earlier run.
// A member that Config.Members lists keeps its configured addresses.
func (c *Client) SetMembers(members []*apiv1.LedgerMember) error {
	members = slices.Clone(members)
	for index, member := range members {
		for _, configured := range c.config.Members {
			if configured.GetId() == member.GetId() && bytes.Equal(configured.GetNodeKey(), member.GetNodeKey()) {
				members[index] = configured
			}
		}
	}
	if err := c.nodes.setMembers(members); err != nil {
		return fmt.Errorf("set ledger members: %w", err)
	}
	return nil
}
