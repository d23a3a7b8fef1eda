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
	// group is nil if each of transactions has its own signature.
	group            *apiv1.TransactionGroup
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

func (b *submission) acknowledge(firstIndex int, applied machine.Applied) (wasUnpaid bool) {
	for offset, effect := range applied.ListEffects() {
		code := effect.Result.GetRejectionCode()
		b.acknowledgements[firstIndex+offset] = &apiv1.Acknowledgement{Result: effect.Result, RecordIndex: effect.RecordIndex, IsUnrecorded: effect.Record == nil && code != 0}
		wasUnpaid = wasUnpaid || code == transaction.FeeUnpaid
	}
	return wasUnpaid
}

func (s *service) Submit(ctx context.Context, request *apiv1.SubmitRequest) (*apiv1.SubmitResponse, error) {
	batch, check := &submission{transactions: request.Transactions}, s.checkSignatures
	if request.Group != nil {
		batch, check = &submission{group: request.Group, transactions: request.Group.Transactions}, s.checkGroup
	}
	count := len(batch.transactions)
	if count == 0 || count > rpc.MaxBatchTransactions {
		return nil, newError(connect.CodeInvalidArgument, "request has %d transactions, expected 1 to %d", count, rpc.MaxBatchTransactions)
	}
	if err := s.requireQuorum(); err != nil {
		return nil, err
	}
	// No signature covers an unknown field, so anyone could add one, and the signer would pay for its size.
	for _, signed := range batch.transactions {
		signed.ProtoReflect().SetUnknown(nil)
	}
	batch.classes, batch.acknowledgements = make([]signerClass, count), make([]*apiv1.Acknowledgement, count)
	if err := check(ctx, batch); err != nil {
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

// checkGroup answers a group of repeats without verifying it: their results are public, and every transaction comes a second
// time for its confirmation.
func (s *service) checkGroup(ctx context.Context, batch *submission) (err error) {
	if version := s.ledger.summary.Load().view.RulesVersion; version < machine.GroupRulesVersion {
		return newError(connect.CodeInvalidArgument, "group needs rules %d, and the ledger has rules %d", machine.GroupRulesVersion, version)
	}
	batch.group.ProtoReflect().SetUnknown(nil)
	if batch.checked, err = transaction.DecodeGroup(batch.group); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	if s.answerRepeats(batch) {
		return nil
	}
	if err := s.submitter.verifiers.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.submitter.verifiers.Release(1)
	if err := transaction.VerifyGroup(s.networkID, transaction.DescribeGroup(batch.group)); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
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

// command is one proposal, which answers the transactions from firstIndex on.
type command struct {
	encoded    []byte
	firstIndex int
}

// encodeCommands lets a group into the log only whole, because its signature lists transactions that would not pay for that.
func (b *submission) encodeCommands() (commands []command, _ error) {
	if selectedCount := len(b.selectedIndexes); b.group != nil && selectedCount == len(b.transactions) {
		return []command{{encoded: machine.EncodeGroup(b.group)}}, nil
	} else if b.group != nil && selectedCount > 0 {
		return nil, newError(connect.CodeInvalidArgument, "only %d of the group's %d transactions can enter the log", selectedCount, len(b.transactions))
	}
	for _, index := range b.selectedIndexes {
		commands = append(commands, command{machine.EncodeTransaction(b.transactions[index]), index})
	}
	return commands, nil
}

// replicate proposes the selected transactions and waits until this node has applied them.
func (s *service) replicate(ctx context.Context, batch *submission) error {
	commands, err := batch.encodeCommands()
	if len(commands) == 0 {
		return err
	}
	var commandBytes int64
	for _, proposed := range commands {
		commandBytes += int64(len(proposed.encoded))
	}
	if err := s.submitter.pendingBytes.Acquire(ctx, commandBytes); err != nil {
		return err
	}
	var remaining atomic.Int64
	var failure atomic.Pointer[error]
	var wasUnpaid atomic.Bool
	remaining.Store(int64(len(commands)))
	reservedUnits := batch.reservedUnits
	batch.reservedUnits = nil
	done := make(chan struct{})
	for _, proposed := range commands {
		s.replica.Submit(proposed.encoded, func(result any, err error) {
			if err != nil {
				failure.Store(new(err))
			} else if batch.acknowledge(proposed.firstIndex, result.(machine.Applied)) {
				wasUnpaid.Store(true)
			}
			if remaining.Add(-1) == 0 {
				s.submitter.pendingBytes.Release(commandBytes)
				s.submitter.fees.settle(reservedUnits, wasUnpaid.Load())
				close(done)
			}
		})
	}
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
