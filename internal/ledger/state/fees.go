package state

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// Every transaction that enters the history is paid for, in units of transaction.BytesPerFeeUnit: from the free units
// that a role has for each epoch length, or else with a fee that is burned. journal/transaction-fees.md has the
// measurements behind their numbers.
const (
	// A relay's node key has nodeFreeUnits and its owner key ownerFreeUnits, until the relay is withdrawn.
	nodeFreeUnits  = 128
	ownerFreeUnits = 32
	// sponsorFreeUnits, for a sponsor's own key and for its service key, covers the largest CreateStreams.
	sponsorFreeUnits = 4096
	// publisherFreeUnits is for a key that publishes at least one stream.
	publisherFreeUnits = 256
	// Those three keys have streamFreeUnits more for each stream: enough for a separate report on every tick.
	streamFreeUnits = 32
	// maxExemptUnits fits any vote, flag or join without padding.
	maxExemptUnits = 4
)

// CheckFee returns a *transaction.Rejection when ApplyChecked would refuse checked because its signer cannot pay,
// or because the rules in force do not admit it. Ask GetRepeatResult first: a repeat that it answers needs no fee.
func (s *State) CheckFee(checked transaction.Checked) error {
	checked, err := s.parseTransaction(checked)
	if err != nil {
		return err
	}
	if first, exists := s.findFirstCopy(checked); exists {
		return s.checkExtensionFee(first, checked)
	}
	if s.isFreeRunUpdate(checked) {
		return nil
	}
	// Only a staked relay's vote or flag can succeed without the means for a fee: a join needs its stake.
	r := s.relaysByNodeKey[checked.Signer]
	isJoin := checked.Body.GetJoinRelay() != nil
	if s.isExemptIfAccepted(checked) && (isJoin && s.balances[checked.Signer] >= s.parameters.MinStake || !isJoin && r != nil && r.Record.Status != statusWithdrawn) {
		return nil
	}
	_, _, err = s.selectPayment(checked)
	return err
}

// chargeFee changes nothing when it returns an error.
func (s *State) chargeFee(checked transaction.Checked) error {
	freeUnits, fee, err := s.selectPayment(checked)
	if err != nil {
		return err
	}
	if freeUnits > 0 {
		s.usedFreeUnits[checked.Signer] += freeUnits
	}
	s.burnFee(apiv1.MovementKind_MOVEMENT_KIND_TRANSACTION_FEE, checked.Signer, fee)
	return nil
}

// selectPayment returns what checked costs its signer: either free units or a fee. The admin, who grants
// free units by admitting sponsors, pays neither.
func (s *State) selectPayment(checked transaction.Checked) (freeUnits, fee uint64, err error) {
	signer, unitCount := checked.Signer, checked.CountFeeUnits()
	if s.isAdminKey(signer) {
		return 0, 0, nil
	}
	// A transfer can create an account, so a free one would let the account table grow with every epoch.
	isPayment := checked.Body.GetTransfer() != nil || checked.Body.GetTopUpStream() != nil
	if !isPayment && s.usedFreeUnits[signer]+unitCount <= s.getFreeUnits(signer) {
		return unitCount, 0, s.checkRequestLimit(s.rules.maxRequestCount)
	}
	fee = unitCount * transaction.GetUnitFee(s.parameters)
	if balance := s.balances[signer]; balance < fee {
		return 0, 0, transaction.Reject(transaction.FeeUnpaid, "account %s has balance %d, needs a fee of %d", signer, balance, fee)
	}
	return 0, fee, s.checkRequestLimit(s.rules.maxRequestCount / 2)
}

func (s *State) getFreeUnits(key identity.PublicKey) (unitCount uint64) {
	if r := s.relaysByNodeKey[key]; r != nil && r.Record.Status != statusWithdrawn {
		unitCount += nodeFreeUnits
	}
	if s.stakedRelayCounts[key] > 0 {
		unitCount += ownerFreeUnits
	}
	if owner := s.sponsorsByKey[key]; owner != nil {
		unitCount += sponsorFreeUnits + s.getStreamFreeUnits(len(owner.streamIDs), owner.liveStreamCount)
	}
	if streamIDs := s.streamsByPublisher[key]; len(streamIDs) > 0 && (s.liveStreamCounts[key] > 0 || !s.rules.releasesClosedStreams) {
		unitCount += publisherFreeUnits + s.getStreamFreeUnits(len(streamIDs), s.liveStreamCounts[key])
	} else if s.awaitsReportOfReplacedKey(key) {
		owner := lookUp(s.sponsors, s.publishers[key].SponsorId)
		unitCount += publisherFreeUnits + s.getStreamFreeUnits(len(owner.streamIDs), owner.liveStreamCount)
	}
	return unitCount
}

func (s *State) getStreamFreeUnits(lifetimeCount, liveCount int) uint64 {
	if s.rules.releasesClosedStreams {
		return streamFreeUnits * uint64(liveCount)
	}
	return streamFreeUnits * uint64(lifetimeCount)
}

// inheritUsedFreeUnits keeps the replacement of a key from renewing its free units.
func (s *State) inheritUsedFreeUnits(previous, next identity.PublicKey) {
	if usedCount := s.usedFreeUnits[previous]; usedCount > s.usedFreeUnits[next] {
		s.usedFreeUnits[next] = usedCount
	}
}

// isExemptIfAccepted selects the transactions whose number other rules bound: a seat's vote, a flag with its deposit,
// and a join with its stake. They use no free units, so a flag storm cannot use up a juror's.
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
		jurorID := s.GetRelayIDByNodeKey(checked.Signer)
		return openCase != nil && (!court.HasVoted(court.GetCurrentPanel(openCase), jurorID) || court.IsRetraction(openCase, jurorID, action.CastVote))
	case *apiv1.TransactionBody_FlagRelay:
		accused, flaggerID := lookUp(s.relays, action.FlagRelay.GetAccusedId()), uint32(s.GetRelayIDByNodeKey(checked.Signer))
		return accused != nil && !slices.ContainsFunc(s.court.GetCase(protocol.CaseID(accused.Record.OpenCaseId)).GetFlags(),
			func(flag *apiv1.Flag) bool { return flag.FlaggerId == flaggerID })
	}
	return false
}

// renewFreeUnits runs in each seal. Periods are aligned to the Unix epoch, so they also pass before the launch.
func (s *State) renewFreeUnits(previousTimeMs int64) {
	if previousTimeMs/s.parameters.EpochMs != s.header.TimeMs/s.parameters.EpochMs {
		clear(s.usedFreeUnits)
	}
}
