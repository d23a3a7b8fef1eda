package claims

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/sponsor/audience/audiencetest"
)

const (
	testEpochLength = 10 * time.Minute
	testRoundMs     = 2000
	testLimit       = 1e9
)

// claimFixture runs a counter's ticks in virtual time, for stream 1 with one billed subscription whose primary is relay 1.
type claimFixture struct {
	*audiencetest.Sponsor
	t          *testing.T
	directory  string
	store      *Store
	subscriber *audiencetest.Subscriber
	// The view of the ledger stops while isCutOff is true.
	isCutOff               bool
	launchTime, ledgerTime protocol.Timestamp
}

var testRates = []*apiv1.Stream{{Id: 1, MessagesPerEpoch: 600}}

func newClaimFixture(t *testing.T) *claimFixture {
	f := &claimFixture{t: t, directory: t.TempDir(), Sponsor: audiencetest.NewSponsor(1, 0), launchTime: 1}
	f.SetReported(testRates, f.Routes)
	f.subscriber = f.addSubscriber()
	f.crashStore()
	return f
}

// addSubscriber adds a billed subscription of relay 1 that never expires.
func (f *claimFixture) addSubscriber() *audiencetest.Subscriber {
	added := f.NewSubscriber(1, testLimit)
	added.KeyedSlot, added.Lifetime = 0, 1000*time.Hour
	f.Subscribe(added)
	return added
}

// crashStore replaces the store with one that has only the files.
func (f *claimFixture) crashStore() {
	f.store = NewStore(Config{
		Parameters: &apiv1.Parameters{EpochMs: testEpochLength.Milliseconds(), RoundMs: testRoundMs}, MaxReceipts: 100,
		Path: filepath.Join(f.directory, "claims.json"), Logger: slog.Default(),
	})
	require.ErrorIs(f.t, f.store.CheckLoaded(), ErrLoading)
	_, _, err := f.store.Load()
	require.NoError(f.t, err)
}

// crashCounter also forgets the subscription, which then renews.
func (f *claimFixture) crashCounter() {
	f.crashStore()
	f.RestartCounter(testRates...)
	f.Subscribe(f.subscriber)
}

func (f *claimFixture) runTicks(count int) {
	for range count {
		f.runTickAt(f.Now.Add(traffic.GetTickInterval(testEpochLength)))
	}
}

func (f *claimFixture) runTickAt(now protocol.Timestamp) {
	if f.Now = now; !f.isCutOff {
		f.ledgerTime = now
	}
	f.RunTick(f.Routes, now)
	f.store.RunTick(f.Counter, f.Routes, &apiv1.NetworkStatus{LaunchTimeMs: int64(f.launchTime), TimeMs: int64(f.ledgerTime), SealedRound: uint64(f.ledgerTime / testRoundMs)}, now)
}

// submitOutage states that relay 1 was out for the last outageLength of a subscription of duration in epoch 2.
func (f *claimFixture) submitOutage(duration, outageLength time.Duration) error {
	return f.submitReceipt(f.newOutageReceipt(duration, outageLength))
}

func (f *claimFixture) newOutageReceipt(duration, outageLength time.Duration) *apiv1.WithholdingReceipt {
	return &apiv1.WithholdingReceipt{
		Ticket: f.subscriber.Ticket, Epoch: 2, RelayId: 1, DurationMs: duration.Milliseconds(),
		OutageMillionths: uint32(outageLength * 1_000_000 / duration), OutageMs: uint32(outageLength.Milliseconds()), MinReceiptMillionths: 1_000_000,
	}
}

func (f *claimFixture) submitReceipt(receipt *apiv1.WithholdingReceipt) error {
	sender, err := f.ClaimTime(receipt, f.subscriber.Key, f.store.getSchedule(f.launchTime), f.Now)
	if err != nil {
		return err
	}
	return f.store.AddReceipt(receipt, sender, f.Routes[1])
}

func (f *claimFixture) moveFirstPosition() {
	f.ChangeRoute(1, func(route *apiv1.StreamRoute) { route.Relays[0].RelayId = 99 })
}

func (f *claimFixture) sumOutageMs() (total uint64) {
	for _, batch := range f.store.ListBatches() {
		for _, claim := range batch.Claims {
			total += claim.OutageMs
		}
	}
	return total
}

func TestReceiptCountsOnceAfterACrashAtAnyTick(t *testing.T) {
	const receiptTick, tickCount = 2*traffic.TicksPerEpoch + 2, 3*traffic.TicksPerEpoch + 2
	for crashTick := receiptTick - 4; crashTick < tickCount; crashTick++ {
		f := newClaimFixture(t)
		for tick := range tickCount {
			if tick == receiptTick {
				require.NoError(t, f.submitOutage(testEpochLength, time.Minute))
			}
			if tick == crashTick {
				f.crashCounter()
				f.crashCounter()
			}
			if tick == crashTick && tick >= receiptTick {
				require.Error(t, f.submitOutage(testEpochLength, time.Minute), "a repeat after the crash at tick %d", tick)
			}
			f.runTicks(1)
		}
		require.InDelta(t, 60_000, f.sumOutageMs(), 1, "crash at tick %d", crashTick)
	}
}

func TestFormerCounterSubmitsAQuarterOfAnEpochAfterThePresentOne(t *testing.T) {
	const epochTicks = traffic.TicksPerEpoch
	// findDueTick returns the number of ticks from the end of epoch 2 until its claims are due. A negative restartTick means no restart.
	findDueTick := func(isCounting bool, restartTick int) (tick int) {
		f := newClaimFixture(t)
		f.runTicks(2 * epochTicks)
		require.NoError(t, f.submitOutage(testEpochLength, time.Minute))
		for ; len(f.store.ListDueBatches(isCounting, f.Now)) == 0; tick++ {
			require.Less(t, tick, rules.ReportEpochs*epochTicks-epochTicks/2, "the ledger must still take the claims")
			if tick == restartTick {
				f.crashCounter()
			}
			f.runTicks(1)
		}
		return tick
	}
	formerTick := findDueTick(false, -1)
	// From half an epoch on, the standby would have closed the epoch as the present counter.
	for restartTick := -1; restartTick < epochTicks/2-1; restartTick++ {
		require.GreaterOrEqual(t, formerTick-findDueTick(true, restartTick), epochTicks/4, "restart at tick %d", restartTick)
	}
}

func TestSubmittedClaimsLeaveTheDisk(t *testing.T) {
	f := newClaimFixture(t)
	f.runTicks(2 * traffic.TicksPerEpoch)
	require.NoError(t, f.submitOutage(testEpochLength, time.Minute))
	f.runTicks(2 * traffic.TicksPerEpoch)
	f.store.RemoveBatch(f.store.ListBatches()[0])
	f.runTicks(1)
	f.crashStore()
	f.runTicks(1)
	require.Empty(t, f.store.ListBatches())
	epochs, err := f.store.files.listLogs()
	require.NoError(t, err)
	require.Equal(t, []protocol.Epoch{3, 4, 5}, epochs)
}

func TestDamagedFilesLoseOnlyTheirOwnContent(t *testing.T) {
	f := newClaimFixture(t)
	f.runTicks(2 * traffic.TicksPerEpoch)
	files := f.store.files
	require.NoError(t, appendFile(files.getLogPath(2), []byte(`{"tick": {"lo`)))
	require.NoError(t, f.submitOutage(testEpochLength, time.Minute))
	require.NoError(t, os.WriteFile(files.claimPath, []byte("{"), 0o600))
	_, _, err := f.store.Load()
	require.ErrorContains(t, err, files.claimPath)
	require.ErrorContains(t, err, "damaged line")
	f.runTicks(traffic.TicksPerEpoch)
	require.InDelta(t, 60_000, f.sumOutageMs(), 1)
}

func TestFilesOfAnotherLaunchCloseNoEpoch(t *testing.T) {
	f := newClaimFixture(t)
	f.runTicks(4 * traffic.TicksPerEpoch)
	f.crashStore()
	f.launchTime = f.Now
	f.runTicks(2 * traffic.TicksPerEpoch)
	require.NoError(t, f.submitOutage(testEpochLength, time.Minute))
	f.runTicks(traffic.TicksPerEpoch)
	require.InDelta(t, 60_000, f.sumOutageMs(), 1)
}

func TestCachedViewFromBeforeTheLaunchDiscardsNoReceipt(t *testing.T) {
	f := newClaimFixture(t)
	f.runTicks(2 * traffic.TicksPerEpoch)
	require.NoError(t, f.submitOutage(testEpochLength, time.Minute))
	f.crashStore()
	f.launchTime = 0
	f.runTicks(1)
	f.launchTime = 1
	f.runTicks(traffic.TicksPerEpoch)
	require.InDelta(t, 60_000, f.sumOutageMs(), 1)
}

func FuzzLoadReceiptLog(f *testing.F) {
	content, err := os.ReadFile("testdata/receipt-logs-v1/receipts-v1-2.jsonl")
	require.NoError(f, err)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		fixture := newClaimFixture(t)
		require.NoError(t, os.WriteFile(fixture.store.files.getLogPath(2), content, 0o600))
		_, _, _ = fixture.store.Load() // A damaged line is reported, and the store serves on.
		require.NoError(t, fixture.store.CheckLoaded())
		fixture.store.weighEpochs(2, 2)
		require.EqualValues(t, 2, fixture.store.weighedEpoch)
	})
}

func TestVersion1ReceiptLogOpens(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/receipt-logs-v1")))
	f := newClaimFixture(t)
	f.directory, f.Now = directory, f.Now.Add(2*testEpochLength)
	f.crashStore()
	f.runTicks(traffic.TicksPerEpoch)
	// The first tick counts as an assignment, whose propagation ends 3 s into the epoch.
	require.InDelta(t, 60_000-3000+40, f.sumOutageMs(), 1)
}

func TestOutageAfterARemovalClaimsNothing(t *testing.T) {
	for name, test := range map[string]struct {
		isIssuerCutOff, isSubscriberCutOff bool
		duration                           time.Duration
		expectedMs                         uint64
	}{
		"the subscriber has no grant":    {isSubscriberCutOff: true, duration: 7 * time.Minute},
		"the subscriber's grant is lost": {duration: testEpochLength},
		"the issuer has no ledger":       {isIssuerCutOff: true, duration: 7 * time.Minute},
		// The outage of five minutes precedes the removal, and only the propagation is excused.
		"the subscriber leaves in time": {duration: 5 * time.Minute, expectedMs: 300_000 - 30_000 - 33_000},
	} {
		f := newClaimFixture(t)
		f.runTicks(traffic.TicksPerEpoch*3/2 - 1)
		if f.isCutOff = test.isIssuerCutOff; !f.isCutOff {
			f.moveFirstPosition()
		}
		f.runTicks(1)
		if !test.isSubscriberCutOff {
			f.Subscribe(f.subscriber)
		}
		f.runTicks(traffic.TicksPerEpoch/2 + 1)
		f.Subscribe(f.subscriber)
		require.NoError(t, f.submitOutage(test.duration, 5*time.Minute), name)
		f.runTicks(3 * traffic.TicksPerEpoch)
		if f.isCutOff {
			f.isCutOff = false
			f.moveFirstPosition()
		}
		f.runTicks(traffic.TicksPerEpoch)
		require.InDelta(t, test.expectedMs, f.sumOutageMs(), 1, name)
	}
}

func TestIssuerWithoutTheLedgerWeighsItsReceiptsLater(t *testing.T) {
	f := newClaimFixture(t)
	f.runTicks(traffic.TicksPerEpoch * 3 / 2)
	f.isCutOff = true
	f.runTicks(traffic.TicksPerEpoch / 2)
	require.NoError(t, f.submitOutage(testEpochLength, time.Minute))
	f.runTicks(3 * traffic.TicksPerEpoch)
	f.crashStore()
	require.Zero(t, f.sumOutageMs())
	f.isCutOff = false
	f.runTicks(1)
	require.InDelta(t, 60_000, f.sumOutageMs(), 1)
}

func TestOutageDuringMaintenanceClaimsNothingWithoutANewGrant(t *testing.T) {
	const maintenanceTicks, outageLength = 8, 4 * time.Minute
	for name, test := range map[string]struct {
		isIssuerDown, isIssuerCutOff, isRouteUnchanged, startsAfterMaintenance bool
		// The subscriber renews at renewalTick of the maintenance, unless that is 0.
		renewalTick int
		expectedMs  uint64
	}{
		"the subscriber has no grant":       {},
		"the issuer is down":                {isIssuerDown: true},
		"the issuer has no ledger":          {isIssuerCutOff: true},
		"the grant is late":                 {renewalTick: 6, expectedMs: 60_000},
		"the grant is in time":              {renewalTick: 1, expectedMs: 240_000},
		"the subscription starts later":     {startsAfterMaintenance: true, expectedMs: 240_000},
		"an issuer's outage, but no change": {isIssuerDown: true, isRouteUnchanged: true, expectedMs: 240_000},
	} {
		f := newClaimFixture(t)
		f.runTicks(traffic.TicksPerEpoch + 2)
		original := f.Routes[1]
		if f.isCutOff = test.isIssuerCutOff; !f.isCutOff {
			f.moveFirstPosition()
			f.Routes[1].RouteVersion++
		}
		for tick := 1; tick <= maintenanceTicks; tick++ {
			if test.isIssuerDown {
				f.Now = f.Now.Add(traffic.GetTickInterval(testEpochLength))
			} else if f.runTicks(1); tick == test.renewalTick {
				f.Subscribe(f.subscriber)
			}
		}
		if f.isCutOff, f.Routes[1] = false, original.CloneVT(); !test.isRouteUnchanged {
			f.Routes[1].RouteVersion += 2
		}
		if test.isIssuerDown {
			f.crashStore()
		}
		if f.runTicks(1); test.isIssuerDown || test.startsAfterMaintenance {
			f.RestartCounter(testRates...)
		}
		if test.startsAfterMaintenance {
			f.subscriber.Ticket = nil
		}
		f.Subscribe(f.subscriber)
		f.runTicks(traffic.TicksPerEpoch / 2)
		require.NoError(t, f.submitOutage(testEpochLength, outageLength), name)
		f.crashStore()
		f.runTicks(traffic.TicksPerEpoch)
		assert.InDelta(t, test.expectedMs, f.sumOutageMs(), 1, name)
	}
}

func TestVersion1ClaimFileOpens(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata")))
	for range 2 { // The second store reads what the first has saved.
		store := NewStore(Config{Parameters: &apiv1.Parameters{EpochMs: 600_000}, Path: filepath.Join(directory, "pending-claims-v1.json"), Logger: slog.Default()})
		_, _, err := store.Load()
		require.NoError(t, err)
		batches := store.ListBatches()
		require.Len(t, batches, 2)
		require.True(t, batches[0].EqualVT(&apiv1.WithholdPay{Epoch: 2, BatchId: 9, Cause: 1, Claims: []*apiv1.WithholdingClaim{{RelayId: 4, LossMs: 5}}}))
		require.Equal(t, []*apiv1.WithholdingClaim{{RelayId: 1, LossMs: 100, OutageMs: 40, DeliveryLossMs: 13, ReceiptCount: 2}}, batches[1].Claims)
		store.Save()
	}
}

func TestReceiptCountsOnceAndOnlyAgainstItsPositionsHolder(t *testing.T) {
	f := newClaimFixture(t)
	f.store.config.MaxReceipts = 2
	f.runTicks(2 * traffic.TicksPerEpoch)
	submitLoss := func(relayID uint32) error {
		receipt := f.newOutageReceipt(time.Minute, 0)
		receipt.RelayId, receipt.LossMillionths, receipt.LostMessageCount = relayID, 500_000, 30
		return f.submitReceipt(receipt)
	}
	f.ChangeRoute(1, func(route *apiv1.StreamRoute) { route.Relays[0] = new(apiv1.RelayEndpoint) })
	substitute := ticket.GetPrimaryRelay(f.Routes[1], f.Subscribe(f.subscriber).Slot)
	require.ErrorContains(t, submitLoss(substitute.RelayId), "did not hold the subscription's position")
	require.NoError(t, submitLoss(1))
	require.NoError(t, submitLoss(1), "the first answer was lost")
	require.ErrorContains(t, submitLoss(1), "limit of 2 receipts")
	f.runTicks(traffic.TicksPerEpoch / 2)
	// The lower bound of 30 lost messages is 18.5, of 1,000 ms each.
	require.Equal(t, []*apiv1.WithholdingClaim{{RelayId: 1, LossMs: 60_000, DeliveryLossMs: 18_472, ReceiptCount: 1}}, f.store.ListBatches()[0].Claims)
	f.crashCounter()
	require.ErrorContains(t, submitLoss(1), "closed to receipts")
}

func TestCountersUseTheSameBatchIDs(t *testing.T) {
	var batchIDs []uint64
	for issuerIndex, startsOnStandby := range []bool{false, true} {
		f := newClaimFixture(t)
		f.store.config.IssuerIndex = issuerIndex
		f.SetCounting(!startsOnStandby, f.Now)
		f.SetReported([]*apiv1.Stream{{Id: 1, MessagesPerEpoch: 600, SubscriberCounts: []uint32{1}}}, f.Routes)
		f.runTicks(2 * traffic.TicksPerEpoch)
		f.SetCounting(true, f.Now)
		f.Subscribe(f.subscriber)
		require.NoError(t, f.submitOutage(testEpochLength, time.Minute))
		f.runTicks(traffic.TicksPerEpoch)
		require.InDelta(t, 60_000, f.sumOutageMs(), 1)
		batchIDs = append(batchIDs, f.store.ListBatches()[0].BatchId)
	}
	require.Equal(t, batchIDs[0], batchIDs[1])
}

func TestBrowsersReceiptNeedsARelayThatHadAWebSocketURL(t *testing.T) {
	for _, url := range []string{"", "wss://withdrawn"} {
		f := newClaimFixture(t)
		f.subscriber.UsesWebSocket, f.Routes[1].Relays[0].WebsocketUrl, f.Now = true, url, f.Now+1
		f.Subscribe(f.subscriber)
		f.runTicks(traffic.TicksPerEpoch + 10)
		f.ChangeRoute(1, func(route *apiv1.StreamRoute) { route.Relays[0].WebsocketUrl = "" })
		require.Equal(t, url != "", f.submitOutage(time.Minute, time.Minute) == nil, "URL %q", url)
	}
}

func TestReceiptCountsForTheGrantedPrimaryAfterANewRelayCount(t *testing.T) {
	f := newClaimFixture(t)
	subscribers := []*audiencetest.Subscriber{f.subscriber}
	for range 49 {
		subscribers = append(subscribers, f.addSubscriber())
	}
	f.ChangeRoute(1, func(route *apiv1.StreamRoute) { route.Relays = append(route.Relays, &apiv1.RelayEndpoint{RelayId: 6}) })
	f.runTicks(2 * traffic.TicksPerEpoch)
	for _, f.subscriber = range subscribers {
		receipt := f.newOutageReceipt(testEpochLength, 0)
		receipt.LossMillionths = 10_000
		require.NoError(t, f.submitReceipt(receipt))
	}
	f.runTicks(traffic.TicksPerEpoch)
	require.InDelta(t, rules.WithholdingMultiplier*testEpochLength.Milliseconds()/100, f.store.ListBatches()[0].Claims[0].LossMs, 1)
}

func TestRestartedCounterTakesTheReceiptsOfItsOutage(t *testing.T) {
	const epochTicks = traffic.TicksPerEpoch
	for _, test := range []struct{ outageTicks, openTicks int }{{epochTicks * 7 / 10, epochTicks / 2}, {epochTicks * 5 / 4, epochTicks/4 - 1}} {
		f := newClaimFixture(t)
		submitReceipt := func(outageLength time.Duration) error {
			return f.store.AcceptReceipt(f.Counter, f.newOutageReceipt(testEpochLength, outageLength), f.subscriber.Key, f.Routes[1], f.launchTime, f.Now)
		}
		f.runTicks(2 * epochTicks)
		f.Now = f.Now.Add(time.Duration(test.outageTicks) * traffic.GetTickInterval(testEpochLength))
		f.crashCounter()
		f.runTicks(test.openTicks - 1)
		require.NoError(t, submitReceipt(time.Minute))
		f.runTicks(1)
		require.ErrorContains(t, submitReceipt(2*time.Minute), "no unclaimed time")
		f.runTicks(1)
		require.ErrorContains(t, submitReceipt(2*time.Minute), "not open")
		require.InDelta(t, 60_000, f.sumOutageMs(), 1, "outage of %d ticks", test.outageTicks)
	}
}
