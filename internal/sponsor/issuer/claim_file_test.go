package issuer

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
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	testEpochLength = 10 * time.Minute
	testRoundMs     = 2000
)

// claimFixture runs an issuer's ticks in virtual time, for stream 1 with one billed subscription whose primary is relay 1.
type claimFixture struct {
	t         *testing.T
	directory string
	issuer    *Issuer
	audiences *testAudiences
	request   leaseRequest
	// The view of the ledger stops while isCutOff is true.
	isCutOff                    bool
	launchTime, now, ledgerTime protocol.Timestamp
}

func newClaimFixture(t *testing.T) *claimFixture {
	f := &claimFixture{t: t, directory: t.TempDir(), audiences: newTestAudiences(t, 1, 0), launchTime: 1, now: 1}
	f.request = f.audiences.newRequest(1, 1e9)
	f.request.keyedSlot, f.request.expiresAt = 0, 1<<50
	f.renewLease()
	f.audiences.measureLoad()
	f.crashIssuer()
	return f
}

func (f *claimFixture) renewLease() {
	f.request.route, f.request.now = f.audiences.routes[1], f.now
	f.audiences.requireLease(f.request)
}

// crashIssuer replaces the receipt table with one that has only the files, and forgets the lease's receipts.
func (f *claimFixture) crashIssuer() {
	table := newReceiptTable(&apiv1.Parameters{EpochMs: testEpochLength.Milliseconds(), RoundMs: testRoundMs}, 10)
	table.setFiles(newClaimFiles(filepath.Join(f.directory, "claims.json"), slog.Default()))
	require.ErrorIs(f.t, table.addClaims(1, 2, nil), errLoading)
	require.NoError(f.t, table.loadClaims())
	f.issuer = &Issuer{epochLength: testEpochLength, audiences: f.audiences.audienceTable, receipts: table}
	f.audiences.audiences[1].leases[f.request.subscriber].claims = [2]claimedTime{}
}

func (f *claimFixture) runTicks(count int) {
	for range count {
		if f.now = f.now.Add(traffic.GetTickInterval(testEpochLength)); !f.isCutOff {
			f.ledgerTime = f.now
		}
		f.issuer.advanceWithholding(&routeTable{Snapshot: &view.Snapshot{
			Status:   &apiv1.NetworkStatus{RulesVersion: 2, LaunchTimeMs: int64(f.launchTime), TimeMs: int64(f.ledgerTime), SealedRound: uint64(f.ledgerTime / testRoundMs)},
			Sponsors: map[protocol.SponsorID]*apiv1.Sponsor{1: {Services: &apiv1.SponsorServices{IssuerAddresses: []string{"issuer:1"}}}},
			Routes:   f.audiences.routes,
		}}, f.now)
		for delivery, claims := range f.issuer.receipts.listDeliveries(1) {
			if f.issuer.receipts.addClaims(delivery.epoch, 2, claims) == nil {
				f.issuer.receipts.removeDelivery(delivery)
			}
		}
	}
}

// submitOutage states that relay 1 was out for the last outageLength of a subscription of duration in epoch 2.
func (f *claimFixture) submitOutage(duration, outageLength time.Duration) error {
	return f.submitReceipt(f.newOutageReceipt(duration, outageLength))
}

// newTicket returns the ticket of the latest grant.
func (f *claimFixture) newTicket() *apiv1.Ticket {
	return &apiv1.Ticket{StreamId: 1, SubscriberKey: f.request.subscriber.Bytes(), ExpiresAtMs: int64(f.request.expiresAt)}
}

func (f *claimFixture) newOutageReceipt(duration, outageLength time.Duration) *apiv1.WithholdingReceipt {
	return &apiv1.WithholdingReceipt{
		Ticket: f.newTicket(), Epoch: 2, RelayId: 1, DurationMs: duration.Milliseconds(),
		OutageMillionths: uint32(outageLength * 1_000_000 / duration), OutageMs: uint32(outageLength.Milliseconds()), MinReceiptMillionths: 1_000_000,
	}
}

func (f *claimFixture) submitReceipt(receipt *apiv1.WithholdingReceipt) error {
	holder, err := f.audiences.claimTime(receipt, f.request.subscriber, testEpochLength)
	require.NoError(f.t, err)
	return f.issuer.receipts.addReceipt(receipt, holder, f.audiences.routes[1], f.now)
}

func (f *claimFixture) moveFirstPosition() {
	f.audiences.routes[1] = f.audiences.routes[1].CloneVT()
	f.audiences.routes[1].Relays[0].RelayId = 99
}

func (f *claimFixture) sumOutageMs() (total uint64) {
	for _, batch := range f.issuer.receipts.listBatches() {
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
				f.crashIssuer()
				f.crashIssuer()
			}
			if tick == crashTick && tick >= receiptTick {
				require.Error(t, f.submitOutage(testEpochLength, time.Minute), "a repeat after the crash at tick %d", tick)
			}
			f.runTicks(1)
		}
		require.InDelta(t, 60_000, f.sumOutageMs(), 1, "crash at tick %d", crashTick)
	}
}

func TestSubmittedClaimsLeaveTheDisk(t *testing.T) {
	f := newClaimFixture(t)
	f.runTicks(2 * traffic.TicksPerEpoch)
	require.NoError(t, f.submitOutage(testEpochLength, time.Minute))
	f.runTicks(2 * traffic.TicksPerEpoch)
	f.issuer.receipts.removeBatch(f.issuer.receipts.listBatches()[0])
	f.runTicks(1)
	f.crashIssuer()
	f.runTicks(forwardingTicks + 1)
	require.Empty(t, f.issuer.receipts.listBatches())
	epochs, err := f.issuer.receipts.files.listLogs()
	require.NoError(t, err)
	require.Equal(t, []protocol.Epoch{3, 4, 5}, epochs)
}

func TestDamagedFilesLoseOnlyTheirOwnContent(t *testing.T) {
	f := newClaimFixture(t)
	f.runTicks(2 * traffic.TicksPerEpoch)
	files := f.issuer.receipts.files
	require.NoError(t, appendFile(files.getLogPath(2), []byte(`{"tick": {"lo`)))
	require.NoError(t, f.submitOutage(testEpochLength, time.Minute))
	require.NoError(t, os.WriteFile(files.claimPath, []byte("{"), 0o600))
	err := f.issuer.receipts.loadClaims()
	require.ErrorContains(t, err, files.claimPath)
	require.ErrorContains(t, err, "damaged line")
	f.runTicks(traffic.TicksPerEpoch)
	require.InDelta(t, 60_000, f.sumOutageMs(), 1)
}

func TestFilesOfAnotherLaunchCloseNoEpoch(t *testing.T) {
	f := newClaimFixture(t)
	f.runTicks(4 * traffic.TicksPerEpoch)
	f.crashIssuer()
	f.launchTime = f.now
	f.runTicks(2 * traffic.TicksPerEpoch)
	require.NoError(t, f.submitOutage(testEpochLength, time.Minute))
	f.runTicks(traffic.TicksPerEpoch)
	require.InDelta(t, 60_000, f.sumOutageMs(), 1)
}

func TestCachedViewFromBeforeTheLaunchDiscardsNoReceipt(t *testing.T) {
	f := newClaimFixture(t)
	f.runTicks(2 * traffic.TicksPerEpoch)
	require.NoError(t, f.submitOutage(testEpochLength, time.Minute))
	f.crashIssuer()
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
		table := fixture.issuer.receipts
		require.NoError(t, os.WriteFile(table.files.getLogPath(2), content, 0o600))
		_ = table.loadClaims() // A damaged line is reported, and the table serves on.
		require.NoError(t, table.checkLoaded())
		table.weighReceipts(2)
		table.limitClaimsLocked(2, 0)
		require.Empty(t, table.claims)
	})
}

func TestVersion1ReceiptLogOpens(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/receipt-logs-v1")))
	f := newClaimFixture(t)
	f.directory, f.now = directory, f.now.Add(2*testEpochLength)
	f.crashIssuer()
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
			f.renewLease()
		}
		f.runTicks(traffic.TicksPerEpoch/2 + 1)
		f.renewLease()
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
	f.crashIssuer()
	require.Zero(t, f.sumOutageMs())
	f.isCutOff = false
	f.runTicks(forwardingTicks)
	forwarded := []*apiv1.AccountClaim{{Account: 7, AccountLimit: 1e9, RelayId: 1, PayPerMs: 1, OutageMs: 40}}
	for range 2 {
		require.NoError(t, f.issuer.receipts.addClaims(2, 3, forwarded), "another issuer reconnects later, and repeats its request")
	}
	f.runTicks(1)
	require.InDelta(t, 60_000+40, f.sumOutageMs(), 1)
}

func TestOutageDuringMaintenanceClaimsNothingWithoutANewGrant(t *testing.T) {
	const maintenanceTicks, outageLength = 8, 4 * time.Minute
	for name, test := range map[string]struct {
		isIssuerDown, isIssuerCutOff, isRouteUnchanged, startsAfterMaintenance bool
		// The subscriber renews its lease at renewalTick of the maintenance, unless that is 0.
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
		original := f.audiences.routes[1]
		if f.isCutOff = test.isIssuerCutOff; !f.isCutOff {
			f.moveFirstPosition()
			f.audiences.routes[1].RouteVersion++
		}
		for tick := 1; tick <= maintenanceTicks; tick++ {
			if test.isIssuerDown {
				f.now = f.now.Add(traffic.GetTickInterval(testEpochLength))
			} else if f.runTicks(1); tick == test.renewalTick {
				f.renewLease()
			}
		}
		if f.isCutOff, f.audiences.routes[1] = false, original.CloneVT(); !test.isRouteUnchanged {
			f.audiences.routes[1].RouteVersion += 2
		}
		if test.isIssuerDown {
			f.crashIssuer()
			f.request.previous = &apiv1.Ticket{Slot: uint64(f.audiences.audiences[1].leases[f.request.subscriber].slot)}
		}
		f.runTicks(1)
		if test.isIssuerDown || test.startsAfterMaintenance {
			f.audiences.audiences[1] = newAudience(&f.audiences.leaseChanges)
		}
		f.renewLease()
		f.runTicks(traffic.TicksPerEpoch / 2)
		require.NoError(t, f.submitOutage(testEpochLength, outageLength), name)
		f.crashIssuer()
		f.runTicks(traffic.TicksPerEpoch)
		assert.InDelta(t, test.expectedMs, f.sumOutageMs(), 1, name)
	}
}
