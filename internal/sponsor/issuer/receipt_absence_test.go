package issuer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/traffic"
)

// startMaintenance removes relay 1 from its position, and returns the function that restores it.
func (f *claimFixture) startMaintenance() (endMaintenance func()) {
	restored := f.audiences.routes[1].CloneVT()
	f.moveFirstPosition()
	f.audiences.routes[1].RouteVersion++
	restored.RouteVersion += 2
	return func() { f.audiences.routes[1] = restored }
}

func TestThirdMaintenanceClaimsNothingWithoutANewGrant(t *testing.T) {
	for name, test := range map[string]struct {
		// outageLength is that of the two longest outages. The receipt states another minute of loss.
		outageLength time.Duration
		expectedMs   uint64
	}{
		"three outages":   {outageLength: 2 * time.Minute},
		"skipped batches": {expectedMs: 5 * 60_000},
	} {
		f := newClaimFixture(t)
		f.runTicks(traffic.TicksPerEpoch + 2)
		for range 3 {
			endMaintenance := f.startMaintenance()
			f.runTicks(2)
			endMaintenance()
			f.runTicks(4)
		}
		receipt := f.newOutageReceipt(testEpochLength, test.outageLength)
		receipt.LossMillionths = 100_000
		require.NoError(t, f.submitReceipt(receipt), name)
		f.runTicks(traffic.TicksPerEpoch)
		claimedMs := f.sumOutageMs()
		for _, batch := range f.issuer.receipts.listBatches() {
			claimedMs += batch.Claims[0].LossMs
		}
		assert.InDelta(t, test.expectedMs, claimedMs, 1, name)
	}
}

func TestUndeliveredGrantDoesNotEndAnAssignment(t *testing.T) {
	for name, test := range map[string]struct {
		isDelivered, renewsBeforeReceipt, hasFixedExpiry, isRemovalFinal bool
		expectedMs                                                       uint64
	}{
		"the receipt has the old ticket": {},
		"a renewal has the old ticket":   {renewsBeforeReceipt: true},
		"the tickets are identical":      {hasFixedExpiry: true},
		"the relay does not return":      {isRemovalFinal: true},
		"the grants arrive":              {isDelivered: true, renewsBeforeReceipt: true, expectedMs: 240_000},
	} {
		f := newClaimFixture(t)
		heldTicket := f.newTicket()
		requestGrant := func(isDelivered bool) {
			if f.request.previous = heldTicket; !test.hasFixedExpiry {
				f.request.expiresAt++
			}
			if f.renewLease(); isDelivered {
				heldTicket = f.newTicket()
			}
		}
		f.runTicks(traffic.TicksPerEpoch + 10)
		endMaintenance := f.startMaintenance()
		for range 8 {
			f.runTicks(1)
			for range maxEarlierPrimaries {
				requestGrant(test.isDelivered)
			}
		}
		if !test.isRemovalFinal {
			endMaintenance()
		}
		if f.runTicks(3); test.renewsBeforeReceipt {
			requestGrant(true)
		}
		receipt := f.newOutageReceipt(5*time.Minute, 4*time.Minute)
		receipt.Ticket = heldTicket
		require.NoError(t, f.submitReceipt(receipt), name)
		f.runTicks(traffic.TicksPerEpoch)
		assert.InDelta(t, test.expectedMs, f.sumOutageMs(), 1, name)
	}
}
