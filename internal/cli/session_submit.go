package cli

import (
	"context"
	"fmt"
	"os/signal"
	"slices"
	"syscall"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// submit returns the IDs in the result of action. Use it for actions that are harmless to repeat.
func (s *session) submit(signer identity.PrivateKey, action transaction.Action) ([]uint64, error) {
	return s.runSubmission(signer, func(ctx context.Context, ledger *client.Client) (*apiv1.Acknowledgement, error) {
		// While this command runs, only a concurrent one can supersede it, and either order of the two is valid.
		for supersededCount := 0; ; supersededCount++ {
			acknowledgement, err := submitInOrder(ctx, ledger, signer, action)
			switch {
			case client.GetRejectionCode(err) == transaction.Superseded:
			case err != nil && ctx.Err() != nil && supersededCount > 0:
				return nil, fmt.Errorf("%w\nconcurrent changes of the same setting superseded %d attempts; stop them, and repeat the command", err, supersededCount)
			default:
				return acknowledgement, err
			}
		}
	})
}

// minRulesVersion is the first that orders changes, and that refuses a field which it does not know.
const minRulesVersion = 3

func checkRulesVersion(status *apiv1.NetworkStatus) error {
	if version := max(status.GetRulesVersion(), 1); version < minRulesVersion {
		return fmt.Errorf("the network has rules %d, and this command needs at least %d: upgrade every ledger node, then run `streamjury admin activate-rules %d`",
			version, minRulesVersion, state.MaxRulesVersion)
	}
	return nil
}

// submitInOrder sets known_change_count, so that a copy that outlives this command undoes no later one. Older rules get
// only the actions that a network may need during its upgrade.
func submitInOrder(ctx context.Context, ledger *client.Client, signer identity.PrivateKey, action transaction.Action) (*apiv1.Acknowledgement, error) {
	network, err := ledger.GetNetwork(ctx)
	if err != nil {
		return nil, err
	}
	body := transaction.NewBody(action)
	if err := checkRulesVersion(network.Status); err == nil {
		body.KnownChangeCount = &network.Status.ChangeCount
	} else if body.GetActivateRules() == nil && body.GetChangeLedgerMembers() == nil && body.GetLaunchNetwork() == nil {
		return nil, err
	}
	return ledger.Submit(ctx, signer, body)
}

// submitBatches calls submitBatch for each batch of streams. participle says what that does to them.
func submitBatches[Stream any](s *session, streams []Stream, participle string, submitBatch func([]Stream) ([]uint64, error)) error {
	reportProgress, appliedCount := s.newProgressReporter(), 0
	for batch := range slices.Chunk(streams, state.MaxBatchSize) {
		if _, err := submitBatch(batch); err != nil && appliedCount > 0 {
			return incompleteError{fmt.Errorf("%w\n%d of %d streams were %s; remove the cause, and repeat the command to continue", err, appliedCount, len(streams), participle)}
		} else if err != nil {
			return err
		}
		appliedCount += len(batch)
		reportProgress("%s %d of %d streams", participle, appliedCount, len(streams))
	}
	return nil
}

func (s *session) submitBody(signer identity.PrivateKey, body *apiv1.TransactionBody) ([]uint64, error) {
	return s.runSubmission(signer, func(ctx context.Context, ledger *client.Client) (*apiv1.Acknowledgement, error) {
		return ledger.Submit(ctx, signer, body)
	})
}

// runSubmission calls send on signer's connection, within the session's timeout.
func (s *session) runSubmission(signer identity.PrivateKey, send func(context.Context, *client.Client) (*apiv1.Acknowledgement, error)) ([]uint64, error) {
	s.isApplied = false
	signal.Ignore(syscall.SIGPIPE) // A closed output must not hide the outcome.
	if _, err := s.connectAs(signer); err != nil {
		return nil, err
	}
	return query(s, func(ledger *client.Client, ctx context.Context, _ struct{}) ([]uint64, error) {
		acknowledgement, err := send(ctx, ledger)
		s.isApplied = err == nil
		return acknowledgement.GetResult().GetIds(), err
	}, struct{}{})
}
