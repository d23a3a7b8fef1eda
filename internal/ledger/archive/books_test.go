package archive_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/archive"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

var accountKeys = []identity.PublicKey{statetest.Admin.Public(), statetest.Sponsor.Public(), statetest.Owner.Public()}

// recordedLedger is a state with its history, and with the true holdings of accountKeys over time.
type recordedLedger struct {
	*state.State
	outcomes []*apiv1.Outcome
	// samples[i].holdings are those after every movement before samples[i].timeMs.
	samples []holdingSample
}

type holdingSample struct {
	timeMs   int64
	holdings map[identity.PublicKey]figures.Holdings
}

func (l *recordedLedger) addOutcome(outcome state.Outcome) {
	l.outcomes = append(l.outcomes, (&apiv1.Outcome{Events: outcome.Events}).CloneVT())
}

func (l *recordedLedger) GetState() *state.State { return l.State }

func (l *recordedLedger) ApplyPresence(ids []protocol.RelayID, date *apiv1.ReportDate, downtimes []*apiv1.ReportedDowntime) {
	if l.GetRulesVersion() >= state.SightingsRulesVersion {
		l.addOutcome(l.RecordPresence(ids))
		return
	}
	l.addOutcome(l.RecordDatedPresence(ids, date, downtimes...))
}

func (l *recordedLedger) ApplyBody(signer identity.PrivateKey, body *apiv1.TransactionBody) {
	if samples := body.GetCastVote().GetSamples(); samples != nil { // Only a vote with a commitment earns a fee.
		samples.Commitment = make([]byte, sha256.Size)
	}
	l.addOutcome(l.ApplyTransaction(signer.Public(), body))
}

func (l *recordedLedger) ApplyReveal() {
	outcome, _ := l.RevealRound(l.GetRevealedRound()+1, sha256.Sum256(fmt.Append(nil, l.GetRevealedRound())))
	l.addOutcome(outcome)
}

func (l *recordedLedger) ApplySeal(now protocol.Timestamp, _ bool) {
	if next := l.GetTime() + 1; l.GetRulesVersion() >= 2 && now >= next && l.GetNextEpochEnd() != next {
		sample := holdingSample{int64(next), map[identity.PublicKey]figures.Holdings{}}
		for _, key := range accountKeys {
			sample.holdings[key] = figures.GetHoldings(l.State, key)
		}
		l.samples = append(l.samples, sample)
	}
	l.addOutcome(l.SealRound(now))
}

func (*recordedLedger) GetRootHash(uint64) (protocol.Hash, error) { return protocol.Hash{}, nil }

func (l *recordedLedger) ScanRecords(startIndex, endIndex uint64, visit func(uint64, []byte) error) (err error) {
	for index := startIndex; index < endIndex && err == nil; index++ {
		encoded, _ := l.outcomes[index].MarshalVT()
		record, _ := (&apiv1.HistoryRecord{Outcome: encoded}).MarshalVT()
		err = visit(index, record)
	}
	return err
}

func (l *recordedLedger) listMovements() (movements []*apiv1.Movement) {
	for _, outcome := range l.outcomes {
		for _, event := range outcome.Events {
			movements = append(movements, event.GetMoneyMoved().GetMovements()...)
		}
	}
	return movements
}

// recordRandomHistory ends with a settlement. A history of version 1 activates rules 2 on the way.
func recordRandomHistory(t *testing.T, seed uint64, version uint32) *recordedLedger {
	initial := statetest.NewGenesis(20 * time.Second)
	initial.FormatVersion, initial.Parameters.RoundMs = version, 500
	created, err := state.New(initial)
	require.NoError(t, err)
	ledger := &recordedLedger{State: created}
	workload := statetest.NewWorkload(ledger, seed)
	workload.AddRules2Steps()
	if version >= 3 {
		workload.AddRules3Steps()
	}
	workload.Populate()
	for round := range 900 {
		if round == 400 {
			ledger.ApplyBody(statetest.Admin, &apiv1.TransactionBody{
				RequestId: make([]byte, 16), ExpiresAtMs: int64(ledger.GetTime()),
				Action: &apiv1.TransactionBody_ActivateRules{ActivateRules: &apiv1.ActivateRules{Version: 2}},
			})
		}
		workload.RunRound()
	}
	for ledger.GetStatus().OpenCaseCount > 0 && len(ledger.outcomes) < 20_000 { // No fee may follow the settlement.
		ledger.ApplySeal(ledger.GetTime()+1, false)
	}
	ledger.ApplySeal(ledger.GetNextEpochEnd(), false)
	return ledger
}

func TestBooksOfRandomHistoriesReconcile(t *testing.T) {
	var movementKinds sync.Map
	t.Cleanup(func() {
		for _, kind := range []string{"CHARGE", "REFUND", "PAY_FORFEIT", "PAY_WITHHOLDING", "SLASH", "SEAT_FEE", "DOWNTIME_DEDUCTION"} {
			_, hasOccurred := movementKinds.Load("MOVEMENT_KIND_" + kind)
			require.True(t, hasOccurred, kind)
		}
	})
	for seed := range uint64(18) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			version := uint32(1 + seed%2)
			if seed >= 12 {
				version = 3
			}
			ledger, fs := recordRandomHistory(t, seed, version), vfs.NewMem()
			recordCount := uint64(len(ledger.outcomes))
			first, closeFirst := openArchive(t, fs, ledger)
			first.Enqueue(0, recordCount/4)
			require.NoError(t, first.WaitUntilCurrent(t.Context()))
			require.NoError(t, first.Flush())
			closeFirst()
			books, closeBooks := openArchive(t, fs, ledger)
			defer closeBooks()
			books.Enqueue(0, recordCount)
			require.NoError(t, books.WaitUntilCurrent(t.Context()))

			random := rand.New(rand.NewPCG(seed, 1))
			for range 10 {
				start, end := random.IntN(len(ledger.samples)), random.IntN(len(ledger.samples))
				for _, key := range accountKeys {
					checkStatement(t, ledger, books, key, ledger.samples[min(start, end)], ledger.samples[max(start, end)])
				}
			}
			checkEarnings(t, ledger, books)
			checkCaseLosses(t, ledger, books)
			for _, movement := range ledger.listMovements() {
				movementKinds.Store(movement.Kind.String(), true)
			}
		})
	}
}

func checkStatement(t *testing.T, ledger *recordedLedger, books *archive.Archive, key identity.PublicKey, start, end holdingSample) {
	book, period := archive.Book{Key: key}, &apiv1.Period{StartMs: start.timeMs, EndMs: end.timeMs}
	present := archive.Present{TimeMs: int64(ledger.GetTime()), RecordCount: uint64(len(ledger.outcomes)), Holdings: figures.GetHoldings(ledger.State, key)}
	present.GenesisHoldings = figures.GetGenesisHoldings(ledger.GetGenesis(), key)
	statement, err := books.GetStatement(book, period, present)
	require.NoError(t, err)
	lines := collectPages(t, 77, func(page archive.Page) ([]*apiv1.DatedMovement, uint64, error) {
		return books.ListMovements(book, period, page)
	})
	require.Len(t, lines, int(statement.MovementCount))
	type totalKey struct {
		holding  apiv1.HoldingKind
		movement apiv1.MovementKind
	}
	credits, debits := map[totalKey]uint64{}, map[totalKey]uint64{}
	for _, line := range lines {
		if movement := line.Movement; bytes.Equal(movement.Source.AccountKey, key[:]) {
			debits[totalKey{movement.Source.Kind, movement.Kind}] += movement.Amount
		}
		if movement := line.Movement; bytes.Equal(movement.Destination.AccountKey, key[:]) {
			credits[totalKey{movement.Destination.Kind, movement.Kind}] += movement.Amount
		}
	}
	require.Len(t, statement.Holdings, len(present.Holdings))
	for _, holding := range statement.Holdings {
		require.Equal(t, start.holdings[key][holding.Kind], holding.OpeningAmount, holding.Kind)
		require.Equal(t, end.holdings[key][holding.Kind], holding.ClosingAmount, holding.Kind)
		require.Zero(t, holding.UnexplainedAmount, holding.Kind)
		amount := holding.OpeningAmount
		for _, total := range holding.Totals {
			require.Equal(t, credits[totalKey{holding.Kind, total.Kind}], total.Credit)
			require.Equal(t, debits[totalKey{holding.Kind, total.Kind}], total.Debit)
			amount += total.Credit - total.Debit
		}
		require.Equal(t, holding.ClosingAmount, amount)
	}

	var charged uint64
	epochs := figures.NewCalendar(&apiv1.Network{Status: ledger.GetStatus(), Parameters: ledger.GetParameters()}).GetEpochs(period)
	_, err = books.VisitCharges(figures.GetOwnSponsorID(ledger.State, key), 0, epochs, archive.Page{Size: 1 << 30},
		func(_ uint64, charge *apiv1.StreamCharge) { charged += charge.Amount })
	require.NoError(t, err)
	require.Equal(t, debits[totalKey{apiv1.HoldingKind_HOLDING_KIND_DEPOSIT, apiv1.MovementKind_MOVEMENT_KIND_CHARGE}], charged)
}

// checkEarnings requires each relay's net income to be what it still holds plus what was released.
func checkEarnings(t *testing.T, ledger *recordedLedger, books *archive.Archive) {
	released := map[uint32]uint64{}
	for _, movement := range ledger.listMovements() {
		if movement.Source.Kind == apiv1.HoldingKind_HOLDING_KIND_HELD_PAY && movement.Destination.Kind != apiv1.HoldingKind_HOLDING_KIND_BURNED {
			released[movement.Source.RelayId] += movement.Amount
		}
	}
	for id := 1; id <= ledger.GetRelayCount(); id++ {
		relay := ledger.GetRelay(protocol.RelayID(id))
		var paid, forfeited, net uint64
		for _, earning := range collectPages(t, 5, func(page archive.Page) ([]*apiv1.Earning, uint64, error) { return books.ListEarnings(nil, page, relay) }) {
			paid, forfeited, net = paid+earning.Payment.Amount, forfeited+earning.ForfeitedAmount, net+earning.NetAmount
			require.LessOrEqual(t, earning.NetAmount, earning.Payment.Amount+earning.SeatFees+earning.FlagRewards)
		}
		require.Equal(t, relay.TotalPaid, paid)
		if ledger.GetGenesis().FormatVersion == 1 { // Its earlier fees and releases are no events.
			require.GreaterOrEqual(t, forfeited, min(relay.ForfeitedPay, paid-relay.Penalties.GetDeductedPay()))
			continue
		}
		require.Equal(t, relay.ForfeitedPay, forfeited, "relay %d", id)
		require.Equal(t, relay.HeldPay+released[relay.Id], net, "relay %d", id)
	}
}

func checkCaseLosses(t *testing.T, ledger *recordedLedger, books *archive.Archive) {
	movements := ledger.listMovements()
	for _, closed := range collectPages(t, 100, func(page archive.Page) ([]*apiv1.Case, uint64, error) { return books.ListClosedCases(0, 0, page) }) {
		var expected uint64
		for _, movement := range movements {
			isLaterForfeit := movement.Kind == apiv1.MovementKind_MOVEMENT_KIND_PAY_FORFEIT && figures.MatchesVerdict(apiv1.Verdict_VERDICT_EJECTED, closed.Verdict)
			if movement.Source.RelayId == closed.AccusedId && (movement.CaseId == closed.Id || isLaterForfeit) {
				expected += movement.Amount
			}
		}
		downtimePay, err := books.SumCaseDeductions(protocol.CaseID(closed.Id))
		require.NoError(t, err)
		if closed.RulesVersion >= 2 {
			require.Equal(t, expected, figures.GetCaseLoss(closed, ledger.GetRelay(protocol.RelayID(closed.AccusedId)), downtimePay).Total)
		}
	}
}

func TestEarningsExplainAnEmptyDeposit(t *testing.T) {
	network := statetest.NewNetwork(t, time.Minute)
	ledger := &recordedLedger{State: network.State}
	network.Observe = ledger.addOutcome
	network.JoinRelays(1, 1000)
	network.CreateStreams(statetest.NewOrder("small", 1, 100, 200), statetest.NewOrder("large", 1, 1000, 1000))
	network.Launch()
	network.AdvanceEpochs(3)
	books, closeBooks := openArchive(t, vfs.NewMem(), ledger)
	defer closeBooks()
	books.Enqueue(0, uint64(len(ledger.outcomes)))
	require.NoError(t, books.WaitUntilCurrent(t.Context()))
	earnings, _, err := books.ListEarnings(&apiv1.EpochRange{}, archive.Page{Size: 10}, network.GetRelay(1))
	require.NoError(t, err)
	var reasons [][]string
	for _, earning := range earnings {
		reasons = append(reasons, figures.ExplainEarning(earning))
	}
	require.Equal(t, [][]string{nil, {"1 of 2 streams underfunded"}, {"2 of 2 streams underfunded"}}, reasons)
}
