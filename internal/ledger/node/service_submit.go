package node

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/transaction"
	"github.com/streamjury/streamjury/internal/protocol"
)

// maxPendingBytes bounds the transactions that this node has accepted and not yet applied. It is below the replica's
// own limit, so clients can never displace the entries that seal and reveal rounds.
const maxPendingBytes = 2 * rpc.MaxRequestBytes

// submitter holds the limits of the submit path.
type submitter struct {
	// verifiers leaves a core to consensus and to applying entries, however many signatures arrive.
	verifiers    *semaphore.Weighted
	pendingBytes *semaphore.Weighted
	signers      *signerLimiter
}

func newSubmitter(limits Limits) *submitter {
	return &submitter{
		verifiers:    semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)-1, 1))),
		pendingBytes: semaphore.NewWeighted(maxPendingBytes),
		signers:      newSignerLimiter(limits.TransactionsPerSecond),
	}
}

// submission is one Submit call. A transaction is open until it has an acknowledgement.
type submission struct {
	transactions     []*apiv1.Transaction
	checked          []transaction.Checked
	classes          []signerClass
	acknowledgements []*apiv1.Acknowledgement
}

func (b *submission) reject(index int, err error) {
	b.acknowledgements[index] = &apiv1.Acknowledgement{Result: transaction.NewRejectedResult(err)}
}

func (s *service) Submit(ctx context.Context, request *apiv1.SubmitRequest) (*apiv1.SubmitResponse, error) {
	count := len(request.Transactions)
	if count == 0 || count > rpc.MaxBatchTransactions {
		return nil, newError(connect.CodeInvalidArgument, "request has %d transactions, expected 1 to %d", count, rpc.MaxBatchTransactions)
	}
	if err := s.requireQuorum(); err != nil {
		return nil, err
	}
	batch := &submission{
		transactions:     request.Transactions,
		classes:          make([]signerClass, count),
		acknowledgements: make([]*apiv1.Acknowledgement, count),
	}
	for _, step := range []func(context.Context, *submission) error{s.checkSignatures, s.screenSigners, s.limitSigners, s.replicate} {
		if err := step(ctx, batch); err != nil {
			return nil, err
		}
	}
	s.metrics.countTransactions(batch.acknowledgements)
	return &apiv1.SubmitResponse{Acknowledgements: batch.acknowledgements}, nil
}

func (s *service) checkSignatures(ctx context.Context, batch *submission) error {
	if err := s.submitter.verifiers.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.submitter.verifiers.Release(1)
	var errs []error
	batch.checked, errs = transaction.CheckBatch(s.networkID, batch.transactions)
	for index, err := range errs {
		if err != nil {
			batch.reject(index, err)
		}
	}
	return nil
}

// screenSigners answers, without writing to the log, each transaction that is a repeat, expires too early or too
// late, or has a signer that is unknown or cannot pay. A recorded result is final wherever it is read, but a refusal is right
// only on a current state.
func (s *service) screenSigners(ctx context.Context, batch *submission) error {
	if !s.screenOnState(batch, false) {
		return nil
	}
	if err := s.passBarrier(ctx); err != nil {
		return err
	}
	s.screenOnState(batch, true)
	return nil
}

func (s *service) screenOnState(batch *submission, isCurrent bool) (needsCurrentState bool) {
	now := protocol.NewTimestamp(s.config.Now())
	s.ledger.read(func(ledger *state.State) {
		for index, checked := range batch.checked {
			if batch.acknowledgements[index] != nil {
				continue
			}
			if result := ledger.GetRepeatResult(checked); result != nil {
				batch.acknowledgements[index] = &apiv1.Acknowledgement{Result: result}
				continue
			}
			refusal := transaction.CheckLifetime(checked.Body, now)
			if batch.classes[index] = classifySigner(ledger, checked.Signer); batch.classes[index] == unknownSigner {
				refusal = transaction.Reject(transaction.Unauthorized, "signer %s has no account and no role on this ledger", checked.Signer)
			} else if err := ledger.CheckExpiry(checked.Body); err != nil {
				refusal = err
			} else if refusal == nil {
				refusal = ledger.CheckFee(checked)
			}
			if needsCurrentState = needsCurrentState || refusal != nil; refusal != nil && isCurrent {
				batch.reject(index, refusal)
			}
		}
	})
	return needsCurrentState
}

// limitSigners fails the whole call, not one transaction: a rejection would be a final answer, and an earlier copy of
// that transaction may yet be applied.
func (s *service) limitSigners(_ context.Context, batch *submission) error {
	if signer, isAllowed := s.submitter.signers.charge(s.config.Now(), batch); !isAllowed {
		s.metrics.refusals.WithLabelValues("transaction_rate").Inc()
		return newError(connect.CodeResourceExhausted, "signer %s exceeds %d transactions per second", signer, s.config.Limits.TransactionsPerSecond)
	}
	return nil
}

// replicate proposes the open transactions and waits until this node has applied them.
func (s *service) replicate(ctx context.Context, batch *submission) error {
	commands := make([][]byte, len(batch.transactions))
	var commandCount, commandBytes int64
	for index, signed := range batch.transactions {
		if batch.acknowledgements[index] == nil {
			commands[index] = machine.EncodeTransaction(signed)
			commandCount, commandBytes = commandCount+1, commandBytes+int64(len(commands[index]))
		}
	}
	if commandCount == 0 {
		return nil
	}
	if err := s.submitter.pendingBytes.Acquire(ctx, commandBytes); err != nil {
		return err
	}
	var remaining atomic.Int64
	var failure atomic.Pointer[error]
	remaining.Store(commandCount)
	done := make(chan struct{})
	for index, command := range commands {
		if command == nil {
			continue
		}
		s.replica.Submit(command, func(result any, err error) {
			if err != nil {
				failure.Store(new(err))
			} else {
				applied := result.(machine.Applied)
				batch.acknowledgements[index] = &apiv1.Acknowledgement{Result: applied.Result, RecordIndex: applied.RecordIndex}
			}
			if remaining.Add(-1) == 0 {
				s.submitter.pendingBytes.Release(commandBytes)
				close(done)
			}
		})
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-done:
	}
	if err := failure.Load(); err == nil {
		return nil
	} else if errors.Is(*err, replica.ErrOverloaded) {
		return newError(connect.CodeResourceExhausted, "node %d: %w", s.id, *err)
	} else {
		return newError(connect.CodeUnavailable, "node %d: %w", s.id, *err)
	}
}
