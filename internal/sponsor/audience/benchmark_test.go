package audience_test

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
)

// BenchmarkTickAtFullScale has 2 million billed accounts on 40,000 streams of Zipf popularity.
func BenchmarkTickAtFullScale(b *testing.B) {
	const subscriptionCount, streamCount, now = 2_000_000, 40_000, protocol.Timestamp(1000)
	routes, random := audience.Routes{}, rand.New(rand.NewPCG(1, 2))
	for id := range uint32(streamCount) {
		route := &apiv1.StreamRoute{StreamId: id + 1, PayPerEpoch: 1000}
		for position := range uint32(7) {
			route.Relays = append(route.Relays, &apiv1.RelayEndpoint{RelayId: (id*7+position)%6000 + 1})
		}
		routes[protocol.StreamID(id+1)] = route
	}
	counter := audience.NewCounter(audience.Limits{MaxSubscriptions: subscriptionCount, MaxAccountSubscriptions: 64, CountedDuration: 30 * time.Minute})
	counter.SetCounting(true, now)
	counter.SetReported(nil, routes)
	popularity := rand.NewZipf(random, 1.01, 300, streamCount-1)
	for index := range uint64(subscriptionCount) {
		counter.CountTicketEvents(&apiv1.CountTicketEventsRequest{Events: []*apiv1.TicketEvent{{
			StreamId: uint32(popularity.Uint64()) + 1, SubscriberKey: binary.BigEndian.AppendUint64(make([]byte, 24), index), Slot: random.Uint64(),
			Account: random.Uint64(), WithholdingLimit: float64(1 + random.IntN(100)), TimeMs: int64(now), ExpiresAtMs: int64(now.Add(time.Hour)), AccessMs: time.Hour.Milliseconds(),
		}}}, routes)
	}
	runTick := func() {
		counter.RunTick(routes, now)
		counter.MeasureLoads(routes, nil, 1, now)
	}
	runTick()
	b.ReportAllocs()
	for b.Loop() {
		runTick()
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/subscriptionCount, "B/subscription")
	runtime.KeepAlive(counter)
}
