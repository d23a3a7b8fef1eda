package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

var errSlowClocks = errors.New("the members' clocks are behind the ledger's time")

// screenSigners answers, without writing to the log, each transaction that is a repeat, expires too early or too
// late, or has a signer that is unknown or cannot pay. It selects those of the rest whose fees are covered. A recorded
// result is final wherever it is read, but a refusal is right only on a current state.
func (s *service) screenSigners(ctx context.Context, batch *submission) error {
	if s.screenOnState(batch, false) != nil {
		if err := s.passBarrier(ctx); err != nil {
			return err
		}
		if err := s.screenOnState(batch, true); err != nil {
			return newError(connect.CodeUnavailable, "node %d: %w", s.id, err)
		}
	}
	if index := slices.Index(batch.acknowledgements, nil); index >= 0 && len(batch.selectedIndexes) == 0 {
		s.metrics.refusals.WithLabelValues("pending_fees").Inc()
		return newError(connect.CodeResourceExhausted, "signer %s cannot pay for more than its pending transactions", batch.checked[index].Signer)
	}
	return nil
}

// screenOnState selects nothing when it returns a refusal, which is one that it cannot make final.
func (s *service) screenOnState(batch *submission, isCurrent bool) (provisionalRefusal error) {
	now := s.getLatestClock()
	s.ledger.read(func(ledger *state.State) {
		for index, checked := range batch.checked {
			if batch.acknowledgements[index] != nil {
				continue
			}
			if result := ledger.GetRepeatResult(checked); result != nil {
				batch.acknowledgements[index] = &apiv1.Acknowledgement{Result: result}
				continue
			}
			batch.classes[index] = classifySigner(ledger, checked.Signer)
			if refusal := s.findRefusal(ledger, checked, batch.classes[index], now); refusal != nil && isCurrent && !errors.Is(refusal, errSlowClocks) {
				batch.reject(index, refusal)
				batch.acknowledgements[index].IsUnrecorded = true
			} else if refusal != nil {
				provisionalRefusal = refusal
			}
		}
		if provisionalRefusal == nil {
			batch.selectedIndexes, batch.reservedUnits = s.submitter.fees.reserve(ledger, batch)
		}
	})
	return provisionalRefusal
}

func (s *service) findRefusal(ledger *state.State, checked transaction.Checked, class signerClass, now protocol.Timestamp) error {
	if class == unknownSigner {
		return transaction.Reject(transaction.Unauthorized, "signer %s has no account and no role on this ledger", checked.Signer)
	}
	if err := cmp.Or(ledger.CheckExpiry(checked.Body), checkLifetime(checked.Body, now, ledger.GetTime()), ledger.CheckFee(checked)); err != nil {
		return err
	}
	if activation := checked.Body.GetActivateRules(); activation != nil {
		return s.rounds.status.Load().CheckRulesSupport(activation.Version)
	}
	if change := checked.Body.GetChangeLedgerMembers(); change.GetAdd() != nil && change.RemoveId == 0 {
		return s.rounds.status.Load().CheckGrowth()
	}
	return nil
}

// checkLifetime rejects nothing on clocks that the ledger's time proves slow. That time stands still meanwhile, so it is
// only a lower bound.
func checkLifetime(body *apiv1.TransactionBody, now, ledgerTime protocol.Timestamp) error {
	err := transaction.CheckLifetime(body, max(now, ledgerTime))
	if err != nil && now < ledgerTime {
		return fmt.Errorf("%w by %v, so expires_at_ms %d cannot be checked", errSlowClocks, ledgerTime.Sub(now), body.ExpiresAtMs)
	}
	return err
}

// getLatestClock returns the later of this host's clock and the members' median, so that one slow clock refuses no
// transaction.
func (s *service) getLatestClock() protocol.Timestamp {
	return max(protocol.NewTimestamp(s.config.Now()), s.rounds.status.Load().MedianClock)
}
