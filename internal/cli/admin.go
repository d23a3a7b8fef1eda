package cli

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/platform/keyfile"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// launchDelay keeps the launch time ahead of the ledger's clock while the transaction commits.
const launchDelay = 5 * time.Second

type adminCommands struct {
	Launch        adminLaunchCommand        `cmd:"" help:"Start epoch 1. Before it streams flow, but nothing is paid or audited. Repeat the command to correct the time."`
	Admit         adminAdmitCommand         `cmd:"" help:"Admit a sponsor, change its restriction, or correct an admission that it has not used."`
	AddMember     adminAddMemberCommand     `cmd:"" help:"Add a ledger node, or replace one."`
	RemoveMember  adminRemoveMemberCommand  `cmd:"" help:"Remove a ledger node."`
	ActivateRules adminActivateRulesCommand `cmd:"" help:"Switch to a later version of the ledger rules when this epoch ends. Upgrade every ledger node first."`
	ReplaceKey    adminReplaceKeyCommand    `cmd:"" help:"Replace the admin key. The old key keeps its account."`
}

func (f adminKeyFlag) submitAsAdmin(s *session, action transaction.Action) ([]uint64, error) {
	key, err := f.loadAdminKey()
	if err != nil {
		return nil, err
	}
	return s.submit(key, action)
}

type adminLaunchCommand struct {
	adminKeyFlag
	At time.Time `placeholder:"TIME" help:"Launch time in RFC 3339, such as 2030-01-31T12:00:00Z. The default is in five seconds."`
}

func (c *adminLaunchCommand) Run(s *session) error {
	key, err := c.loadAdminKey()
	if err != nil {
		return err
	}
	if _, err := s.connectAs(key); err != nil {
		return err
	}
	if c.At.IsZero() {
		// The query finds a node with a majority for this connection, which may take longer than launchDelay.
		if _, err := s.getNetwork(); err != nil {
			return err
		}
		c.At = time.Now().Add(launchDelay).Truncate(time.Second)
	}
	if _, err := s.submit(key, &apiv1.LaunchNetwork{LaunchTimeMs: c.At.UnixMilli()}); err != nil {
		return err
	}
	return s.printRecord(output.NewRecord("launch_time", c.At))
}

type adminAdmitCommand struct {
	adminKeyFlag
	Name       string             `arg:"" help:"Unique name of the sponsor."`
	Key        identity.PublicKey `arg:"" name:"public-key" help:"The sponsor's public key."`
	Restricted bool               `help:"Deny it the rights to file sentinel records and to withhold pay."`
}

func (c *adminAdmitCommand) Run(s *session) error {
	ids, err := c.submitAsAdmin(s, &apiv1.AdmitSponsor{SponsorKey: c.Key.Bytes(), Name: c.Name, Restricted: c.Restricted})
	if err != nil {
		return err
	}
	return s.printRecord(output.NewRecord("sponsor_id", ids[0]))
}

type adminAddMemberCommand struct {
	memberChangeFlags
	File    string `arg:"" help:"Output of 'ledger describe' on the new node."`
	Replace uint64 `placeholder:"ID" help:"Member to remove in the same change."`
}

func (c *adminAddMemberCommand) Run(s *session) error {
	members, err := loadMembers([]string{c.File})
	if err != nil {
		return err
	}
	return c.changeMembers(s, &apiv1.ChangeLedgerMembers{Add: members[0], RemoveId: c.Replace})
}

type adminRemoveMemberCommand struct {
	memberChangeFlags
	ID uint64 `arg:"" help:"Member ID."`
}

func (c *adminRemoveMemberCommand) Run(s *session) error {
	return c.changeMembers(s, &apiv1.ChangeLedgerMembers{RemoveId: c.ID})
}

func (f memberChangeFlags) changeMembers(s *session, change *apiv1.ChangeLedgerMembers) (err error) {
	if change.Approvals, err = f.parseApprovals(); err != nil {
		return err
	}
	if _, err := f.submitAsAdmin(s, change); err != nil {
		return err
	}
	network, err := s.getNetwork()
	if err != nil {
		return err
	}
	return output.WriteList(s.streams.Output, s.getFormat(), output.IterateRecords(describeAll(network.Members, describeMember)))
}

type adminActivateRulesCommand struct {
	adminKeyFlag
	RulesVersion uint32 `arg:"" help:"Version of the rules. An activation cannot be undone."`
}

func (c *adminActivateRulesCommand) Run(s *session) error {
	if _, err := c.submitAsAdmin(s, &apiv1.ActivateRules{Version: c.RulesVersion}); err != nil {
		return err
	}
	network, err := s.getNetwork()
	if err != nil {
		return err
	}
	return s.printRecord(output.NewRecord("rules_version", network.Status.RulesVersion).Add("next_rules_version", omitZero(network.Status.NextRulesVersion)))
}

type adminReplaceKeyCommand struct {
	adminKeyFlag
	File string `arg:"" help:"Key file of the new admin."`
}

func (c *adminReplaceKeyCommand) Run(s *session) error {
	initial, err := s.loadGenesis()
	if err != nil {
		return err
	}
	currentKey, err := c.loadAdminKey()
	if err != nil {
		return err
	}
	nextKey, err := keyfile.Load(c.File)
	if err != nil {
		return usageError{err}
	}
	proof := transaction.SignAdminProof(nextKey, genesis.GetNetworkID(initial), currentKey.Public())
	if _, err := s.submit(currentKey, &apiv1.ReplaceAdminKey{AdminKey: nextKey.Public().Bytes(), AdminSignature: proof}); err != nil {
		return err
	}
	return s.printRecord(output.NewRecord("admin_key", nextKey.Public()))
}
