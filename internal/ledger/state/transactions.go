package state

import (
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// MaxBatchSize bounds the streams that one transaction creates or reports on, and with it the time to apply one.
const MaxBatchSize = 1000

// ApplyTransaction is ApplyChecked for a simulation, which has no signed form of body.
func (s *State) ApplyTransaction(signer identity.PublicKey, body *apiv1.TransactionBody) Outcome {
	return s.ApplyChecked(transaction.NewChecked(signer, body))
}

// ApplyChecked charges for a transaction whose signature the caller has verified, and applies it. A repeat of a request
// ID with the same action returns the first result, rejection included, until the latest expiry that any answered copy
// carried. The State keeps no reference to the body.
func (s *State) ApplyChecked(checked transaction.Checked) Outcome {
	checked, err := s.parseTransaction(checked)
	if err != nil {
		return newRefusal(err)
	}
	body := checked.Body
	if size := len(body.GetRequestId()); size != transaction.RequestIDSize {
		return newRefusal(transaction.Reject(transaction.Malformed, "request_id has %d bytes, expected %d", size, transaction.RequestIDSize))
	}
	key := getRequestKey(checked.Signer, body.RequestId)
	if first, exists := s.requests.find(key); exists {
		return s.applyRepeat(key, first, checked)
	}
	if err := s.CheckExpiry(body); err != nil {
		return newRefusal(err)
	}
	result, feeError := s.chargeAndApply(checked)
	if feeError != nil {
		return newRefusal(feeError)
	}
	entry := requestEntry{actionHash: hashAction(body), expirySecond: getExpirySecond(body.ExpiresAtMs), result: result}
	s.requests.insert(key, entry)
	s.pending.Result = entry.getResult()
	return s.takeOutcome()
}

// CheckExpiry returns a *transaction.Rejection when body expired before the ledger's time.
func (s *State) CheckExpiry(body *apiv1.TransactionBody) error {
	if body.ExpiresAtMs < s.header.TimeMs {
		return transaction.Reject(transaction.Expired, "expires_at_ms is %d, ledger time is %d", body.ExpiresAtMs, s.header.TimeMs)
	}
	return nil
}

// chargeAndApply returns a nil result for an accepted action without IDs. After a feeError nothing has changed.
func (s *State) chargeAndApply(checked transaction.Checked) (result *apiv1.TransactionResult, feeError error) {
	isExempt := s.isExemptIfAccepted(checked) || s.isFreeRunUpdate(checked)
	if !isExempt {
		if err := s.chargeFee(checked); err != nil {
			return nil, err
		}
	}
	ids, err := s.applyInOrder(checked.Signer, checked.Body)
	switch {
	case err != nil && isExempt:
		return transaction.NewRejectedResult(err), s.chargeFee(checked)
	case err != nil:
		return transaction.NewRejectedResult(err), nil
	case len(ids) > 0:
		return &apiv1.TransactionResult{Ids: ids}, nil
	}
	return nil, nil
}

// GetStoredResult returns the part of result that the history and snapshots hold.
func (s *State) GetStoredResult(result *apiv1.TransactionResult) *apiv1.TransactionResult {
	return s.rules.getStoredResult(result)
}

func (r *ruleSet) getStoredResult(result *apiv1.TransactionResult) *apiv1.TransactionResult {
	if r.omitsRejectionReasons && result.GetRejectionReason() != "" {
		return &apiv1.TransactionResult{RejectionCode: result.RejectionCode}
	}
	return result
}

func newRefusal(err error) Outcome {
	return Outcome{Result: transaction.NewRejectedResult(err), Unchanged: true}
}

func (s *State) applyAction(signer identity.PublicKey, body *apiv1.TransactionBody) (ids []uint64, err error) {
	switch action := body.Action.(type) {
	case *apiv1.TransactionBody_Transfer:
		return nil, s.transferMoney(signer, action.Transfer)
	case *apiv1.TransactionBody_LaunchNetwork:
		return nil, s.launchNetwork(signer, action.LaunchNetwork)
	case *apiv1.TransactionBody_AdmitSponsor:
		return s.admitSponsor(signer, action.AdmitSponsor)
	case *apiv1.TransactionBody_ChangeLedgerMembers:
		return nil, s.changeLedgerMembers(signer, action.ChangeLedgerMembers)
	case *apiv1.TransactionBody_ActivateRules:
		s.scheduleRules(action.ActivateRules)
		return nil, nil
	case *apiv1.TransactionBody_ReplaceAdminKey:
		return nil, s.replaceAdminKey(signer, action.ReplaceAdminKey)
	case *apiv1.TransactionBody_SetSponsorServices:
		return nil, s.setSponsorServices(signer, action.SetSponsorServices)
	case *apiv1.TransactionBody_RevokeAccounts:
		return nil, s.revokeAccounts(signer, action.RevokeAccounts)
	case *apiv1.TransactionBody_EscrowServiceKey:
		return nil, s.escrowServiceKey(signer, action.EscrowServiceKey.GetCiphertext())
	case *apiv1.TransactionBody_StoreReplacedSecrets:
		return nil, s.storeReplacedSecrets(signer, action.StoreReplacedSecrets)
	case *apiv1.TransactionBody_CreateStreams:
		return s.createStreams(signer, action.CreateStreams.GetStreams())
	case *apiv1.TransactionBody_TopUpStream:
		return nil, s.topUpStream(signer, action.TopUpStream)
	case *apiv1.TransactionBody_SetBudget:
		return nil, s.setBudget(signer, action.SetBudget)
	case *apiv1.TransactionBody_CloseStream:
		return nil, s.closeStream(signer, action.CloseStream)
	case *apiv1.TransactionBody_CloseStreams:
		return s.closeStreams(signer, action.CloseStreams.GetStreamIds())
	case *apiv1.TransactionBody_UpdateStreams:
		return nil, s.updateStreams(signer, action.UpdateStreams.GetUpdates())
	case *apiv1.TransactionBody_UpdateRuns:
		return nil, s.updateRuns(signer, action.UpdateRuns.GetUpdates())
	case *apiv1.TransactionBody_ReportService:
		return nil, s.reportService(signer, action.ReportService.GetRecords())
	case *apiv1.TransactionBody_ReportPublishRates:
		return nil, s.reportPublishRates(signer, action.ReportPublishRates)
	case *apiv1.TransactionBody_ReportAudiences:
		return nil, s.reportAudiences(signer, action.ReportAudiences)
	case *apiv1.TransactionBody_JoinRelay:
		return s.joinRelay(signer, action.JoinRelay)
	case *apiv1.TransactionBody_AddStake:
		return nil, s.addStake(signer, action.AddStake)
	case *apiv1.TransactionBody_ReduceStake:
		return nil, s.reduceStake(signer, action.ReduceStake)
	case *apiv1.TransactionBody_ReplaceNodeKey:
		return nil, s.replaceNodeKey(signer, action.ReplaceNodeKey)
	case *apiv1.TransactionBody_UpdateRelay:
		return nil, s.updateRelay(signer, action.UpdateRelay)
	case *apiv1.TransactionBody_SetMaintenance:
		return nil, s.setMaintenance(signer, action.SetMaintenance)
	case *apiv1.TransactionBody_LeaveRelay:
		return nil, s.leaveRelay(signer, action.LeaveRelay)
	case *apiv1.TransactionBody_WithdrawStake:
		return nil, s.withdrawStake(signer, action.WithdrawStake)
	case *apiv1.TransactionBody_FlagRelay:
		return s.flagRelay(signer, action.FlagRelay)
	case *apiv1.TransactionBody_CastVote:
		return nil, s.castVote(signer, action.CastVote)
	case *apiv1.TransactionBody_SubmitSentinelRecord:
		return s.submitSentinelRecord(signer, action.SubmitSentinelRecord)
	case *apiv1.TransactionBody_WithholdPay:
		return nil, s.withholdPay(signer, action.WithholdPay)
	case *apiv1.TransactionBody_ReportDeliveryQuality:
		return nil, s.reportDeliveryQuality(signer, action.ReportDeliveryQuality)
	case *apiv1.TransactionBody_ChargeAuditBudget:
		return nil, s.chargeAuditBudget(signer, action.ChargeAuditBudget)
	}
	return nil, transaction.Reject(transaction.Malformed, "body has no action")
}

func checkBatchSize(field string, size int) error {
	if size == 0 {
		return transaction.Reject(transaction.Malformed, "%s is empty", field)
	}
	if size > MaxBatchSize {
		return transaction.Reject(transaction.LimitExceeded, "%s has %d elements, limit is %d", field, size, MaxBatchSize)
	}
	return nil
}

// checkNoUnknownFields guards each message that is stored as received: unknown fields could hold any amount of data.
func checkNoUnknownFields(message proto.Message) error {
	if reflected := message.ProtoReflect(); len(reflected.GetUnknown()) > 0 {
		return transaction.Reject(transaction.Malformed,
			"%s has %d bytes of unknown fields", reflected.Descriptor().Name(), len(reflected.GetUnknown()))
	}
	return nil
}

func parseKey(field string, encoded []byte) (identity.PublicKey, error) {
	key, err := identity.NewPublicKey(encoded)
	if err != nil {
		return key, transaction.Reject(transaction.Malformed, "%s: %v", field, err)
	}
	return key, nil
}
