package machine

import (
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// A group of transactions with one signature is one command of the log, and one record for each transaction in the history.
// The first of those records holds the signature, and the machine keeps it for a replay of the others.

// GroupRulesVersion is the first version of the rules in which transactions can share a signature.
const GroupRulesVersion = 4

// EncodeGroup returns the command for a group.
func EncodeGroup(group *apiv1.TransactionGroup) []byte {
	return encodeMessage(&apiv1.Entry{Kind: &apiv1.Entry_Group{Group: group}})
}

type checkedGroup struct {
	members   []transaction.Checked
	signature *apiv1.GroupSignature
}

func checkGroup(network protocol.NetworkID, group *apiv1.TransactionGroup) (checked checkedGroup, err error) {
	if checked.members, err = transaction.DecodeGroup(group); err != nil {
		return checked, err
	}
	checked.signature = transaction.DescribeGroup(group)
	return checked, transaction.VerifyGroup(network, checked.signature)
}

// IsGroupMember is true for the entry of a record that a group has left.
func IsGroupMember(entry *apiv1.Entry) bool {
	return entry.GroupSignature != nil || entry.GetTransaction() != nil && len(entry.GetTransaction().Signature) == 0
}

func (m *Machine) checkGroupRules() error {
	if version := m.state.GetRulesVersion(); version < GroupRulesVersion {
		return fmt.Errorf("%w: transactions share a signature under rules %d", ErrForged, version)
	}
	return nil
}

func (m *Machine) applyGroup(group *apiv1.TransactionGroup, checked checkedGroup) Applied {
	members := make([]Applied, len(checked.members))
	var encoded []byte
	kind := new(apiv1.Entry_Transaction)
	message := &apiv1.Entry{Kind: kind, GroupSignature: checked.signature}
	for index, member := range checked.members {
		kind.Transaction = group.Transactions[index]
		size := message.SizeVT()
		encoded = slices.Grow(encoded[:0], size)[:size]
		_, _ = message.MarshalToSizedBufferVT(encoded) // The generated encoder has no failure path.
		if members[index] = m.ApplyDecoded(Entry{Encoded: encoded, Message: message, Transaction: member}); members[index].Record != nil {
			message.GroupSignature = nil
		}
	}
	return Applied{Members: members}
}

// checkRecordedMember takes an entry whose own GroupSignature, if any, is verified.
func (m *Machine) checkRecordedMember(entry *apiv1.Entry) error {
	if err := m.checkGroupRules(); err != nil {
		return err
	}
	if entry.GetTransaction() == nil {
		return fmt.Errorf("%w: it has a group_signature and no transaction", ErrForged)
	}
	signature := m.groupSignature
	if entry.GroupSignature != nil {
		signature = entry.GroupSignature
	}
	return transaction.CheckGroupMember(signature, entry.GetTransaction())
}
