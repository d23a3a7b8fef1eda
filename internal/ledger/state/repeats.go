package state

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// applyRepeat answers a copy of the remembered request first. A copy that expires later than the ledger remembers the
// request could be applied again afterwards, so it gets the first result only together with an extension.
func (s *State) applyRepeat(key requestKey, first requestEntry, checked transaction.Checked) Outcome {
	result := first.getRepeatResult(checked.Body, hashAction(checked.Body))
	expirySecond := getExpirySecond(checked.Body.ExpiresAtMs)
	switch {
	case expirySecond <= first.expirySecond:
		return Outcome{Result: result, Unchanged: true}
	case s.chargeFee(checked) == nil:
		first.expirySecond, first.isExtensionUnpaid = expirySecond, false
	case s.hasFreeExtension(first, checked):
		first.expirySecond, first.isExtensionUnpaid = expirySecond+int64(transaction.MaxLifetime/time.Second), true
	default:
		return newRefusal(rejectUnpaidExtension(first, checked))
	}
	s.requests.insert(key, first)
	if s.rules.defersRepeatFees {
		return Outcome{Result: result}
	}
	s.pending.Result = result
	return s.takeOutcome()
}

// hasFreeExtension allows one unpaid copy after each paid one, so that a transfer that emptied its account can be retried
// and no signer writes more than two records for one fee. The extension covers every copy of the next MaxLifetime.
func (s *State) hasFreeExtension(first requestEntry, checked transaction.Checked) bool {
	return s.rules.extendsUnpaidRequests && !first.isExtensionUnpaid && first.actionHash == hashAction(checked.Body)
}

func rejectUnpaidExtension(first requestEntry, checked transaction.Checked) error {
	return transaction.Reject(transaction.FeeUnpaid,
		"request_id %x already has a result, and account %s cannot pay the fee to keep it until expires_at_ms %d; a copy with expires_at_ms up to %d returns that result",
		checked.Body.RequestId, checked.Signer, checked.Body.ExpiresAtMs, first.expirySecond*1000+999)
}

// findFirstCopy returns the remembered request that checked repeats.
func (s *State) findFirstCopy(checked transaction.Checked) (first requestEntry, exists bool) {
	if len(checked.Body.GetRequestId()) != transaction.RequestIDSize {
		return requestEntry{}, false
	}
	return s.requests.find(getRequestKey(checked.Signer, checked.Body.RequestId))
}

// GetRepeatResult returns what ApplyChecked would for a copy that needs no extension. For any other transaction it
// returns nil, and CheckFee tells whether it may enter the log.
func (s *State) GetRepeatResult(checked transaction.Checked) *apiv1.TransactionResult {
	first, exists := s.findFirstCopy(checked)
	if !exists || getExpirySecond(checked.Body.ExpiresAtMs) > first.expirySecond {
		return nil
	}
	checked, err := s.parseTransaction(checked)
	if err != nil {
		return nil
	}
	return first.getRepeatResult(checked.Body, hashAction(checked.Body))
}

// checkExtensionFee is CheckFee for a copy of first that expires later.
func (s *State) checkExtensionFee(first requestEntry, checked transaction.Checked) error {
	if _, _, err := s.selectPayment(checked); err != nil && !s.hasFreeExtension(first, checked) {
		return rejectUnpaidExtension(first, checked)
	}
	return nil
}
