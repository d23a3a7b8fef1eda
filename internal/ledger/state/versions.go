package state

import (
	"math"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/state/pay/evidence"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// MaxRulesVersion is the highest version of the ledger rules that this release implements.
const MaxRulesVersion = 5

// ruleSet has the differences between the versions of the ledger rules. The rest of the package is one engine for all
// of them. A mechanism that rules 4 or 5 replace is selected by version, and adds no flag. A released version never changes, because
// stored histories are replayed through it; for version 1 that includes the text of each rejection.
type ruleSet struct {
	version uint32
	// activate converts the state that the previous version left. It runs once, at the genesis or between two epochs.
	activate func(*State)
	// parseTransaction returns the transaction as the version sees it. An error is a refusal that nothing records.
	parseTransaction func(transaction.Checked) (transaction.Checked, error)
	// prepareAssignment runs at the end of each seal, and completeAssignment in each reveal.
	prepareAssignment  func(*State)
	completeAssignment func(*State, drawSource)
	checkStreamLimit   func(s *State, owner *sponsor, addedCount int) error
	checkRepeatedOrder func(*apiv1.Stream, *apiv1.StreamOrder) error

	relayIDPrice, streamIDPrice idPrice
	maxStakedRelayCount         int
	maxRelayID                  uint32
	maxEventBytes               int
	// maxRequestCount is 0 for no limit.
	maxRequestCount int

	// carriesRounding takes each relay's and stream's rounding error into the next settlement.
	carriesRounding bool
	// reclaimsDuringNotice returns reserved positions to a leaving relay too.
	reclaimsDuringNotice bool
	// releasesClosedStreams frees a closed stream's name, and ends the free fee units that it gave.
	releasesClosedStreams bool
	// checksRecipients rejects a transfer to an unknown key unless the sender has checked it.
	checksRecipients bool
	// allowsCorrections lets the admin change a launch time, or an admission, that has had no effect yet.
	allowsCorrections  bool
	foldsSponsorNames  bool
	keepsPreviousKeys  bool
	recordsReportTimes bool
	// omitsRejectionReasons keeps only a rejection's code in the history and in snapshots.
	omitsRejectionReasons bool
	// recordsMovements adds a money_moved event to each entry that moves money.
	recordsMovements bool
	// needsMemberApprovals rejects a change of ledger members that the holders of the beacon's key have not approved.
	needsMemberApprovals bool
	// defersRepeatFees lists the fee of a repeated request in a later record than its own.
	defersRepeatFees bool
	// extendsUnpaidRequests remembers a request for one later copy that cannot pay its fee.
	extendsUnpaidRequests bool
	// retiresKeys rejects a node key that was replaced, a stream's former publisher key, and the key of a ledger member that is leaving.
	retiresKeys bool
	// sumsIssuerAudiences counts the subscribers of each issuer, not only those of a stream's home issuer.
	sumsIssuerAudiences bool
	// ignoresReusedBatchIDs applies one WithholdPay for each batch_id, also if a later one names other relays.
	ignoresReusedBatchIDs bool
	// datesServiceKeys records when a service key was replaced, which tells an issuer whether a closed stream ever had it.
	datesServiceKeys bool
	// keepsLastRelays stores a closed stream's relays, to which those of an earlier route show their runs.
	keepsLastRelays bool
	// excusesOverload withholds no pay for subscribers that a relay refuses because several sponsors exceed its capacity.
	excusesOverload bool
	// listsUnpaidRelays names, in a charge, the relays that an empty deposit paid nothing.
	listsUnpaidRelays bool
	// pricesServiceByEpoch lets no ledger outage delay an update. Service that is paid later keeps its relay and its price.
	pricesServiceByEpoch bool
	// countsJoinedEpochsOnce keeps the epochs before a ledger outage open to claims and verdicts, however long it lasts.
	countsJoinedEpochsOnce bool
	// deductsByCase gives each verdict of an epoch its own deduction, where rules 2 name only the last.
	deductsByCase bool
	// correctsGenesisTime lets the first seal precede created_at_ms.
	correctsGenesisTime bool
	// undoesReplacements lets the removal of a ledger member that never started bring back the one that it replaced.
	undoesReplacements bool
	// exemptsLongAbsences suspends a relay that stays absent, and neither ejects it nor lets it excuse others.
	exemptsLongAbsences bool
	// limitsWaitsForService lets no case, notice or held pay wait without limit for service that a relay does not give.
	limitsWaitsForService bool
	// keepsSuspensions returns a relay from maintenance to the suspension that it interrupted.
	keepsSuspensions bool
	// datesUnreachableVotes suspends no relay that has returned from the outage in which the jury voted.
	datesUnreachableVotes bool
	// holdsPayForSuccessors releases no held pay between a case and a supported successor.
	holdsPayForSuccessors bool
	// ignoresRestrictedSentinels counts the deliveries of a sponsor that may not accuse as unwatched.
	ignoresRestrictedSentinels bool
	// countsWholeUnbondingPeriods gives each reduction of stake, and each exit, its own unbonding_epochs whole epochs.
	countsWholeUnbondingPeriods bool
	// needsFirstKeepalive keeps a relay that has never run out of the jury pool, also if it joined before the launch.
	needsFirstKeepalive bool
	// skipsCatchUpRounds counts the seals that only settle the epochs of a ledger outage toward no case and no notice.
	skipsCatchUpRounds bool
	// recordsStoppedPublishers lets a service key report that the publisher of an expired rate has stopped.
	recordsStoppedPublishers bool
	// attributesLateIncome passes a withdrawn relay's income through its held pay, so that the movements name the relay.
	attributesLateIncome bool
	// countsChanges numbers the changes of settings, so that a delayed transaction cannot undo a later one.
	countsChanges bool
}

// getRuleSet returns nil for a version that this release does not implement.
func getRuleSet(version uint32) *ruleSet {
	switch version {
	case 1:
		return &ruleSet{
			version:             1,
			parseTransaction:    parseVersion1Transaction,
			prepareAssignment:   func(*State) {},
			completeAssignment:  (*State).assignByLoad,
			checkStreamLimit:    (*State).checkLifetimeStreamLimit,
			checkRepeatedOrder:  checkVersion1RepeatedOrder,
			relayIDPrice:        freeIDs,
			streamIDPrice:       freeIDs,
			maxRelayID:          MaxRelayIDs,
			maxStakedRelayCount: MaxRelayIDs,
			maxEventBytes:       maxVersion1EventBytes,
		}
	case 2:
		return &ruleSet{
			version:             2,
			activate:            (*State).activateCourtRules,
			parseTransaction:    transaction.ParseAsVersion2,
			prepareAssignment:   (*State).prepareDraw,
			completeAssignment:  (*State).completeDraw,
			checkStreamLimit:    (*State).checkLiveStreamLimit,
			checkRepeatedOrder:  CheckRepeatedOrder,
			relayIDPrice:        relayIDPrice,
			streamIDPrice:       streamIDPrice,
			maxRelayID:          MaxRelayIDs,
			maxStakedRelayCount: MaxStakedRelayCount,
			maxEventBytes:       maxEventBytes,

			carriesRounding:       true,
			reclaimsDuringNotice:  true,
			releasesClosedStreams: true,
			checksRecipients:      true,
			allowsCorrections:     true,
			foldsSponsorNames:     true,
			keepsPreviousKeys:     true,
			recordsReportTimes:    true,
			omitsRejectionReasons: true,
			recordsMovements:      true,
			needsMemberApprovals:  true,
			defersRepeatFees:      true,
		}
	case 3:
		rules := getRuleSet(2)
		rules.version = 3
		rules.activate = (*State).activateRules3
		rules.parseTransaction = transaction.ParseAsVersion3
		rules.defersRepeatFees = false
		rules.extendsUnpaidRequests = true
		rules.retiresKeys = true
		rules.sumsIssuerAudiences = true
		rules.ignoresReusedBatchIDs = true
		rules.datesServiceKeys = true
		rules.keepsLastRelays = true
		rules.excusesOverload = true
		rules.listsUnpaidRelays = true
		rules.pricesServiceByEpoch = true
		rules.countsJoinedEpochsOnce = true
		rules.deductsByCase = true
		rules.correctsGenesisTime = true
		rules.undoesReplacements = true
		rules.exemptsLongAbsences = true
		rules.limitsWaitsForService = true
		rules.keepsSuspensions = true
		rules.datesUnreachableVotes = true
		rules.holdsPayForSuccessors = true
		rules.ignoresRestrictedSentinels = true
		rules.countsWholeUnbondingPeriods = true
		rules.needsFirstKeepalive = true
		rules.skipsCatchUpRounds = true
		rules.recordsStoppedPublishers = true
		rules.attributesLateIncome = true
		rules.countsChanges = true
		return rules
	case 4:
		rules := getRuleSet(3)
		rules.version = 4
		rules.maxRelayID = math.MaxUint32
		rules.maxRequestCount = maxRequestCount
		rules.activate = (*State).activateRules4
		rules.parseTransaction = transaction.ParseAsVersion4
		rules.excusesOverload = false
		return rules
	case 5:
		rules := getRuleSet(4)
		rules.version = 5
		rules.activate = (*State).activateRules5
		rules.parseTransaction = transaction.ParseStrictly
		return rules
	}
	return nil
}

// parseVersion1Transaction admits one later action: ActivateRules. Version 1 nodes saw no action in it and recorded
// nothing, so it changes the meaning of no stored history.
func parseVersion1Transaction(checked transaction.Checked) (transaction.Checked, error) {
	parsed, err := transaction.ParseAsVersion1(checked)
	if err != nil && checked.Body.GetActivateRules() != nil {
		return transaction.ParseAsVersion2(checked)
	}
	return parsed, err
}

// GetRulesVersion returns the version of the rules in force.
func (s *State) GetRulesVersion() uint32 { return s.rules.version }

// GetRequiredRulesVersion returns the highest version that is in force or scheduled.
func (s *State) GetRequiredRulesVersion() uint32 {
	return max(s.rules.version, s.header.NextRulesVersion)
}

// parseTransaction refuses, rather than records, an activation that will be rejected. Otherwise any account could make
// the upgraded nodes of a ledger write a record that the older ones do not.
func (s *State) parseTransaction(checked transaction.Checked) (transaction.Checked, error) {
	parsed, err := s.rules.parseTransaction(checked)
	if activation := parsed.Body.GetActivateRules(); activation != nil {
		err = s.checkActivation(parsed.Signer, activation)
	}
	return parsed, err
}

func (s *State) checkActivation(signer identity.PublicKey, activation *apiv1.ActivateRules) error {
	if err := s.checkAdmin(signer); err != nil {
		return err
	}
	if minVersion := max(s.GetRequiredRulesVersion(), 2); activation.Version < minVersion || activation.Version > MaxRulesVersion {
		return transaction.Reject(transaction.Malformed, "version is %d, expected %d to %d", activation.Version, minVersion, MaxRulesVersion)
	}
	return nil
}

// scheduleRules applies an activation that has passed checkActivation.
func (s *State) scheduleRules(activation *apiv1.ActivateRules) {
	if activation.Version > s.rules.version {
		s.header.NextRulesVersion = activation.Version
	}
}

// activateScheduledRules runs between two epochs, or in any seal before the launch, so no epoch is paid by two versions.
// It waits for a proven beacon key, so that no draw under the new rules uses a key that one dealer may have chosen.
// It passes through each version up to the scheduled one, so each has its conversion and its event.
func (s *State) activateScheduledRules() {
	version := s.header.NextRulesVersion
	if version == 0 || s.beaconState != nil && !beacon.IsUpgradeComplete(s.beaconState) {
		return
	}
	for s.rules.version < version {
		activation := &apiv1.RulesActivation{Version: s.rules.version + 1, Epoch: s.header.Epoch}
		s.emitEvent(&apiv1.Event{Kind: &apiv1.Event_RulesActivated{RulesActivated: activation}})
		s.activateNextRules()
	}
	s.header.NextRulesVersion = 0
}

func (s *State) activateNextRules() {
	s.rules = getRuleSet(s.rules.version + 1)
	s.header.RulesVersion, s.pay = s.rules.version, s.newPayRules()
	s.rules.activate(s)
}

// activateRules3 converts a state of rules 2.
func (s *State) activateRules3() {
	s.retirePreviousKeys()
	s.activateCourtRules3()
	for _, r := range s.relays.elements {
		if r.Record.NoticeEndsAtMs != 0 { // addWithdrawableEpoch now shows a later epoch.
			s.markRelayChanged(r)
		}
	}
}

// activateRules4 converts a state of rules 3.
func (s *State) activateRules4() {
	s.activateEvidence()
	s.activateCourtRules4()
	s.dateClosedStreams()
}

// activateRules5 converts a state of rules 4.
func (s *State) activateRules5() {
	s.court.ActivateRules5()
	s.listDormantRelaysAsAbsent()
	evidence.New(payLedger{s}).ActivateRules5()
	s.activateRunStatus()
}
