package court_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
)

// activeRelayCount is small, so that random operations collide and jurors hold several seats.
const activeRelayCount = 12

// drawOperation returns a random call that has the same effect on any two equal courts.
func drawOperation(t *rapid.T) func(*fixture) {
	firstID := protocol.RelayID(rapid.IntRange(1, activeRelayCount).Draw(t, "first relay"))
	secondID := protocol.RelayID(rapid.IntRange(1, activeRelayCount).Draw(t, "second relay"))
	count := rapid.IntRange(1, 40).Draw(t, "count")
	finding := rapid.SampledFrom([]apiv1.Finding{guilty, guilty, guilty, innocent, innocent, unavailable, chronic, abstain}).Draw(t, "finding")
	flagRelay := func(f *fixture) { _, _ = f.FlagRelay(firstID, newFlag(secondID)) }
	castVotes := func(f *fixture) {
		for _, record := range f.ListCases() {
			for jurorID := min(firstID, secondID); jurorID <= max(firstID, secondID)+4; jurorID++ {
				ballot := newBallot(record, finding, count > 10)
				if record.RulesVersion >= 2 && finding == unavailable {
					ballot.Samples.Downtime, ballot.IsUnreachable = f.getRecentOutage(time.Duration(count)*3*time.Second), count%2 == 0 && record.RulesVersion < 4
				}
				_ = f.CastVote(jurorID, ballot)
			}
		}
	}
	return rapid.SampledFrom([]func(*fixture){
		flagRelay, flagRelay, castVotes, castVotes, castVotes,
		func(f *fixture) { f.advanceRounds(1) },
		func(f *fixture) { f.advanceRounds(count) },
		func(f *fixture) { f.sealRound() },
		func(f *fixture) {
			if relay := f.relays[secondID]; f.Snapshot().PanelBudget != nil && relay.Service != court.ServiceEnded {
				if relay.Service = court.Service(count % 3); relay.Service != court.ServiceActive {
					f.InterruptCase(secondID)
				}
			}
		},
		func(f *fixture) { f.sealRound(); f.SetMembership(newMembership(uint64(f.round), activeRelayCount)) },
		func(f *fixture) {
			record := newSentinelRecord(secondID)
			if f.rulesVersion >= 4 && count%4 > 0 {
				record.Charge, record.HasPathFaults = apiv1.Charge_CHARGE_UNAVAILABLE, count%4 > 1
				f.ChargeAuditBudget(protocol.SponsorID(count%3), uint64(count*1000), count%2 == 0)
				record.Samples.Downtime = f.getRecentOutage(time.Duration(count) * time.Second)
			}
			_, _ = f.SubmitSentinelRecord(protocol.SponsorID(count), record)
		},
	}).Draw(t, "operation")
}

// hasEjectingMajority recounts the seats of a closed case without the court's tally.
func hasEjectingMajority(closed *apiv1.Case) bool {
	countSeats := func(panel *apiv1.Panel) (seatCount int) {
		for _, holderID := range panel.Seats {
			for _, vote := range panel.Votes {
				if vote.JurorId == holderID && (vote.Ballot.Finding == guilty || vote.Ballot.Finding == chronic || vote.ExceedsExcusedDowntime) {
					seatCount++
				}
			}
		}
		return seatCount
	}
	last := court.GetCurrentPanel(closed)
	if len(last.GetSeats()) != 21 || countSeats(last) < 11 {
		return false
	}
	for _, earlier := range closed.Panels[:len(closed.Panels)-1] {
		if len(earlier.Seats) == 21 && countSeats(earlier) >= 11 {
			return true
		}
	}
	return countSeats(last) >= 14 || countSeats(last) >= 13 && len(closed.PriorDowntime) > 0
}

func countFlags(cases []*apiv1.Case) (flagCount int) {
	for _, record := range cases {
		flagCount += len(record.Flags)
	}
	return flagCount
}

func TestMajorityCheckerRejectsABareMajority(t *testing.T) {
	f := newFixture(t)
	caseID := f.startJury(flaggerID, accusedID)
	f.castVotes(caseID, 13, guilty, true)
	require.False(t, hasEjectingMajority(f.GetCase(caseID)))
}

func TestInvariantsHoldAndSnapshotsAreComplete(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original, restored := newFixture(t), newFixture(t)
		deliveries := rapid.SampledFrom([]uint64{0, 300_000, 3_000_000, 100_000_000}).Draw(t, "deliveries")
		for _, f := range []*fixture{original, restored} {
			f.deliveries = deliveries
			f.SetMembership(newMembership(2, activeRelayCount))
			f.advanceRounds(2)
		}
		hasEvidence := false
		activationStep := rapid.SampledFrom([]int{0, 0, 30, -1}).Draw(t, "activation step")
		rules4Delay := rapid.SampledFrom([]int{0, 0, 15, 60}).Draw(t, "steps before rules 4")
		hasRules5 := rapid.Bool().Draw(t, "rules 5")
		for step := range 60 {
			for _, f := range []*fixture{original, restored} {
				if step == activationStep {
					f.ActivateRules2(false)
					f.applyEffects()
				}
				if step == activationStep+rules4Delay && activationStep >= 0 {
					f.ActivateRules3()
					f.ActivateRules4(false)
					f.rulesVersion = 4
					if hasRules5 {
						f.ActivateRules5()
						f.rulesVersion = 5
					}
					f.applyEffects()
				}
			}
			operation := drawOperation(t)
			previousCases := original.Snapshot().OpenCases
			previousCommitted, _ := original.GetAuditBudget()
			original.takeChanges()
			operation(original)
			changedIDs := original.takeChanges()
			for _, previous := range previousCases {
				if caseID := protocol.CaseID(previous.Id); !previous.EqualVT(original.GetCase(caseID)) {
					require.Contains(t, changedIDs, caseID, "watchers must learn of every change")
				}
			}
			operation(restored)
			snapshot := restored.Snapshot()
			require.True(t, snapshot.EqualVT(original.Snapshot()))
			var err error
			restored.Court, err = court.Restore(restored.parameters, restored, snapshot)
			require.NoError(t, err)

			hasEvidence = hasEvidence || slices.ContainsFunc(snapshot.OpenCases, func(record *apiv1.Case) bool { return len(record.SentinelEvidence) > 0 })
			if committed, limit := original.GetAuditBudget(); !hasEvidence && committed > limit {
				addedFlagCount := max(0, countFlags(snapshot.OpenCases)-countFlags(previousCases))
				require.Nil(t, snapshot.PanelBudget, "nothing exceeds the budget of rules 2")
				require.LessOrEqual(t, committed, previousCommitted+uint64(addedFlagCount), "only evidence and a flag's own message may exceed the budget")
			}
			require.EqualValues(t, relayCount*initialStake, original.sumMoney())
			require.LessOrEqual(t, original.GetTreasury(), protocol.Amount(relayCount*initialStake))
		}
		for _, relay := range original.relays {
			if relay.Service != court.ServiceEnded {
				relay.Service = court.ServiceActive
			}
		}
		original.advanceRounds(30 * int(epochLength/roundLength))
		require.Zero(t, original.GetOpenCaseCount())
		original.findCase(0)
		for _, closed := range original.closedCases {
			require.True(t, !court.IsEjection(closed.Verdict) || hasEjectingMajority(closed), "case %v", closed)
		}
		for relayID := range protocol.RelayID(activeRelayCount) {
			require.Zero(t, original.relays[relayID+1].LockedDeposits)
		}
	})
}
