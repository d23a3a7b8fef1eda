package state

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/transaction"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Every transaction that enters the history is paid for, in units of transaction.BytesPerFeeUnit: from the allowance
// that a role has for each epoch length, or else with a fee that is burned. journal/transaction-fees.md has the
// measurements behind the allowances.
const (
	// A relay's node key has nodeAllowanceUnits and its owner key ownerAllowanceUnits, until the relay is withdrawn.
	nodeAllowanceUnits  = 128
	ownerAllowanceUnits = 32
	// sponsorAllowanceUnits, for a sponsor's own key and for its service key, covers the largest CreateStreams.
	sponsorAllowanceUnits = 4096
	// publisherAllowanceUnits is for a key that publishes at least one stream.
	publisherAllowanceUnits = 256
	// Those three keys have streamAllowanceUnits more for each stream: enough for a separate report on every tick.
	streamAllowanceUnits = 32
	// maxExemptUnits fits any vote, flag or join without padding.
	maxExemptUnits = 4
)

// CheckFee returns a *transaction.Rejection when ApplyChecked would refuse checked because its signer cannot pay,
// or because the rules in force do not admit it.
func (s *State) CheckFee(checked transaction.Checked) error {
	checked, err := s.parseTransaction(checked)
	if err != nil {
		return err
	}
	if s.isExemptIfAccepted(checked) {
		return nil
	}
	_, _, err = s.selectPayment(checked)
	if err != nil {
		if _, isRepeat := s.requests.find(getRequestKey(checked.Signer, checked.Body.RequestId)); isRepeat {
			return nil
		}
	}
	return err
}

// chargeFee changes nothing when it returns an error.
func (s *State) chargeFee(checked transaction.Checked) error {
	allowanceUnits, fee, err := s.selectPayment(checked)
	if allowanceUnits > 0 {
		s.usedAllowances[checked.Signer] += allowanceUnits
	} else if fee > 0 {
		s.balances[checked.Signer] -= fee
		s.header.Burned += fee
	}
	return err
}

// selectPayment returns what checked costs its signer: either units of the allowance or a fee. The admin, who grants
// the allowances by admitting sponsors, pays neither.
func (s *State) selectPayment(checked transaction.Checked) (allowanceUnits, fee uint64, err error) {
	signer, unitCount := checked.Signer, checked.CountFeeUnits()
	if s.isAdminKey(signer) {
		return 0, 0, nil
	}
	// A transfer can create an account, so a free one would let the account table grow with every epoch.
	isPayment := checked.Body.GetTransfer() != nil || checked.Body.GetTopUpStream() != nil
	if !isPayment && s.usedAllowances[signer]+unitCount <= s.getAllowanceUnits(signer) {
		return unitCount, 0, nil
	}
	fee = unitCount * transaction.GetUnitFee(s.parameters)
	if balance := s.balances[signer]; balance < fee {
		return 0, 0, transaction.Reject(transaction.FeeUnpaid, "account %s has balance %d, needs a fee of %d", signer, balance, fee)
	}
	return 0, fee, nil
}

func (s *State) getAllowanceUnits(key identity.PublicKey) (unitCount uint64) {
	if r := s.relaysByNodeKey[key]; r != nil && r.Record.Status != statusWithdrawn {
		unitCount += nodeAllowanceUnits
	}
	if slices.ContainsFunc(s.relaysByOwner[key], func(id protocol.RelayID) bool { return lookUp(s.relays, id).Record.Status != statusWithdrawn }) {
		unitCount += ownerAllowanceUnits
	}
	if owner := s.sponsorsByKey[key]; owner != nil {
		unitCount += sponsorAllowanceUnits + streamAllowanceUnits*uint64(len(owner.streamIDs))
	}
	if streamIDs := s.streamsByPublisher[key]; len(streamIDs) > 0 {
		unitCount += publisherAllowanceUnits + streamAllowanceUnits*uint64(len(streamIDs))
	}
	return unitCount
}

// isExemptIfAccepted selects the transactions whose number other rules bound: a seat's vote, a flag with its deposit,
// and a join with its stake. They use no allowance, so a flag storm cannot use up a juror's.
func (s *State) isExemptIfAccepted(checked transaction.Checked) bool {
	if checked.CountFeeUnits() > maxExemptUnits {
		return false
	}
	// The court accepts a repeated vote or flag without effect, any number of times.
	switch action := checked.Body.Action.(type) {
	case *apiv1.TransactionBody_JoinRelay:
		return true
	case *apiv1.TransactionBody_CastVote:
		openCase := s.court.GetCase(protocol.CaseID(action.CastVote.GetCaseId()))
		return openCase != nil && !court.HasVoted(court.GetCurrentPanel(openCase), s.GetRelayIDByNodeKey(checked.Signer))
	case *apiv1.TransactionBody_FlagRelay:
		accused, flaggerID := lookUp(s.relays, action.FlagRelay.GetAccusedId()), uint32(s.GetRelayIDByNodeKey(checked.Signer))
		return accused != nil && !slices.ContainsFunc(s.court.GetCase(protocol.CaseID(accused.Record.OpenCaseId)).GetFlags(),
			func(flag *apiv1.Flag) bool { return flag.FlaggerId == flaggerID })
	}
	return false
}

// renewAllowances runs in each seal. Periods are aligned to the Unix epoch, so they also pass before the launch.
func (s *State) renewAllowances(previousTimeMs int64) {
	if previousTimeMs/s.parameters.EpochMs != s.header.TimeMs/s.parameters.EpochMs {
		clear(s.usedAllowances)
	}
}
