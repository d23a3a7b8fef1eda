package admission_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/stream/relay/admission"
)

func TestFullRelayIsSharedByPayWhateverTheOrderOfArrival(t *testing.T) {
	requests := []admission.Request{
		{Sponsor: 1, Stream: 1, Pay: 10, Priority: admission.Primary},
		{Sponsor: 1, Stream: 2, Pay: 30, Priority: admission.Primary},
		{Sponsor: 2, Stream: 3, Pay: 60, Priority: admission.Primary},
		{Sponsor: 3, Stream: 4, Pay: 1000, Priority: admission.Backup},
	}
	type subscription struct{ stream protocol.StreamID }
	rapid.Check(t, func(t *rapid.T) {
		capacity, admitted := admission.NewCapacity[*subscription](), make(map[*subscription]bool)
		for _, request := range rapid.Permutation(slices.Concat(requests, requests)).Draw(t, "order") {
			for range 200 {
				added := &subscription{request.Stream}
				removed, _ := capacity.Admit(added, request, 100)
				admitted[added] = true
				delete(admitted, removed)
			}
		}
		counts := make([]int, len(requests))
		for remaining := range admitted {
			counts[remaining.stream-1]++
			capacity.Remove(remaining)
		}
		require.InDeltaSlice(t, []int{10, 30, 60, 0}, counts, 1)
		require.Zero(t, capacity.GetCount())
	})
}

func TestRenewalChangesASubscriptionsPriority(t *testing.T) {
	capacity, primary := admission.NewCapacity[string](), admission.Request{Priority: admission.Primary}
	capacity.Admit("old", primary, 1)
	removed, _ := capacity.Admit("new", primary, 1)
	require.Equal(t, "new", removed)
	capacity.Update("new", primary)
	capacity.Update("old", admission.Request{Priority: admission.BestEffortPrimary})
	removed, _ = capacity.Admit("new", primary, 1)
	require.Equal(t, "old", removed)
	require.Equal(t, 1, capacity.GetCount())
}

func TestFloodFromAnAuthorizedSourceDoesNotDropAnotherOne(t *testing.T) {
	handshakes := admission.NewHandshakes[string](64)
	honest, flooding := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")
	for _, address := range []netip.Addr{honest, flooding} {
		completed, _ := handshakes.Add(address, "")
		handshakes.RecordAuthorization(completed)
		require.True(t, handshakes.Remove(completed))
	}
	unknown, _ := handshakes.Add(honest.Next(), "unknown")
	spared, _ := handshakes.Add(honest, "spared")
	for range 1000 {
		flooding = flooding.Next()
		handshakes.Add(flooding, "flood")
	}
	require.Equal(t, 64, handshakes.GetCount())
	require.False(t, handshakes.Remove(unknown))
	require.True(t, handshakes.Remove(spared))
}

func TestGreedyHoldersLeaveSlotsForANewOne(t *testing.T) {
	pool := admission.Pool[int]{Size: 1024}
	holderCount := 0
	for ; pool.Acquire(holderCount); holderCount++ {
		for pool.Acquire(holderCount) {
		}
	}
	require.Greater(t, holderCount, 200)
	pool.Release(0)
	require.False(t, pool.Acquire(0))
	require.True(t, pool.Acquire(holderCount))
}

func TestFullRelayAdmitsALimitedTicket(t *testing.T) {
	for _, floodBatchLimit := range []uint32{0, 48} {
		capacity := admission.NewCapacity[int]()
		for index := range 1000 {
			capacity.Admit(index, admission.Request{Priority: admission.Primary, BatchLimit: floodBatchLimit}, 100)
		}
		const auditor = -1
		removed, _ := capacity.Admit(auditor, admission.Request{Priority: admission.Primary, BatchLimit: 48}, 100)
		require.NotEqual(t, auditor, removed)
		require.Equal(t, 100, capacity.GetCount())
	}
}

func TestFloodOfLimitedTicketsDisplacesNoPrimaryWithinItsExemption(t *testing.T) {
	const limit, exemptCount = 100, 500
	capacity := admission.NewCapacity[int]()
	capacity.MaxExemptCount = exemptCount
	admitAll := func(count int, request admission.Request) (removedCount int) {
		for range count {
			if _, isFull := capacity.Admit(capacity.GetCount()+removedCount, request, limit); isFull {
				removedCount++
			}
		}
		return removedCount
	}
	covered, limited := admission.Request{Priority: admission.Primary}, admission.Request{Priority: admission.Primary, BatchLimit: 48}
	require.Zero(t, admitAll(limit/2, covered))
	require.Zero(t, admitAll(exemptCount, limited))
	require.Equal(t, 1, admitAll(1, admission.Request{Priority: admission.Backup}))
	require.Equal(t, 1, admitAll(limit/2+1, covered))
	require.Equal(t, 1, admitAll(1, limited))
	require.Equal(t, limit+exemptCount, capacity.GetCount())
}

func TestTrafficIsShedFromTheFloodedStream(t *testing.T) {
	capacity, byteRates := admission.NewCapacity[int](), map[protocol.StreamID]float64{1: 100, 2: 1}
	fast, slow := admission.Request{Stream: 1, Priority: admission.Primary}, admission.Request{Stream: 2, Priority: admission.Primary}
	sample := admission.Request{Stream: 1, Priority: admission.Primary, BatchLimit: 48, IsUnmetered: true}
	for index, request := range []admission.Request{{Stream: 1, Priority: admission.Backup}, fast, fast, fast, fast, sample, slow} {
		capacity.Admit(index, request, 100)
	}
	require.Empty(t, capacity.ShedTraffic(byteRates, 501))
	require.Equal(t, []int{0, 4, 3}, capacity.ShedTraffic(byteRates, 201))
	require.False(t, capacity.ReserveBandwidth(fast))
	require.True(t, capacity.ReserveBandwidth(sample))
	require.True(t, capacity.ReserveBandwidth(slow))
	capacity.Remove(1)
	capacity.Remove(5)
	require.Empty(t, capacity.ShedTraffic(byteRates, 201))
	require.True(t, capacity.ReserveBandwidth(fast))
	require.False(t, capacity.ReserveBandwidth(fast))
}

func TestOlderStagesAreShedBeforeASample(t *testing.T) {
	capacity, byteRates := admission.NewCapacity[int](), map[protocol.StreamID]float64{0: 100}
	newRequest := func(limit uint32) admission.Request {
		return admission.Request{Priority: admission.Primary, BatchLimit: limit}
	}
	for index, limit := range []uint32{3072, 0, 192, 3072, 768} {
		capacity.Admit(index, newRequest(limit), 100)
	}
	require.Equal(t, []int{1, 3, 0}, capacity.ShedTraffic(byteRates, 200))
	require.False(t, capacity.ReserveBandwidth(newRequest(3072)), "a removed subscription returns")
	require.False(t, capacity.ReserveBandwidth(newRequest(768)))
	require.True(t, capacity.ReserveBandwidth(newRequest(192)))
}

func TestRedundantFeedYieldsItsBandwidth(t *testing.T) {
	capacity, byteRates := admission.NewCapacity[string](), map[protocol.StreamID]float64{0: 100}
	backup, redundant := admission.Request{Priority: admission.Backup}, admission.Request{Priority: admission.Redundant}
	capacity.Admit("primary", admission.Request{Priority: admission.Primary}, 100)
	capacity.Admit("first", backup, 100)
	capacity.Admit("shed", backup, 100)
	require.Equal(t, []string{"shed"}, capacity.ShedTraffic(byteRates, 200))
	require.False(t, capacity.ReserveBandwidth(backup))
	capacity.Update("first", redundant)
	require.False(t, capacity.ReserveBandwidth(redundant))
	require.True(t, capacity.ReserveBandwidth(backup))
	capacity.Admit("needed", backup, 100)
	require.Equal(t, []string{"first"}, capacity.ShedTraffic(byteRates, 200))
}

func TestShedStreamRegainsItsBandwidthFromAnotherStream(t *testing.T) {
	for priority, expectedCount := range map[admission.Priority]int{admission.Redundant: 3, admission.Backup: 3, admission.Primary: 1} {
		capacity, byteRates := admission.NewCapacity[int](), map[protocol.StreamID]float64{1: 100, 2: 100}
		primary := admission.Request{Stream: 1, Priority: admission.Primary}
		capacity.Admit(0, primary, 100)
		capacity.Admit(1, primary, 100)
		require.Equal(t, []int{1}, capacity.ShedTraffic(map[protocol.StreamID]float64{1: 300}, 400))
		for index := range 3 {
			capacity.Admit(-1-index, admission.Request{Sponsor: 2, Stream: 2, Priority: priority}, 100)
		}
		require.Empty(t, capacity.ShedTraffic(byteRates, 400))
		for index := range expectedCount {
			require.True(t, capacity.ReserveBandwidth(primary), "priority %d", priority)
			capacity.Admit(1+index, primary, 100)
		}
		require.False(t, capacity.ReserveBandwidth(primary))
		require.Equal(t, []int{-3, -2, -1}[:expectedCount], capacity.ShedTraffic(byteRates, 400))
	}
}

func TestBandwidthIsRefusedExactlyToASubscriptionThatWouldBeShed(t *testing.T) {
	byteRates := map[protocol.StreamID]float64{0: 0, 1: 101, 2: 211, 3: 907} // Primes, so no two streams' loads are equal.
	requests := rapid.Custom(func(t *rapid.T) admission.Request {
		stream := rapid.IntRange(0, 3).Draw(t, "stream")
		return admission.Request{
			Sponsor: protocol.SponsorID(stream % 2), Stream: protocol.StreamID(stream), Pay: uint64(stream),
			Priority:   admission.Priority(rapid.IntRange(0, int(admission.Primary)).Draw(t, "priority")),
			BatchLimit: rapid.SampledFrom([]uint32{0, 192, 768}).Draw(t, "limit"), IsUnmetered: rapid.IntRange(0, 4).Draw(t, "ticket") == 4,
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		capacity, limit := admission.NewCapacity[int](), float64(rapid.IntRange(0, 3000).Draw(t, "limit"))
		for index, request := range rapid.SliceOfN(requests, 1, 30).Draw(t, "requests") {
			capacity.ShedTraffic(byteRates, limit)
			isReserved := capacity.ReserveBandwidth(request)
			capacity.Admit(index, request, 100)
			require.Equal(t, !isReserved, slices.Contains(capacity.ShedTraffic(byteRates, limit), index))
		}
	})
}

func TestStreamWhoseSubscriptionsWereAllShedKeepsItsRate(t *testing.T) {
	capacity, primary := admission.NewCapacity[int](), admission.Request{Stream: 1, Priority: admission.Primary}
	capacity.Admit(0, primary, 100)
	require.Equal(t, []int{0}, capacity.ShedTraffic(map[protocol.StreamID]float64{1: 300}, 200))
	require.False(t, capacity.ReserveBandwidth(primary))
	require.Empty(t, capacity.ShedTraffic(map[protocol.StreamID]float64{1: 200}, 200))
	require.True(t, capacity.ReserveBandwidth(primary))
}

func TestNewStreamTakesBandwidthBeforeTheNextMeasurement(t *testing.T) {
	capacity, primary := admission.NewCapacity[int](), admission.Request{Stream: 1, Priority: admission.Primary}
	require.Empty(t, capacity.ShedTraffic(map[protocol.StreamID]float64{1: 100}, 200))
	for index := range 2 {
		require.True(t, capacity.ReserveBandwidth(primary))
		capacity.Admit(index, primary, 100)
	}
	require.False(t, capacity.ReserveBandwidth(primary))
}

func TestFirstSubscriptionOfAStreamDisplacesTrafficByItsPay(t *testing.T) {
	for pay, isExpected := range map[uint64]bool{2: false, 3: true} {
		capacity := admission.NewCapacity[int]()
		for index := range 2 {
			capacity.Admit(index, admission.Request{Stream: 2, Pay: 1, Priority: admission.Primary}, 100)
		}
		require.Empty(t, capacity.ShedTraffic(map[protocol.StreamID]float64{1: 200, 2: 100}, 200))
		require.Equal(t, isExpected, capacity.ReserveBandwidth(admission.Request{Stream: 1, Pay: pay, Priority: admission.Primary}), "pay %d", pay)
	}
}
