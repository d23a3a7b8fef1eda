package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/platform/monitor"
	"github.com/streamjury/streamjury/internal/protocol"
)

type ledgerCommands struct {
	Describe ledgerDescribeCommand `cmd:"" help:"Print this node's public member file, for the genesis or for 'admin add-member'."`
	Init     ledgerInitCommand     `cmd:"" help:"Start a new network's history. Run it once, on one genesis member, before that node first runs."`
	Run      ledgerRunCommand      `cmd:"" help:"Run a ledger node. The nodes generate the beacon key among themselves."`
	Status   ledgerStatusCommand   `cmd:"" help:"Ask each ledger node about itself, and compare their histories. It works without a majority."`
	Approve  ledgerApproveCommand  `cmd:"" help:"Print this member's approval of a change of members, for the admin. It needs no network."`
	Backup   ledgerBackupCommand   `cmd:"" help:"Download a backup, with the admin key or a ledger node's key."`
	Repair   ledgerRepairCommand   `cmd:"" help:"Rewrite the damaged history records of a stopped node, when no peer holds them."`
	Salvage  ledgerSalvageCommand  `cmd:"" help:"Write a backup from the data directory of a stopped node."`
	Restore  ledgerRestoreCommand  `cmd:"" help:"Start a new lineage from a backup. Run it on one node; the others start on empty data directories."`
}

type ledgerDescribeCommand struct {
	nodeKeyFlag
	ID          uint64 `required:"" help:"Member ID, from 1. An ID is never reused."`
	PeerAddress string `required:"" placeholder:"HOST:PORT" help:"Address at which other ledger nodes reach this one."`
	APIAddress  string `required:"" placeholder:"HOST:PORT" help:"Address at which relays, sponsors and commands reach this node."`
}

func (c *ledgerDescribeCommand) Run(s *session) error {
	key, err := c.loadNodeKey()
	if err != nil {
		return err
	}
	member := genesis.NewMember(protocol.ReplicaID(c.ID), key, c.PeerAddress, c.APIAddress)
	if err := genesis.ValidateMembers([]*apiv1.LedgerMember{member}); err != nil {
		return usageError{err}
	}
	_, err = fmt.Fprintln(s.streams.Output, protojson.MarshalOptions{Indent: "  ", UseProtoNames: true}.Format(member))
	return err
}

type ledgerRunCommand struct {
	nodeKeyFlag
	dataDirectoryFlag
	monitorFlag
	lostMembersFlag
	retentionFlags
	MembershipFile           string `type:"path" env:"STREAMJURY_MEMBERSHIP_FILE" placeholder:"FILE" help:"File in which the node records the last change of members, to detect an old data directory. Keep it out of that directory's images. The default is the data directory's path with the suffix .membership."`
	TrustClock               bool   `help:"Start from this host's clock even if it is over two minutes ahead of a running majority's. Pass it for one restart after a correct forward step of all clocks."`
	APIListenAddress         string `env:"STREAMJURY_API_LISTEN_ADDRESS" placeholder:"HOST:PORT" help:"Address to bind for the API. The default is the member's api_address."`
	PeerListenAddress        string `env:"STREAMJURY_PEER_LISTEN_ADDRESS" placeholder:"HOST:PORT" help:"Address to bind for other ledger nodes. The default is the member's peer_address."`
	MaxConnections           uint32 `env:"STREAMJURY_MAX_CONNECTIONS" placeholder:"COUNT" help:"Limit of client connections. The default is about 16,000."`
	MaxConnectionsPerAddress uint32 `env:"STREAMJURY_MAX_CONNECTIONS_PER_ADDRESS" placeholder:"COUNT" help:"Limit of API connections from one IP address, not counting those of funded keys. Raise it behind a proxy. The default is 256."`
	TransactionsPerSecond    uint32 `env:"STREAMJURY_TRANSACTIONS_PER_SECOND" placeholder:"RATE" help:"Limit for each signer on this node. The default is 5,000."`
}

func (c *ledgerRunCommand) Run(s *session) error {
	initial, members, err := s.loadNetwork()
	if err != nil {
		return err
	}
	key, err := c.loadNodeKey()
	if err != nil {
		return err
	}
	if err := c.checkDataDirectory(); err != nil {
		return err
	}
	return c.runDaemon(s, ledgerMonitorAddress, func(ctx context.Context, logger *slog.Logger, health *monitor.Monitor) error {
		return node.Run(ctx, node.Config{
			Genesis: initial, Key: key, Members: members, DataDirectory: c.DataDirectory, LostMemberIDs: c.LostMembers,
			MembershipPath: cmp.Or(c.MembershipFile, filepath.Clean(c.DataDirectory)+".membership"),
			Retention:      c.getRetention(),
			TrustsClock:    c.TrustClock,
			APIAddress:     c.APIListenAddress, PeerAddress: c.PeerListenAddress,
			Limits: node.Limits{
				MaxConnections:           int(c.MaxConnections),
				MaxConnectionsPerAddress: int(c.MaxConnectionsPerAddress),
				TransactionsPerSecond:    int(c.TransactionsPerSecond),
			},
			Logger: logger, Metrics: health.Registry, OnServing: health.SetReady,
		})
	})
}
