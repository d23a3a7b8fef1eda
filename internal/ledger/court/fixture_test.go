package court_test

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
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

	relays             map[protocol.RelayID]*court.RelayStanding
	balances           map[protocol.RelayID]protocol.Amount
	sentinelDeliveries uint64
	deliveries         uint64
	outageAt           protocol.Timestamp
	isolatedID         protocol.RelayID
	closedCases        map[protocol.CaseID]*apiv1.Case
	openAccusals       map[protocol.RelayID]bool
}

func newParameters() *apiv1.Parameters {
	return &apiv1.Parameters{
		EpochMs: epochLength.Milliseconds(), RoundMs: roundLength.Milliseconds(),
		MinStake: initialStake, UnbondingEpochs: 4, Court: court.NewDefaultParameters(initialStake),
	}
}

func newFixture(t require.TestingT) *fixture {
	f := &fixture{
		t: t, parameters: newParameters(), now: 1_000_000, deliveries: 100_000_000,
		relays: map[protocol.RelayID]*court.RelayStanding{}, balances: map[protocol.RelayID]protocol.Amount{},
		closedCases: map[protocol.CaseID]*apiv1.Case{}, openAccusals: map[protocol.RelayID]bool{},
	}
	f.Court = court.New(f.parameters, f)
	for relayID := protocol.RelayID(1); relayID <= relayCount; relayID++ {
		f.relays[relayID] = &court.RelayStanding{Status: apiv1.RelayStatus_RELAY_STATUS_ACTIVE, Stake: initialStake}
	}
	f.SetMembership(newMembership(1, relayCount))
	f.advanceRounds(1)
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
	return *f.relays[relayID], true
}

func (f *fixture) SharesStream(firstID, secondID protocol.RelayID) bool {
	return firstID != f.isolatedID && secondID != f.isolatedID
}

func (f *fixture) ServesSponsor(relayID protocol.RelayID, _ protocol.SponsorID) bool {
	return relayID != f.isolatedID
}

func (f *fixture) GetDeliveriesPerEpoch() uint64 { return f.deliveries }

func (f *fixture) GetSentinelDeliveriesPerEpoch() uint64 { return f.sentinelDeliveries }

func (f *fixture) GetLastSharedOutageTime() protocol.Timestamp { return f.outageAt }

func (f *fixture) LockDeposit(relayID protocol.RelayID, amount protocol.Amount) {
	f.relays[relayID].LockedDeposits += amount
	require.LessOrEqual(f.t, f.relays[relayID].LockedDeposits, f.relays[relayID].Stake)
}

func (f *fixture) UnlockDeposit(relayID protocol.RelayID, amount protocol.Amount) {
	require.LessOrEqual(f.t, amount, f.relays[relayID].LockedDeposits)
	f.relays[relayID].LockedDeposits -= amount
}

func (f *fixture) DebitStake(relayID protocol.RelayID, amount protocol.Amount) {
	require.LessOrEqual(f.t, amount, f.relays[relayID].Stake-f.relays[relayID].LockedDeposits)
	f.relays[relayID].Stake -= amount
}

func (f *fixture) CreditOwner(relayID protocol.RelayID, amount protocol.Amount) {
	f.balances[relayID] += amount
}

func (f *fixture) OpenCase(accusedID protocol.RelayID, _ protocol.CaseID) {
	require.False(f.t, f.openAccusals[accusedID], "relay %d has two open cases", accusedID)
	f.openAccusals[accusedID] = true
}

func (f *fixture) CloseCase(accusedID protocol.RelayID, verdict apiv1.Verdict) {
	delete(f.openAccusals, accusedID)
	if court.IsEjection(verdict) {
		f.relays[accusedID].Status = apiv1.RelayStatus_RELAY_STATUS_EJECTED
	}
}

func (f *fixture) sealRound() {
	f.round, f.now = f.round+1, f.now.Add(roundLength)
	f.SealRound(f.round, f.now)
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

// findCase returns a case whether it is open or closed.
func (f *fixture) findCase(caseID protocol.CaseID) *apiv1.Case {
	for _, event := range f.TakeChanges().Events {
		if closed := event.GetCaseClosed(); closed != nil {
			f.closedCases[protocol.CaseID(closed.Id)] = closed
		}
	}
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
		Samples: &apiv1.SampleSummary{SampleCount: 400, MissCount: 40},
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
