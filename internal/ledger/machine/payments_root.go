package machine

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/history"
)

// paymentsRootRulesVersion is the first version of the rules whose rounds sign their payments.
const paymentsRootRulesVersion = 4

func (m *Machine) computePaymentsRoot(events []*apiv1.Event) []byte {
	if m.state.GetRulesVersion() < paymentsRootRulesVersion {
		return nil
	}
	return history.ComputePaymentsRoot(events)
}
