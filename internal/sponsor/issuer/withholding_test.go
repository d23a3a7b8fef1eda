package issuer

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/sponsor/claims"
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

func TestOnlyARejectionOfTheBatchRemovesItsClaims(t *testing.T) {
	for name, test := range map[string]struct {
		result             error
		expectedBatchCount int
	}{
		"applied":              {},
		"epoch too old":        {result: transaction.Reject(transaction.WrongState, "epoch is 1, expected 3 to 4")},
		"replaced service key": {result: transaction.Reject(transaction.Unauthorized, "signer is not a sponsor's service key"), expectedBatchCount: 1},
		"unpaid fee":           {result: transaction.Reject(apiv1.RejectionCode_REJECTION_CODE_FEE_UNPAID, "balance is 0"), expectedBatchCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			logger, path := slog.New(slog.DiscardHandler), filepath.Join(t.TempDir(), "claims.json")
			require.NoError(t, os.WriteFile(path, []byte(`{"format_version": 1, "batches": [{"epoch": 1, "batch_id": 1}]}`), 0o600))
			loadStore := func() *claims.Store {
				store := claims.NewStore(claims.Config{Parameters: genesis.NewParameters(time.Minute), Path: path, Logger: logger})
				_, _, err := store.Load()
				require.NoError(t, err)
				return store
			}
			issuer := &Issuer{config: Config{ServiceKey: identity.GenerateKey(), Logger: logger}, claims: loadStore()}
			issuer.routes.Store(&routeTable{Snapshot: new(view.Snapshot)})
			issuer.submitClaimBatch(t.Context(), &recoveringLedger{epoch: 1, results: []error{test.result}}, issuer.claims.ListBatches()[0])
			issuer.claims.Save()
			require.Len(t, loadStore().ListBatches(), test.expectedBatchCount)
		})
	}
}
