package court

import (
	"cmp"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	// maxFlagsPerCase bounds the size of a case. A further flag replaces the one with the least weight, so
	// colluders cannot keep honest backing out of a case.
	maxFlagsPerCase = 8
	// maxSentinelRecordsPerCase bounds the size of a case. One record at its threshold is enough to convict.
	maxSentinelRecordsPerCase = 8
)

// FlagRelay opens a case against a stream peer of the flagger, or backs the open one, and locks a deposit.
// A repeated flag succeeds without effect.
func (c *Court) FlagRelay(flaggerID protocol.RelayID, accusation *apiv1.FlagRelay) (protocol.CaseID, error) {
	accusedID := protocol.RelayID(accusation.GetAccusedId())
	if err := c.checkAccusation(accusedID, accusation.GetCharge(), accusation.GetSamples()); err != nil {
		return 0, err
	}
	openCase := c.caseByAccused[accusedID]
	if findFlag(openCase, flaggerID) != nil {
		return protocol.CaseID(openCase.Id), nil
	}
	flag := &apiv1.Flag{
		FlaggerId: uint32(flaggerID),
		Deposit:   uint64(c.GetFlagDeposit(flaggerID)),
		FiledAtMs: int64(c.now),
		Weight:    c.getFlagWeight(flaggerID),
	}
	if err := c.checkFlagger(flag, accusedID); err != nil {
		return 0, err
	}
	if err := c.policy.checkFlag(flag, accusation); err != nil {
		return 0, err
	}
	if openCase != nil {
		if err := c.reserveFlagCapacity(openCase, flag); err != nil {
			return 0, err
		}
	}
	flag.Accusation = accusation.CloneVT()
	c.addEffect(Effect{Kind: DepositLocked, RelayID: flaggerID, Amount: protocol.Amount(flag.Deposit)})
	c.backedCaseCount[flaggerID]++
	c.policy.chargeFlag()
	return c.amendCase(accusedID, accusation.Charge, func(amended *apiv1.Case) {
		amended.Flags = append(amended.Flags, flag)
	}), nil
}

func (c *Court) checkFlagger(flag *apiv1.Flag, accusedID protocol.RelayID) error {
	flaggerID := protocol.RelayID(flag.FlaggerId)
	flagger, _ := c.ledger.GetRelayStanding(flaggerID)
	switch {
	case flagger.Status != apiv1.RelayStatus_RELAY_STATUS_ACTIVE:
		return transaction.Reject(transaction.Unauthorized, "flagger %d has status %v, expected RELAY_STATUS_ACTIVE", flaggerID, flagger.Status)
	case flaggerID == accusedID || !c.ledger.SharesStream(flaggerID, accusedID):
		return transaction.Reject(transaction.Unauthorized, "flagger %d is not a stream peer of relay %d", flaggerID, accusedID)
	case c.backedCaseCount[flaggerID] >= c.parameters.MaxBackedCases:
		return transaction.Reject(transaction.LimitExceeded, "flagger %d already backs %d open cases, the limit", flaggerID, c.parameters.MaxBackedCases)
	case uint64(flagger.Stake-flagger.LockedDeposits) < flag.Deposit:
		return transaction.Reject(transaction.InsufficientFunds, "flagger %d has unlocked stake %d, and the deposit is %d",
			flaggerID, flagger.Stake-flagger.LockedDeposits, flag.Deposit)
	}
	return nil
}

// reserveFlagCapacity rejects flag, or ensures that the case has capacity for it. It must be the last check.
func (c *Court) reserveFlagCapacity(openCase *apiv1.Case, flag *apiv1.Flag) error {
	// A flag after the jury was ordered adds no information, and could copy the jury's votes for a safe reward.
	if slices.ContainsFunc(openCase.Panels, isJury) {
		return transaction.Reject(transaction.WrongState, "case %d against relay %d already has a jury", openCase.Id, openCase.AccusedId)
	}
	if len(openCase.Flags) < maxFlagsPerCase {
		return nil
	}
	weakest := slices.MinFunc(openCase.Flags, func(first, second *apiv1.Flag) int { return cmp.Compare(first.Weight, second.Weight) })
	if flag.Weight <= weakest.Weight {
		return transaction.Reject(transaction.LimitExceeded, "case %d already has %d flags of at least the weight of flagger %d",
			openCase.Id, maxFlagsPerCase, flag.FlaggerId)
	}
	c.releaseFlag(weakest)
	openCase.Flags = slices.DeleteFunc(openCase.Flags, func(other *apiv1.Flag) bool { return other == weakest })
	return nil
}

// SubmitSentinelRecord opens a case with a sponsor's evidence, or adds the evidence to the open one, and moves the
// case ahead of every flag. A sponsor's later record of the same kind replaces its earlier one.
func (c *Court) SubmitSentinelRecord(sponsorID protocol.SponsorID, record *apiv1.SentinelRecord) (protocol.CaseID, error) {
	accusedID := protocol.RelayID(record.GetAccusedId())
	if err := c.checkAccusation(accusedID, record.GetCharge(), record.GetSamples()); err != nil {
		return 0, err
	}
	if record.Samples.GetMissCount() == 0 && record.Samples.GetUnavailableCount() == 0 {
		return 0, transaction.Reject(transaction.Malformed, "sentinel record against relay %d has miss_count 0 and unavailable_count 0", accusedID)
	}
	if !c.ledger.ServesSponsor(accusedID, sponsorID) {
		return 0, transaction.Reject(transaction.Unauthorized, "relay %d serves no stream of sponsor %d", accusedID, sponsorID)
	}
	recorded := c.caseByAccused[accusedID].GetSentinelEvidence()
	index := slices.IndexFunc(recorded, func(other *apiv1.SentinelEvidence) bool {
		return other.SponsorId == uint32(sponsorID) && isSameKind(other.Record, record)
	})
	if err := c.policy.checkRecord(record, index < 0); err != nil {
		return 0, err
	}
	evidence := &apiv1.SentinelEvidence{SponsorId: uint32(sponsorID), FiledAtMs: int64(c.now), Record: record.CloneVT()}
	return c.amendCase(accusedID, record.Charge, func(amended *apiv1.Case) {
		if index < 0 {
			amended.SentinelEvidence = append(amended.SentinelEvidence, evidence)
		} else {
			amended.SentinelEvidence[index] = evidence
		}
	}), nil
}

func isSameKind(first, second *apiv1.SentinelRecord) bool {
	return first.Charge == second.Charge && first.HasPathFaults == second.HasPathFaults
}

func rejectRecordCount(accusedID uint32) error {
	return transaction.Reject(transaction.LimitExceeded, "the case against relay %d has %d sentinel records, the limit", accusedID, maxSentinelRecordsPerCase)
}

// OpenAvailabilityCase asks a jury to examine a relay that the ledger has not heard from.
// It has no effect while the open case against the relay already has absence evidence.
func (c *Court) OpenAvailabilityCase(accusedID protocol.RelayID, evidence *apiv1.AbsenceEvidence) (protocol.CaseID, error) {
	if err := c.checkAccusation(accusedID, apiv1.Charge_CHARGE_UNAVAILABLE, nil); err != nil {
		return 0, err
	}
	if openCase := c.caseByAccused[accusedID]; openCase.GetAbsenceEvidence() != nil {
		return protocol.CaseID(openCase.Id), nil
	}
	return c.amendCase(accusedID, apiv1.Charge_CHARGE_UNAVAILABLE, func(amended *apiv1.Case) {
		amended.AbsenceEvidence = evidence.CloneVT()
	}), nil
}

func (c *Court) checkAccusation(accusedID protocol.RelayID, charge apiv1.Charge, samples *apiv1.SampleSummary) error {
	accused, exists := c.ledger.GetRelayStanding(accusedID)
	switch {
	case charge != apiv1.Charge_CHARGE_DROPPING && charge != apiv1.Charge_CHARGE_UNAVAILABLE:
		return transaction.Reject(transaction.Malformed, "charge is %v, expected CHARGE_DROPPING or CHARGE_UNAVAILABLE", charge)
	case !exists:
		return transaction.Reject(transaction.NotFound, "accused relay %d does not exist", accusedID)
	case accused.Status == apiv1.RelayStatus_RELAY_STATUS_EJECTED || accused.Status == apiv1.RelayStatus_RELAY_STATUS_WITHDRAWN:
		return transaction.Reject(transaction.WrongState, "accused relay %d has status %v", accusedID, accused.Status)
	}
	return checkSamples(samples)
}

// checkSamples accepts nil. It rejects unknown fields, through which a signer could store any amount of data.
func checkSamples(samples *apiv1.SampleSummary) error {
	switch {
	case samples == nil:
		return nil
	case samples.MissCount > samples.SampleCount:
		return transaction.Reject(transaction.Malformed, "miss_count %d exceeds sample_count %d", samples.MissCount, samples.SampleCount)
	case len(samples.Commitment) != 0 && len(samples.Commitment) != len(protocol.Hash{}):
		return transaction.Reject(transaction.Malformed, "commitment has %d bytes, expected %d", len(samples.Commitment), len(protocol.Hash{}))
	case len(samples.ProtoReflect().GetUnknown()) != 0:
		return transaction.Reject(transaction.Malformed, "samples have %d bytes of unknown fields", len(samples.ProtoReflect().GetUnknown()))
	}
	return nil
}

// amendCase applies amend to the open case against the accused, after opening one if there is none.
func (c *Court) amendCase(accusedID protocol.RelayID, charge apiv1.Charge, amend func(*apiv1.Case)) protocol.CaseID {
	openCase, wasOpen := c.caseByAccused[accusedID]
	if !wasOpen {
		openCase = c.createCase(accusedID, charge)
	}
	hadEvidence := hasEvidence(openCase)
	amend(openCase)
	// The more severe charge prevails, so a colluder cannot shield a dropper by accusing it of unavailability first.
	if charge == apiv1.Charge_CHARGE_DROPPING {
		openCase.Charge = charge
	}
	c.policy.reviseCase(openCase, hadEvidence)
	c.indexCase(openCase)
	c.markChanged(openCase)
	if !wasOpen {
		c.emitEvent(openCase, &apiv1.Event{Kind: &apiv1.Event_CaseOpened{CaseOpened: openCase.CloneVT()}})
	}
	return protocol.CaseID(openCase.Id)
}

func (c *Court) createCase(accusedID protocol.RelayID, charge apiv1.Charge) *apiv1.Case {
	c.lastCaseID++
	record := c.pruneRecord(accusedID)
	created := &apiv1.Case{
		Id:                   uint64(c.lastCaseID),
		AccusedId:            uint32(accusedID),
		Charge:               charge,
		OpenedAtMs:           int64(c.now),
		PriorCaseCount:       uint32(len(record.GetCaseTimesMs())),
		PriorSuspensionCount: uint32(len(record.GetSuspensionTimesMs())),
	}
	if created.PriorSuspensionCount > 0 {
		created.FirstSuspensionAtMs = record.SuspensionTimesMs[0]
	}
	c.cases[c.lastCaseID], c.caseByAccused[accusedID] = created, created
	c.addEffect(newCaseEffect(CaseOpened, created))
	if c.parameters.ScreeningSize > 0 {
		c.enqueueCase(created, apiv1.PanelKind_PANEL_KIND_SCREENING)
	} else {
		c.enqueueCase(created, apiv1.PanelKind_PANEL_KIND_FIRST_JURY)
	}
	return created
}
