package claims

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
)

// startMaintenance removes relay 1 from its position, and returns the function that restores it.
func (f *claimFixture) startMaintenance() (endMaintenance func()) {
	restored := f.Routes[1].CloneVT()
	f.moveFirstPosition()
	f.Routes[1].RouteVersion++
	restored.RouteVersion += 2
	return func() { f.Routes[1] = restored }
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
		for _, batch := range f.store.ListBatches() {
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
		expiry := protocol.Timestamp(f.subscriber.Ticket.ExpiresAtMs)
		requestGrant := func(isDelivered bool) {
			heldTicket := f.subscriber.Ticket
			if f.Now++; test.hasFixedExpiry {
				f.subscriber.Lifetime = expiry.Sub(f.Now)
			}
			if f.Subscribe(f.subscriber); !isDelivered {
				f.subscriber.Ticket = heldTicket
			}
		}
		f.runTicks(traffic.TicksPerEpoch + 10)
		endMaintenance := f.startMaintenance()
		for range 8 {
			f.runTicks(1)
			for range 10 { // They exceed the primaries that the counter remembers.
				requestGrant(test.isDelivered)
			}
		}
		if !test.isRemovalFinal {
			endMaintenance()
		}
		if f.runTicks(3); test.renewsBeforeReceipt {
			requestGrant(true)
		}
		require.NoError(t, f.submitOutage(5*time.Minute, 4*time.Minute), name)
		f.runTicks(traffic.TicksPerEpoch)
		assert.InDelta(t, test.expectedMs, f.sumOutageMs(), 1, name)
	}
}
