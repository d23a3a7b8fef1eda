package court_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
)

// newRules4Fixture returns a court whose pool is too small for all the cases of runRandomRound.
func newRules4Fixture(t require.TestingT, deliveries uint64) *fixture {
	f := newRules2Fixture(t)
	f.rulesVersion, f.deliveries = 4, deliveries
	f.ActivateRules3()
	f.ActivateRules4(false)
	return f
}

// runRandomRound accuses a few relays again and again, and votes on their panels. The court may reject any of that.
func (f *fixture) runRandomRound(random *rand.Rand) {
	const accusedCount = 12
	accusedID, nowMs := protocol.RelayID(1+random.IntN(accusedCount)), int64(f.now)
	hint := &apiv1.SamplingHint{IsTotal: random.IntN(3) > 0, IsMostlyDown: random.IntN(3) == 0, IsLate: random.IntN(6) == 0, IsAged: random.IntN(6) == 0}
	switch record := newSentinelRecord(accusedID); random.IntN(30) {
	case 0, 1, 2:
		_, _ = f.FlagRelay(protocol.RelayID(100+random.IntN(relayCount-100)), newFlag(accusedID))
	case 3, 4:
		record.Charge, record.HasPathFaults, record.Samples.Hint = apiv1.Charge_CHARGE_UNAVAILABLE, true, hint
		_, _ = f.SubmitSentinelRecord(1, record)
	case 5:
		if random.IntN(2) == 0 {
			record.Charge, record.Samples.Downtime = apiv1.Charge_CHARGE_UNAVAILABLE, &apiv1.DowntimePeriod{StartedAtMs: nowMs - 5000, EndedAtMs: nowMs, DownMs: 500}
		}
		_, _ = f.SubmitSentinelRecord(1, record)
	case 6, 7, 8:
		f.ChargeAuditBudget(1, random.Uint64N(f.deliveries/500), true)
	case 9:
		f.relays[accusedID].Status, f.relays[accusedID].Service = apiv1.RelayStatus_RELAY_STATUS_ACTIVE, court.ServiceActive
	}
	for _, record := range f.ListCases() {
		if record.Status != apiv1.CaseStatus_CASE_STATUS_VOTING || random.IntN(15) > 0 {
			continue
		}
		panel, finding := court.GetCurrentPanel(record), []apiv1.Finding{innocent, innocent, unavailable, unavailable, guilty, abstain}[random.IntN(6)]
		for _, jurorID := range panel.Seats[:len(panel.Seats)-random.IntN(3)] {
			ballot := newBallot(record, finding, random.IntN(2) == 0)
			if ballot.Samples.MessageCount = random.Uint32N(panel.SeatMessageBudget + 1); finding == unavailable {
				ballot.Samples.Downtime = &apiv1.DowntimePeriod{StartedAtMs: panel.DrawnAtMs, EndedAtMs: nowMs}
			}
			_ = f.CastVote(protocol.RelayID(jurorID), ballot)
		}
	}
	f.advanceRounds(1)
}

// Members attest the hash of their state, so it must not depend on the release. This file gives the same hashes at commit 77964582.
func TestRules4GiveTheStatesOfTheirRelease(t *testing.T) {
	for deliveries, expected := range map[uint64]string{
		500_000:    "cff5fa938ab73007",
		4_000_000:  "99b3ad62ec985fd0",
		40_000_000: "3b2a699bb1fc5656",
	} {
		f, random, hash := newRules4Fixture(t, deliveries), rand.New(rand.NewPCG(deliveries, 0)), sha256.New()
		for range 3000 {
			f.runRandomRound(random)
			snapshot := f.Snapshot()
			snapshot.Memberships = nil
			encoded, err := snapshot.MarshalVT()
			require.NoError(t, err)
			hash.Write(encoded)
		}
		require.Equal(t, expected, fmt.Sprintf("%.8x", hash.Sum(nil)), "%d deliveries", deliveries)
	}
}

// Cases stay open across the activation. One of two courts answers queries, and is restored from a snapshot now and then.
func TestRules5DependOnNoSnapshotOrQuery(t *testing.T) {
	for _, deliveries := range []uint64{500_000, 4_000_000, 40_000_000} {
		plain, restored := newRules4Fixture(t, deliveries), newRules4Fixture(t, deliveries)
		plainRandom, restoredRandom := rand.New(rand.NewPCG(deliveries, 1)), rand.New(rand.NewPCG(deliveries, 1))
		for round := range 1500 {
			if round == 300 {
				plain.ActivateRules5()
				restored.ActivateRules5()
			}
			plain.runRandomRound(plainRandom)
			restored.runRandomRound(restoredRandom)
			if restored.GetAuditAllowance(1); round%25 == 0 {
				require.True(t, plain.Snapshot().EqualVT(restored.Snapshot()), "round %d", round)
				var err error
				restored.Court, err = court.Restore(restored.parameters, restored, restored.Snapshot())
				require.NoError(t, err)
			}
		}
	}
}
