package cli

import (
	"encoding/hex"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

type ledgerApproveCommand struct {
	nodeKeyFlag
	Add    string `type:"path" placeholder:"FILE" help:"Member file of the node to add, from that node's operator."`
	Remove uint64 `placeholder:"ID" help:"Member to remove in the same change."`
}

func (c *ledgerApproveCommand) Run(s *session) error {
	if c.Add == "" && c.Remove == 0 {
		return newUsageError("neither --add nor --remove is set")
	}
	initial, err := s.loadGenesis()
	if err != nil {
		return err
	}
	key, err := c.loadNodeKey()
	if err != nil {
		return err
	}
	change := &apiv1.ChangeLedgerMembers{RemoveId: c.Remove}
	if c.Add != "" {
		members, err := loadMembers([]string{c.Add})
		if err != nil {
			return err
		}
		change.Add = members[0]
	}
	transaction.ApproveMemberChange(change, genesis.GetNetworkID(initial), key)
	return s.printValue("approval", hex.EncodeToString(change.Approvals[0]))
}

// memberChangeFlags authorize a change of ledger members.
type memberChangeFlags struct {
	adminKeyFlag
	Approvals []string `placeholder:"APPROVAL" help:"Output of 'ledger approve' for this change, from a majority of the current members. Rules 1 need none."`
}

func (f memberChangeFlags) parseApprovals() (approvals [][]byte, err error) {
	for _, text := range f.Approvals {
		approval, err := hex.DecodeString(strings.TrimSpace(text))
		if err != nil || len(approval) != identity.SignatureSize {
			return nil, newUsageError("--approvals contains %q, expected %d hexadecimal digits", text, 2*identity.SignatureSize)
		}
		approvals = append(approvals, approval)
	}
	return approvals, nil
}
