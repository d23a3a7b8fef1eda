package cli

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

type accountCommands struct {
	Balance   accountBalanceCommand   `cmd:"" help:"Print an account's spendable money."`
	Statement accountStatementCommand `cmd:"" help:"Reconcile a key's balance, stakes, bonds, held pay and deposits over a period."`
	Movements accountMovementsCommand `cmd:"" help:"List each movement that a statement sums."`
	Transfer  accountTransferCommand  `cmd:"" help:"Move money to another account."`
}

type accountBalanceCommand struct {
	Key identity.PublicKey `arg:"" name:"public-key" help:"The account's public key."`
}

func (c *accountBalanceCommand) Run(s *session) error {
	balance, err := query(s, (*client.Client).GetBalance, c.Key)
	if err != nil {
		return err
	}
	return s.printValue("balance", balance)
}

// recipientKey is a public key, and whether its text had a checksum.
type recipientKey struct {
	key         identity.PublicKey
	hasChecksum bool
}

func (r *recipientKey) UnmarshalText(text []byte) error {
	err := r.key.UnmarshalText(text)
	r.hasChecksum = string(text) == r.key.FormatWithChecksum()
	return err
}

type accountTransferCommand struct {
	requestKeyFlag
	From   string       `required:"" placeholder:"FILE" help:"Key file of the paying account."`
	To     recipientKey `required:"" placeholder:"PUBLIC_KEY" help:"Public key of the receiving account. For a new account it must be exactly as 'key show' prints it."`
	Amount uint64       `required:"" placeholder:"AMOUNT" help:"Amount to move. The paying account also pays the fee, 1 by default."`
}

func (c *accountTransferCommand) Run(s *session) error {
	if err := c.submitOnce(s, func() (identity.PrivateKey, transaction.Action, error) {
		key, err := loadKey("from", c.From)
		return key, &apiv1.Transfer{RecipientKey: c.To.key.Bytes(), Amount: c.Amount, RecipientChecked: c.To.hasChecksum}, err
	}); err != nil {
		return err
	}
	return s.printRecord(output.NewRecord("transferred", c.Amount).Add("to", c.To.key))
}
