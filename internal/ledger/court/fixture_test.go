package court_test

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

const (
	relayCount   = 2000
	initialStake = 1000
	epochLength  = 60 * time.Second
	roundLength  = time.Second

	guilty      = apiv1.Finding_FINDING_GUILTY
	innocent    = apiv1.Finding_FINDING_INNOCENT
	unavailable = apiv1.Finding_FINDING_UNAVAILABLE
	chronic     = apiv1.Finding_FINDING_CHRONICALLY_UNAVAILABLE
	abstain     = apiv1.Finding_FINDING_ABSTAIN
)

// fixture is a court on a minimal ledger in which every two relays are stream peers, except for isolatedID.
type fixture struct {
	*court.Court
	t          require.TestingT
	parameters *apiv1.Parameters
	round      protocol.Round
	now        protocol.Timestamp

	relays                map[protocol.RelayID]*court.RelayStanding
	balances              map[protocol.RelayID]protocol.Amount
	sentinelDeliveries    uint64
	deliveries            uint64
	longestDeadline       time.Duration
	unconfirmedDeliveries uint64
	fastestRate           uint64
	rulesVersion          uint32
	outageAt              protocol.Timestamp
	isolatedID            protocol.RelayID
	closedCases           map[protocol.CaseID]*apiv1.Case
	openCaseIDs           map[protocol.RelayID]protocol.CaseID
}

func newParameters() *apiv1.Parameters {
	return &apiv1.Parameters{
		EpochMs: epochLength.Milliseconds(), RoundMs: roundLength.Milliseconds(),
		MinStake: initialStake, UnbondingEpochs: 4, Court: court.NewDefaultParameters(initialStake),
	}
}

// newFixture returns a court under rules 1.
func newFixture(t require.TestingT) *fixture {
	f := &fixture{
		t: t, parameters: newParameters(), now: 1_000_000, deliveries: 100_000_000,
		relays: map[protocol.RelayID]*court.RelayStanding{}, balances: map[protocol.RelayID]protocol.Amount{},
		closedCases: map[protocol.CaseID]*apiv1.Case{}, openCaseIDs: map[protocol.RelayID]protocol.CaseID{},
	}
	f.Court = court.New(f.parameters, f)
	for relayID := protocol.RelayID(1); relayID <= relayCount; relayID++ {
		f.relays[relayID] = &court.RelayStanding{Status: apiv1.RelayStatus_RELAY_STATUS_ACTIVE, Stake: initialStake}
	}
	f.SetMembership(newMembership(1, relayCount))
	f.advanceRounds(1)
	return f
}

func newRules2Fixture(t require.TestingT) *fixture {
	f := newFixture(t)
	f.ActivateRules2(false)
	return f
}

func newMembership(epoch uint64, memberCount uint32) *apiv1.Membership {
	membership := &apiv1.Membership{Epoch: epoch}
	for index := range memberCount {
		membership.RelayIds, membership.Stakes = append(membership.RelayIds, index+1), append(membership.Stakes, initialStake)
	}
	return membership
}

func (f *fixture) GetRelayStanding(relayID protocol.RelayID) (court.RelayStanding, bool) {
	if f.relays[relayID] == nil {
		return court.RelayStanding{}, false
	}
	standing := *f.relays[relayID]
	standing.DepositLimit = standing.Stake
	return standing, true
}

func (f *fixture) SharesStream(firstID, secondID protocol.RelayID) bool {
	return firstID != f.isolatedID && secondID != f.isolatedID
}

func (f *fixture) ServesSponsor(relayID protocol.RelayID, _ protocol.SponsorID) bool {
	return relayID != f.isolatedID
}

func (f *fixture) GetDeliveriesPerEpoch() uint64 { return f.deliveries }

func (f *fixture) GetSentinelDeliveriesPerEpoch() uint64 { return f.sentinelDeliveries }

func (f *fixture) GetSponsorDeliveriesPerEpoch(protocol.SponsorID) uint64 { return f.deliveries / 2 }

func (f *fixture) SumUnconfirmedDeliveries() uint64 { return f.unconfirmedDeliveries }

func (f *fixture) GetFastestRate(protocol.RelayID) uint64 { return f.fastestRate }

func (f *fixture) GetLongestDeadline(protocol.RelayID) time.Duration { return f.longestDeadline }

func (f *fixture) GetRulesVersion() uint32 { return f.rulesVersion }

func (f *fixture) GetLastSharedOutageTime(protocol.RelayID) protocol.Timestamp { return f.outageAt }

func (*fixture) ListExemptPeriods(protocol.RelayID) []*apiv1.DowntimePeriod { return nil }

func (f *fixture) applyEffects() {
	for _, effect := range f.TakeEffects() {
		relay := f.relays[effect.RelayID]
		switch effect.Kind {
		case court.DepositLocked:
			relay.LockedDeposits += effect.Amount
		case court.DepositUnlocked:
			relay.LockedDeposits -= effect.Amount
		case court.DepositForfeited, court.StakeSlashed:
			require.LessOrEqual(f.t, effect.Amount, relay.Stake)
			relay.Stake -= effect.Amount
		case court.SeatFeePaid, court.RewardPaid:
			f.balances[effect.RelayID] += effect.Amount
		case court.CaseOpened:
			require.Zero(f.t, f.openCaseIDs[effect.RelayID], "relay %d has two open cases", effect.RelayID)
			f.openCaseIDs[effect.RelayID] = effect.CaseID
		case court.CaseClosed:
			delete(f.openCaseIDs, effect.RelayID)
			if court.IsEjection(effect.Verdict) {
				relay.Status, relay.Service = apiv1.RelayStatus_RELAY_STATUS_EJECTED, court.ServiceEnded
			}
		}
		require.LessOrEqual(f.t, relay.LockedDeposits, relay.Stake)
	}
}

func (f *fixture) FlagRelay(flaggerID protocol.RelayID, accusation *apiv1.FlagRelay) (protocol.CaseID, error) {
	defer f.applyEffects()
	return f.Court.FlagRelay(flaggerID, accusation)
}

func (f *fixture) SubmitSentinelRecord(sponsorID protocol.SponsorID, record *apiv1.SentinelRecord) (protocol.CaseID, error) {
	defer f.applyEffects()
	return f.Court.SubmitSentinelRecord(sponsorID, record)
}

func (f *fixture) CastVote(jurorID protocol.RelayID, ballot *apiv1.CastVote) error {
	defer f.applyEffects()
	return f.Court.CastVote(jurorID, ballot)
}

func (f *fixture) sealRound() {
	f.round, f.now = f.round+1, f.now.Add(roundLength)
	f.SealRound(f.round, f.now)
	f.applyEffects()
}

func (f *fixture) revealRound() {
	f.RevealRound(f.round, sha256.Sum256(fmt.Append(nil, f.round)))
}

func (f *fixture) advanceRounds(count int) {
	for range count {
		f.sealRound()
		f.revealRound()
	}
}

func (f *fixture) takeChanges() []protocol.CaseID {
	changes := f.TakeChanges()
	for _, event := range changes.Events {
		if closed := event.GetCaseClosed(); closed != nil {
			f.closedCases[protocol.CaseID(closed.Id)] = closed
		}
	}
	return changes.CaseIDs
}

// findCase returns a case whether it is open or closed.
func (f *fixture) findCase(caseID protocol.CaseID) *apiv1.Case {
	f.takeChanges()
	if closed := f.closedCases[caseID]; closed != nil {
		return closed
	}
	return f.GetCase(caseID)
}

func newFlag(accusedID protocol.RelayID) *apiv1.FlagRelay {
	return &apiv1.FlagRelay{AccusedId: uint32(accusedID), Charge: apiv1.Charge_CHARGE_DROPPING}
}

func newSentinelRecord(accusedID protocol.RelayID) *apiv1.SentinelRecord {
	return &apiv1.SentinelRecord{
		AccusedId: uint32(accusedID), Charge: apiv1.Charge_CHARGE_DROPPING,
		Samples: &apiv1.SampleSummary{SampleCount: 400, MissCount: 40, LogEvidenceMillis: rules.RecordLogEvidenceMillis},
	}
}

func newBallot(record *apiv1.Case, finding apiv1.Finding, observedLoss bool) *apiv1.CastVote {
	return &apiv1.CastVote{
		CaseId: record.Id, PanelIndex: uint32(len(record.Panels) - 1), Finding: finding, ObservedLoss: observedLoss,
		Samples: &apiv1.SampleSummary{Commitment: make([]byte, 32), MessageCount: 99},
	}
}

func (f *fixture) flagRelay(flaggerID, accusedID protocol.RelayID) protocol.CaseID {
	caseID, err := f.FlagRelay(flaggerID, newFlag(accusedID))
	require.NoError(f.t, err)
	return caseID
}

// castVotes votes exactly seatCount of the current panel's remaining seats, unless the panel ends first.
func (f *fixture) castVotes(caseID protocol.CaseID, seatCount uint32, finding apiv1.Finding, observedLoss bool) {
	record := f.GetCase(caseID)
	panel := court.GetCurrentPanel(record)
	for _, holderID := range panel.Seats {
		jurorID := protocol.RelayID(holderID)
		if record.Status != apiv1.CaseStatus_CASE_STATUS_VOTING {
			return
		}
		if heldCount := court.CountSeats(panel, jurorID); heldCount <= seatCount && !court.HasVoted(panel, jurorID) {
			require.NoError(f.t, f.CastVote(jurorID, newBallot(record, finding, observedLoss)))
			seatCount -= heldCount
		}
	}
	require.Zero(f.t, seatCount)
}

// startJury returns a case whose flag has passed the screening and whose first jury is seated.
func (f *fixture) startJury(flaggerID, accusedID protocol.RelayID) protocol.CaseID {
	caseID := f.flagRelay(flaggerID, accusedID)
	f.advanceRounds(1)
	f.castVotes(caseID, f.parameters.Court.ScreeningSize, guilty, true)
	f.advanceRounds(1)
	require.Equal(f.t, apiv1.PanelKind_PANEL_KIND_FIRST_JURY, court.GetCurrentPanel(f.GetCase(caseID)).Kind)
	return caseID
}

// loseFlag has a screening panel dismiss a flag.
func (f *fixture) loseFlag(flaggerID, accusedID protocol.RelayID) {
	caseID := f.flagRelay(flaggerID, accusedID)
	f.advanceRounds(1)
	f.castVotes(caseID, f.parameters.Court.ScreeningSize, innocent, false)
	require.Equal(f.t, apiv1.Verdict_VERDICT_DISMISSED, f.findCase(caseID).Verdict)
}

func (f *fixture) sumMoney() protocol.Amount {
	total := f.GetTreasury()
	for relayID, relay := range f.relays {
		total += relay.Stake + f.balances[relayID]
	}
	return total
}
