package archive_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/archive"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

const reasonEpochLength = 10 * time.Minute

// explainedNetwork has five relays. In each epoch, the stream "quotes" pays each of them 1,200, and "steady" 6,000.
type explainedNetwork struct {
	*statetest.Network
	ledger *recordedLedger
}

func newExplainedNetwork(t *testing.T, rulesVersion uint32, quotesFunding uint64) explainedNetwork {
	network := statetest.NewNetworkWithRules(t, reasonEpochLength, rulesVersion)
	n := explainedNetwork{network, &recordedLedger{State: network.State}}
	n.Observe = n.ledger.addOutcome
	n.JoinRelays(5, 10_000)
	n.CreateStreams(statetest.NewOrder("quotes", 5, 6000, quotesFunding), statetest.NewOrder("steady", 5, 30_000, 600_000))
	n.Launch()
	return n
}

// streamNames has no GetCharge, from which a cause could be inferred.
type streamNames struct{ figures.StreamHistory }

func (streamNames) GetStream(id uint32) *apiv1.Stream {
	return &apiv1.Stream{Settings: &apiv1.StreamSettings{Name: []string{"quotes", "steady", "a", "b"}[id-1]}}
}

// explainEpochs returns the reasons for a relay's pay in each settled epoch.
func (n explainedNetwork) explainEpochs(t *testing.T, relayID protocol.RelayID) (reasons []string) {
	books, closeBooks := openArchive(t, vfs.NewMem(), n.ledger)
	defer closeBooks()
	books.Enqueue(0, uint64(len(n.ledger.outcomes)))
	require.NoError(t, books.WaitUntilCurrent(t.Context()))
	earnings, _, err := books.ListEarnings(&apiv1.EpochRange{}, archive.Page{Size: 100}, n.GetRelay(relayID))
	require.NoError(t, err)
	figures.AddReductions(earnings, 0, streamNames{})
	for _, earning := range earnings {
		reasons = append(reasons, strings.ReplaceAll(strings.Join(figures.ExplainEarning(earning), "; "), " than in the previous epoch", ""))
	}
	return reasons
}

func (n explainedNetwork) spendInMaintenance(duration time.Duration, action func()) {
	n.MustSubmit(statetest.Owner, &apiv1.SetMaintenance{RelayId: 1, Enabled: true})
	n.AdvanceTime(duration)
	action()
	n.MustSubmit(statetest.Owner, &apiv1.SetMaintenance{RelayId: 1})
}

func (n explainedNetwork) closeQuotes() {
	n.MustSubmit(statetest.Sponsor, &apiv1.CloseStream{StreamId: 1})
}

func (n explainedNetwork) stopRelay(duration time.Duration) {
	n.MustSubmit(statetest.Owner, &apiv1.AddStake{RelayId: 2, Amount: 50_000}) // The outage of a fifth of the stake would be shared.
	n.Silent[1] = true
	n.AdvanceTime(duration)
	n.Silent[1] = false
}

// reportOutage stops the ledger, and lets the publisher report the relays' service after the next settlement.
func (n explainedNetwork) reportOutage(duration time.Duration) {
	for end := n.GetTime().Add(duration); n.GetTime() < end; {
		n.SealAndReveal(end)
	}
	n.AdvanceEpochs(1)
	n.MustSubmit(statetest.Publisher, &apiv1.ReportService{Records: []*apiv1.ServiceRecord{
		{RelayId: 1, StreamIds: []uint32{1, 2}, Period: &apiv1.Period{EndMs: math.MaxInt64}},
	}})
}

// Each change begins a quarter into epoch 2. expected has the reasons from that epoch on.
func TestReasonsAreThoseThatSettlementsRecord(t *testing.T) {
	t.Parallel()
	const ampleFunding = 600_000
	for name, testCase := range map[string]struct {
		funding  uint64
		change   func(explainedNetwork)
		expected []string
	}{
		"closure": {ampleFunding, explainedNetwork.closeQuotes, []string{
			`900 less from stream "quotes", which closed`, `300 less from stream "quotes", which closed`, "", "",
		}},
		"closure and maintenance": {ampleFunding, func(n explainedNetwork) { n.spendInMaintenance(time.Minute, n.closeQuotes) }, []string{
			`in maintenance for 1m0s; 900 less from stream "quotes", which closed; 600 less from 1 other stream`,
			`300 less from stream "quotes", which closed`,
			"",
			"",
		}},
		"closure in a long maintenance": {ampleFunding, func(n explainedNetwork) { n.spendInMaintenance(2*reasonEpochLength, n.closeQuotes) }, []string{
			"in maintenance for 7m30s; 5400 less from 2 streams",
			"in maintenance for 10m0s; 1800 less from 2 streams",
			`in maintenance for 2m30s; reduced pay from stream "quotes", which closed`,
			"",
		}},
		"silence": {ampleFunding, func(n explainedNetwork) { n.stopRelay(2 * time.Minute) }, []string{
			"without keepalives for 1m30s; 1080 less from 2 streams", "", "", "",
		}},
		"suspension": {ampleFunding, func(n explainedNetwork) {
			n.Silent[1] = true
			n.AdvanceTime(time.Minute)
			n.JoinRelays(1, 10_000) // Only a relay with substitutes is suspended.
			n.stopRelay(14 * time.Minute)
		}, []string{
			"without keepalives for 7m10s; 5160 less from 2 streams", "without keepalives for 2m32s; suspended for 4m48s; 264 less from 2 streams", "", "",
		}},
		"outage of the ledger": {ampleFunding, func(n explainedNetwork) { n.reportOutage(7 * time.Minute) }, []string{
			"ledger down for 7m0s; 4680 less from 2 streams",
			"includes back pay for 6m30s of earlier epochs",
			"4680 less from 2 streams, as that epoch included back pay",
			"",
		}},
		"maintenance after back pay": {ampleFunding, func(n explainedNetwork) {
			n.reportOutage(7 * time.Minute)
			n.AdvanceEpochs(1)
			n.spendInMaintenance(5*time.Minute, func() {})
		}, []string{
			"ledger down for 7m0s; 4680 less from 2 streams",
			"includes back pay for 6m30s of earlier epochs",
			"in maintenance for 5m0s; 8280 less from 2 streams",
			"",
		}},
		"empty deposit": {9000, func(explainedNetwork) {}, []string{
			`600 less from stream "quotes", whose deposit ran out; 1 of 2 streams underfunded`,
			`600 less from stream "quotes", whose deposit ran out; 1 of 2 streams underfunded`,
			`reduced pay from stream "quotes", whose deposit ran out; 1 of 2 streams underfunded`,
			`reduced pay from stream "quotes", whose deposit ran out; 1 of 2 streams underfunded`,
		}},
		"lower pay": {ampleFunding, func(n explainedNetwork) {
			n.MustSubmit(statetest.Sponsor, &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{StreamId: 1, PayPerEpoch: new(uint64(5900))}}})
		}, []string{
			"", `20 less from stream "quotes", which lowered the pay of a position`, "", "",
		}},
		"higher pay": {ampleFunding, func(n explainedNetwork) {
			n.MustSubmit(statetest.Sponsor, &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{StreamId: 1, PayPerEpoch: new(uint64(7000))}}})
		}, []string{"", "", "", ""}},
		"departure": {ampleFunding, func(n explainedNetwork) { n.MustSubmit(statetest.Owner, &apiv1.LeaveRelay{RelayId: 1}) }, []string{
			`1500 less from stream "steady", in which the relay lost its position; 300 less from stream "quotes", in which the relay lost its position`,
			`4500 less from stream "steady", in which the relay lost its position; 900 less from stream "quotes", in which the relay lost its position`,
			"no paid position",
			"no paid position",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newExplainedNetwork(t, 5, testCase.funding)
			n.AdvanceTime(reasonEpochLength * 5 / 4)
			testCase.change(n)
			for n.GetEpoch() <= 5 {
				n.AdvanceEpochs(1)
			}
			require.Equal(t, testCase.expected, n.explainEpochs(t, 1)[1:])
		})
	}
}

func TestStreamsBeyondThreeAreSummed(t *testing.T) {
	t.Parallel()
	n := newExplainedNetwork(t, 5, 600_000)
	n.CreateStreams(statetest.NewOrder("a", 5, 500, 9000), statetest.NewOrder("b", 5, 1000, 9000))
	n.AdvanceEpochs(2)
	for id := range uint32(4) {
		n.MustSubmit(statetest.Sponsor, &apiv1.CloseStream{StreamId: id + 1})
	}
	n.AdvanceEpochs(1)
	require.Equal(t, `6000 less from stream "steady", which closed; 1200 less from stream "quotes", which closed; `+
		`200 less from stream "b", which closed; 100 less from 1 other stream`, n.explainEpochs(t, 1)[2])
}

// unchargedStreams makes the inference name each reduction as a closure.
type unchargedStreams struct{ streamNames }

func (unchargedStreams) IsClosed(*apiv1.Stream) bool { return true }

func (unchargedStreams) GetCharge(*apiv1.Stream, uint64) *apiv1.StreamCharge { return nil }

func (unchargedStreams) GetStream(id uint32) *apiv1.Stream {
	stream := streamNames{}.GetStream(id)
	stream.Settings.PayPerEpoch, stream.Settings.RelayCount = 1, 1
	return stream
}

func TestEachEpochIsExplainedByItsOwnRules(t *testing.T) {
	t.Parallel()
	n := newExplainedNetwork(t, 4, 600_000)
	n.AdvanceEpochs(1)
	n.closeQuotes()
	n.MustSubmit(statetest.Admin, &apiv1.ActivateRules{Version: 5})
	n.AdvanceEpochs(1)
	n.MustSubmit(statetest.Sponsor, &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{StreamId: 2, PayPerEpoch: new(uint64(29_900))}}})
	n.AdvanceEpochs(2)

	books, closeBooks := openArchive(t, vfs.NewMem(), n.ledger)
	defer closeBooks()
	books.Enqueue(0, uint64(len(n.ledger.outcomes)))
	require.NoError(t, books.WaitUntilCurrent(t.Context()))
	firstRecordedEpoch, _, err := books.GetHistoryOnlyActivation()
	require.NoError(t, err)
	require.EqualValues(t, 3, firstRecordedEpoch)
	earnings, _, err := books.ListEarnings(&apiv1.EpochRange{}, archive.Page{Size: 100}, n.GetRelay(1))
	require.NoError(t, err)
	figures.AddReductionsByRules(earnings, 0, firstRecordedEpoch, reasonEpochLength.Milliseconds(), unchargedStreams{})
	require.Equal(t, []string{`1200 less than in the previous epoch from stream "quotes", which closed`}, figures.ExplainEarning(earnings[1]))
	require.Equal(t, []string{`20 less than in the previous epoch from stream "steady", which lowered the pay of a position`}, figures.ExplainEarning(earnings[3]))
}

func TestRules4RecordNoCauses(t *testing.T) {
	t.Parallel()
	n := newExplainedNetwork(t, 4, 600_000)
	n.spendInMaintenance(time.Minute, n.closeQuotes)
	n.AdvanceEpochs(1)
	settlement := n.ListSettlements()[0]
	require.Empty(t, settlement.StreamChanges)
	require.Positive(t, settlement.Payments[0].UnpaidMs)
	require.Nil(t, settlement.Payments[0].Causes)
}
