package history

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

const (
	// MaxGroupSize is the most counters in one group.
	MaxGroupSize = 8
	// SponsorGroup has the sponsor's balance, which receives the refunds, as its first counter.
	SponsorGroup = 0

	// transferFee is burned for each transfer or top-up, also for a rejected one.
	transferFee = 1

	porcupineTimeout = 2 * time.Minute
)

type groupState [MaxGroupSize]uint64

// stepModel is the sequential specification. The output of a transfer is its first answer, or nil when it has none.
func stepModel(state, input, output any) (bool, any) {
	values := state.(groupState)
	if read, isRead := input.(CounterRead); isRead {
		return values[read.Index] == read.Value, values
	}
	if refund, isRefund := input.(*apiv1.Movement); isRefund {
		values[0] += refund.GetAmount()
		return true, values
	}
	transfer := input.(Transfer)
	if values[transfer.From.Index] < transferFee {
		return output == nil, values
	}
	values[transfer.From.Index] -= transferFee
	expectedCode := apiv1.RejectionCode_REJECTION_CODE_INSUFFICIENT_FUNDS
	if values[transfer.From.Index] >= transfer.Amount {
		expectedCode = apiv1.RejectionCode_REJECTION_CODE_UNSPECIFIED
		values[transfer.From.Index] -= transfer.Amount
		values[transfer.To.Index] += transfer.Amount
	}
	return output == nil || output == expectedCode, values
}

// convertToOperation spans from the first submission to the first answer. Without an answer it may take effect at any time.
func (t Transaction) convertToOperation() porcupine.Operation {
	operation := porcupine.Operation{Input: t.Transfer, Call: math.MaxInt64 - 1, Return: math.MaxInt64}
	for _, attempt := range t.Attempts {
		operation.Call = min(operation.Call, int64(attempt.Start))
		if attempt.Answered && int64(attempt.End) < operation.Return {
			operation.Return, operation.Output = int64(attempt.End), attempt.Code
		}
	}
	return operation
}

// listRefundOperations orders each refund after the transactions that precede it in the export, and before those that follow it.
func (h *History) listRefundOperations() (operations []porcupine.Operation) {
	transactionsByID := map[string]Transaction{}
	for _, transaction := range h.Transactions {
		transactionsByID[transaction.ID] = transaction
	}
	var latestCall int64
	for _, record := range h.Export {
		if transaction, exists := transactionsByID[record.TransactionID]; exists {
			submission := transaction.convertToOperation()
			latestCall = max(latestCall, submission.Call)
			for index := range operations {
				operations[index].Return = max(operations[index].Call, min(operations[index].Return, submission.Return))
			}
		}
		for _, refund := range record.listRefunds() {
			if _, isOwn := h.Streams[refund.GetSource().GetStreamId()]; isOwn { // Any other stream is a second sponsor's.
				operations = append(operations, porcupine.Operation{Input: refund, Call: latestCall, Return: math.MaxInt64})
			}
		}
	}
	return operations
}

// mayIncludeUnknownRefund reports whether read is of the sponsor's balance after a closure, in a run that ended without an export.
func (h *History) mayIncludeUnknownRefund(read CounterRead) bool {
	return h.Export == nil && read.Counter == Counter{Group: SponsorGroup} &&
		slices.ContainsFunc(h.Faults, func(fault Fault) bool { return fault.Kind == "stream closed" && fault.Start <= read.End })
}

func checkLinearizability(h *History, report reportFunc) {
	operations := map[int][]porcupine.Operation{SponsorGroup: h.listRefundOperations()}
	reads := slices.DeleteFunc(slices.Clone(h.CounterReads), h.mayIncludeUnknownRefund)
	for _, transaction := range h.Transactions {
		operations[transaction.From.Group] = append(operations[transaction.From.Group], transaction.convertToOperation())
		for _, attempt := range transaction.Attempts {
			// FEE_UNPAID states that the payer's balance is below transferFee, so it is a read of 0.
			if attempt.Code == apiv1.RejectionCode_REJECTION_CODE_FEE_UNPAID {
				reads = append(reads, CounterRead{Call: attempt.Call, Counter: transaction.From})
			}
		}
	}
	for _, read := range reads {
		operations[read.Group] = append(operations[read.Group],
			porcupine.Operation{Input: read, Call: int64(read.Start), Return: int64(read.End)})
	}
	for group, groupOperations := range operations {
		var initial groupState
		copy(initial[:], h.InitialValues[group])
		model := porcupine.Model{Init: func() any { return initial }, Step: stepModel}
		if result := porcupine.CheckOperationsTimeout(model, groupOperations, porcupineTimeout); result != porcupine.Ok {
			report("group %d with %d operations: result is %s", group, len(groupOperations), result)
		}
	}
}

func checkIdempotency(h *History, report reportFunc) {
	for _, transaction := range h.Transactions {
		firstCode := transaction.convertToOperation().Output
		for _, attempt := range transaction.Attempts {
			if attempt.Answered && attempt.Code != firstCode {
				report("transaction %s: node %d answered %v at %v, but the first answer was %v",
					transaction.ID, attempt.NodeID, attempt.Code, attempt.End, firstCode)
			}
		}
	}
}

func (p Progress) exceeds(other Progress) bool {
	return p.SealedRound > other.SealedRound || p.RevealedRound > other.RevealedRound || p.SettledEpoch > other.SettledEpoch || p.TimeMs > other.TimeMs
}

// checkMonotonicStatus requires each GetNetwork to include every GetNetwork that returned before its start.
func checkMonotonicStatus(h *History, report reportFunc) {
	byEnd := slices.SortedFunc(slices.Values(h.NetworkReads), func(a, b StatusRead) int { return cmp.Compare(a.End, b.End) })
	newest := slices.Clone(byEnd)
	for index := 1; index < len(newest); index++ {
		if newest[index-1].exceeds(newest[index].Progress) {
			newest[index] = newest[index-1]
		}
	}
	for _, read := range byEnd {
		count := sort.Search(len(byEnd), func(index int) bool { return byEnd[index].End >= read.Start })
		if count > 0 && newest[count-1].exceeds(read.Progress) {
			report("read %+v is older than the earlier read %+v", read, newest[count-1])
		}
	}
}
