package node

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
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
	fees         *pendingFees
}

func newSubmitter(limits Limits) *submitter {
	return &submitter{
		verifiers:    semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)-1, 1))),
		pendingBytes: semaphore.NewWeighted(maxPendingBytes),
		signers:      newSignerLimiter(limits.TransactionsPerSecond),
		fees:         &pendingFees{unitsBySigner: feeUnits{}},
	}
}

// submission is one Submit call. A transaction is open until it has an acknowledgement.
type submission struct {
	transactions     []*apiv1.Transaction
	checked          []transaction.Checked
	classes          []signerClass
	acknowledgements []*apiv1.Acknowledgement
	// selectedIndexes lists the open transactions to replicate next, and reservedUnits holds their fees.
	selectedIndexes []int
	reservedUnits   feeUnits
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
	if request.KnownRecordCount > s.ledger.getRecordCount() {
		if err := s.passBarrier(ctx); err != nil {
			return nil, err
		}
	}
	acceptsShared := s.ledger.summary.Load().view.RulesVersion >= transaction.SharedSignatureRulesVersion
	batch := &submission{
		transactions:     request.Transactions,
		classes:          make([]signerClass, count),
		acknowledgements: make([]*apiv1.Acknowledgement, count),
	}
	if err := s.checkSignatures(ctx, batch); err != nil {
		return nil, err
	}
	if err := s.waitForFirstSeal(ctx, batch.checked); err != nil {
		return nil, err
	}
	defer func() { s.submitter.fees.release(batch.reservedUnits) }()
	for slices.Contains(batch.acknowledgements, nil) {
		for _, step := range []func(context.Context, *submission) error{s.screenSigners, s.limitSigners, s.replicate} {
			if err := step(ctx, batch); err != nil {
				return nil, err
			}
		}
	}
	s.metrics.countTransactions(batch.acknowledgements)
	return &apiv1.SubmitResponse{Acknowledgements: batch.acknowledgements, AcceptsSharedSignatures: acceptsShared}, nil
}

func (s *service) checkSignatures(ctx context.Context, batch *submission) error {
	if err := s.submitter.verifiers.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.submitter.verifiers.Release(1)
	// No signature covers an unknown field, so anyone could add one, and the signer would pay for its size.
	for _, signed := range batch.transactions {
		signed.ProtoReflect().SetUnknown(nil)
	}
	var errs []error
	batch.checked, errs = transaction.CheckBatch(s.networkID, batch.transactions)
	for index, err := range errs {
		if err != nil {
			batch.reject(index, err)
		}
	}
	return nil
}

// limitSigners fails the whole call, not one transaction: a rejection would be a final answer, and an earlier copy of
// that transaction may yet be applied.
func (s *service) limitSigners(_ context.Context, batch *submission) error {
	if signer, isAllowed := s.submitter.signers.charge(s.config.Now(), s.getLatestClock().Time(), batch); !isAllowed {
		s.metrics.refusals.WithLabelValues("transaction_rate").Inc()
		return newError(connect.CodeResourceExhausted, "signer %s exceeds %d transactions per second", signer, s.config.Limits.TransactionsPerSecond)
	}
	return nil
}

// replicate proposes the selected transactions and waits until this node has applied them.
func (s *service) replicate(ctx context.Context, batch *submission) error {
	commands := make([][]byte, len(batch.transactions))
	var commandCount, commandBytes int64
	for _, index := range batch.selectedIndexes {
		commands[index] = machine.EncodeTransaction(batch.transactions[index])
		commandCount, commandBytes = commandCount+1, commandBytes+int64(len(commands[index]))
	}
	if commandCount == 0 {
		return nil
	}
	if err := s.submitter.pendingBytes.Acquire(ctx, commandBytes); err != nil {
		return err
	}
	var remaining atomic.Int64
	var failure atomic.Pointer[error]
	var wasUnpaid atomic.Bool
	remaining.Store(commandCount)
	reservedUnits := batch.reservedUnits
	batch.reservedUnits = nil
	done := make(chan struct{})
	proposals := make([]consensus.Proposal, 0, commandCount)
	for index, command := range commands {
		if command == nil {
			continue
		}
		proposals = append(proposals, consensus.Proposal{Command: command, Done: func(result any, err error) {
			if err != nil {
				failure.Store(new(err))
			} else {
				applied := result.(machine.Applied)
				batch.acknowledgements[index] = &apiv1.Acknowledgement{
					Result: applied.Result, RecordIndex: applied.RecordIndex, IsUnrecorded: applied.Record == nil && applied.Result.GetRejectionCode() != 0,
				}
				if applied.Result.GetRejectionCode() == transaction.FeeUnpaid {
					wasUnpaid.Store(true)
				}
			}
			if remaining.Add(-1) == 0 {
				s.submitter.pendingBytes.Release(commandBytes)
				s.submitter.fees.settle(reservedUnits, wasUnpaid.Load())
				close(done)
			}
		}})
	}
	s.replica.SubmitAll(proposals...)
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(queryTimeout):
		return newError(connect.CodeUnavailable, "node %d has not applied the transactions after %v", s.id, queryTimeout)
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
