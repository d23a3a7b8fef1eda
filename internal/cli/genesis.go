package cli

import (
	"io"
	"strconv"
	"strings"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

type genesisCommands struct {
	Create genesisCreateCommand `cmd:"" help:"Write the genesis file of a new network. It needs no private key."`
	Show   genesisShowCommand   `cmd:"" help:"Validate a genesis file and print its hash and content."`
}

type genesisCreateCommand struct {
	Name     string             `required:"" help:"Name of the network."`
	Admin    identity.PublicKey `required:"" placeholder:"PUBLIC_KEY" help:"Public key that admits sponsors and changes ledger members."`
	Member   []string           `required:"" placeholder:"FILE" help:"Output of 'ledger describe'; give 3, 5 or 7."`
	Account  []string           `required:"" sep:"none" placeholder:"PUBLIC_KEY=AMOUNT" help:"Initial balance. These are the whole money supply."`
	Epoch    time.Duration      `default:"10m" help:"Length of an epoch."`
	MinStake uint64             `default:"1000" help:"Least stake of a relay. Flag deposits and jury fees scale with it."`
	Out      string             `default:"genesis.json" help:"File to create."`
}

func (c *genesisCreateCommand) Run(s *session) error {
	members, err := loadMembers(c.Member)
	if err != nil {
		return err
	}
	initial := &apiv1.Genesis{
		FormatVersion: genesis.FormatVersion,
		Name:          c.Name,
		CreatedAtMs:   time.Now().UnixMilli(),
		AdminKey:      c.Admin.Bytes(),
		Parameters:    genesis.NewParameters(c.Epoch),
		Members:       members,
	}
	initial.Parameters.MinStake, initial.Parameters.Court = c.MinStake, court.NewDefaultParameters(protocol.Amount(c.MinStake))
	for _, text := range c.Account {
		keyText, amountText, _ := strings.Cut(text, "=")
		key, keyErr := identity.ParsePublicKey(keyText)
		balance, amountErr := strconv.ParseUint(amountText, 10, 64)
		if keyErr != nil || amountErr != nil {
			return newUsageError("--account is %q, expected 64 hexadecimal digits, '=' and a whole number", text)
		}
		initial.Accounts = append(initial.Accounts, &apiv1.Account{Key: key.Bytes(), Balance: balance})
	}
	encoded, err := genesis.Encode(initial)
	if err != nil {
		return usageError{err}
	}
	if err := durable.StreamNewFile(c.Out, publicFileMode, func(writer io.Writer) error {
		_, err := writer.Write(encoded)
		return err
	}); err != nil {
		return err
	}
	return s.printRecord(describeGenesis(initial))
}

type genesisShowCommand struct{}

func (*genesisShowCommand) Run(s *session) error {
	initial, err := s.loadGenesis()
	if err != nil {
		return err
	}
	return s.printRecord(describeGenesis(initial))
}

func describeGenesis(initial *apiv1.Genesis) output.Record {
	parameters := initial.Parameters
	return output.NewRecord("genesis_hash", genesis.GetNetworkID(initial)).
		Add("name", initial.Name).
		Add("admin_key", initial.AdminKey).
		Add("epoch_ms", parameters.EpochMs).
		Add("round_ms", parameters.RoundMs).
		Add("min_stake", parameters.MinStake).
		Add("unbonding_epochs", parameters.UnbondingEpochs).
		Add("flag_deposit", parameters.Court.FlagDeposit).
		Add("slash_basis_points", parameters.Court.SlashBasisPoints).
		Add("members", describeAll(initial.Members, describeMember)).
		Add("accounts", describeAll(initial.Accounts, func(account *apiv1.Account) output.Record {
			return output.NewRecord("key", account.Key).Add("balance", account.Balance)
		}))
}

func describeMember(member *apiv1.LedgerMember) output.Record {
	return output.NewRecord("id", member.Id).
		Add("api_address", member.ApiAddress).
		Add("peer_address", member.PeerAddress).
		Add("node_key", member.NodeKey)
}
