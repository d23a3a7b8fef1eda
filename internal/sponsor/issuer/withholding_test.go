package issuer

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// recoveringLedger settles one epoch in each query, and answers the submissions with results.
type recoveringLedger struct {
	epoch            uint64
	results          []error
	submissionEpochs []uint64
	rulesVersion     uint32
	lastBody         *apiv1.TransactionBody
}

func (l *recoveringLedger) GetNetwork(context.Context) (*apiv1.Network, error) {
	l.epoch++
	return &apiv1.Network{Status: &apiv1.NetworkStatus{Epoch: l.epoch, RulesVersion: l.rulesVersion}}, nil
}

func (l *recoveringLedger) Submit(_ context.Context, _ identity.PrivateKey, body *apiv1.TransactionBody) (*apiv1.Acknowledgement, error) {
	l.lastBody = body
	l.submissionEpochs = append(l.submissionEpochs, l.epoch)
	return nil, l.results[len(l.submissionEpochs)-1]
}

func TestClaimsOutlastALedgerOutage(t *testing.T) {
	for _, finalErr := range []error{nil, transaction.Reject(transaction.Unauthorized, "sponsor is restricted")} {
		ledger := &recoveringLedger{results: []error{client.ErrOutcomeUnknown, transaction.Reject(transaction.Expired, "transaction has expired"), finalErr}}
		require.Equal(t, finalErr, submitBatch(t.Context(), ledger, identity.GenerateKey(), &apiv1.WithholdPay{Epoch: 3}, time.Millisecond))
		require.Equal(t, []uint64{4, 5, 6}, ledger.submissionEpochs)
	}
}
