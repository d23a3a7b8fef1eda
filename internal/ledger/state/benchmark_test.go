package state_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

// newScaledNetwork returns scale times 6,000 relays with Zipf stake and 40,000 unassigned streams with log-normal
// pay, of which 5% are wide.
func newScaledNetwork(b *testing.B, scale int, funding uint64) *statetest.Network {
	network, random := statetest.NewNetwork(b, epochLength), rand.New(rand.NewPCG(1, 2))
	relayCount := 6000 * scale
	for rank := range relayCount {
		network.JoinRelays(1, uint64(1000*math.Pow(float64(relayCount)/float64(rank+1), 0.6)))
	}
	orders := make([]*apiv1.StreamOrder, 40_000*scale)
	for index := range orders {
		positionCount := 5 + random.Uint32N(5)
		if index%20 == 0 {
			positionCount = 10 + random.Uint32N(21)
		}
		orders[index] = newOrder(fmt.Sprint("stream ", index), positionCount, 1+uint64(300*math.Exp(random.NormFloat64())), funding)
	}
	for batch := range slices.Chunk(orders, state.MaxBatchSize) {
		network.CreateStreams(batch...)
	}
	network.Events = nil
	return network
}

func measureHeapMiB() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / (1 << 20)
}

// reportBalance reports the lowest and the highest assigned pay of a relay, as fractions of the mean.
func reportBalance(b *testing.B, network *statetest.Network) {
	amounts := make([]float64, network.GetRelayCount())
	for id := range network.GetStreamCount() {
		stream := network.GetStream(protocol.StreamID(id + 1))
		for _, relayID := range stream.RelayIds {
			amounts[relayID-1] += float64(stream.Settings.PayPerEpoch) / float64(len(stream.RelayIds))
		}
	}
	mean := sumValues(amounts) / float64(len(amounts))
	b.ReportMetric(slices.Min(amounts)/mean, "min/mean")
	b.ReportMetric(slices.Max(amounts)/mean, "max/mean")
}

func BenchmarkState(b *testing.B) {
	for _, scale := range []int{1, 10} {
		b.Run(fmt.Sprintf("scale=%dx", scale), func(b *testing.B) { benchmarkScale(b, scale) })
	}
}

func benchmarkScale(b *testing.B, scale int) {
	unassigned := newScaledNetwork(b, scale, 1<<30)
	b.Run("AssignAll", func(b *testing.B) {
		var network *statetest.Network
		for b.Loop() {
			b.StopTimer()
			network = forkNetwork(b, unassigned)
			b.StartTimer()
			network.SealAndReveal(network.GetTime())
		}
		reportBalance(b, network)
	})
	unassigned.Launch()
	snapshot, initial := writeSnapshot(b, unassigned), unassigned.GetGenesis()
	relayIDs := make([]protocol.RelayID, unassigned.GetRelayCount())
	for index := range relayIDs {
		relayIDs[index] = protocol.RelayID(index + 1)
	}
	heapBefore := measureHeapMiB()
	network := forkNetwork(b, unassigned)
	stateMiB := measureHeapMiB() - heapBefore
	runtime.KeepAlive(unassigned)

	b.Run("Round", func(b *testing.B) {
		for roundCount := 0; b.Loop(); roundCount++ {
			if roundCount%16 == 0 {
				b.StopTimer()
				network.RecordPresence(relayIDs)
				b.StartTimer()
			}
			network.SealAndReveal(network.GetTime())
		}
	})
	b.Run("Vacancy", func(b *testing.B) {
		for b.Loop() {
			network.MustSubmit(owner, &apiv1.SetMaintenance{RelayId: 1, Enabled: true})
			network.SealAndReveal(network.GetTime())
			network.MustSubmit(owner, &apiv1.SetMaintenance{RelayId: 1})
			network.RecordPresence(relayIDs)
		}
	})
	b.Run("Presence", func(b *testing.B) {
		for b.Loop() {
			network.RecordPresence(relayIDs)
		}
	})
	b.Run("Hash", func(b *testing.B) {
		for b.Loop() {
			network.GetHash()
		}
		b.ReportMetric(float64(len(snapshot))/(1<<20), "snapshot-MiB")
	})
	b.Run("Restore", func(b *testing.B) {
		for b.Loop() {
			_, err := state.ReadSnapshot(initial, bytes.NewReader(snapshot))
			require.NoError(b, err)
		}
		b.ReportMetric(stateMiB, "state-MiB")
	})
	b.Run("Transfer", func(b *testing.B) {
		body, signer := network.NewBody(&apiv1.Transfer{RecipientKey: unknownSigner.Public().Bytes(), RecipientChecked: true, Amount: 1}), admin.Public()
		body.ExpiresAtMs = int64(network.GetTime().Add(time.Hour))
		for count := 0; b.Loop(); count++ {
			copy(body.RequestId, fmt.Append(body.RequestId[:0], count))
			network.ApplyTransaction(signer, body)
		}
	})
}

// addTraffic gives each stream a current rate and audience.
func addTraffic(network *statetest.Network) {
	for batch := range slices.Chunk(slices.Collect(network.IterateStreamIDs(0)), state.MaxBatchSize) {
		rates, audiences := new(apiv1.ReportPublishRates), new(apiv1.ReportAudiences)
		for _, id := range batch {
			rates.StreamIds, rates.MessagesPerEpoch = append(rates.StreamIds, uint32(id)), append(rates.MessagesPerEpoch, 90)
			counts := slices.Repeat([]uint32{7}, len(network.ObserveStream(id).Record.RelayIds))
			audiences.Audiences = append(audiences.Audiences, &apiv1.Audience{StreamId: uint32(id), SubscriberCounts: counts})
		}
		network.MustSubmit(publisher, rates)
		network.MustSubmit(service, audiences)
	}
}

// BenchmarkEpoch reports the longest entries of an epoch, which no transaction can overtake. Each includes the encoding and
// hashing of its outcome. The first relay has left the live state, so every lookup takes the path of an old network.
func BenchmarkEpoch(b *testing.B) {
	for _, scale := range []int{1, 10} {
		b.Run(fmt.Sprintf("scale=%dx", scale), func(b *testing.B) {
			network := newScaledNetwork(b, scale, 10_000)
			network.MustSubmit(owner, &apiv1.LeaveRelay{RelayId: 1})
			network.MustSubmit(owner, &apiv1.WithdrawStake{RelayId: 1})
			// Each settlement refills every deposit.
			network.MustSubmit(statetest.Sponsor, &apiv1.SetBudget{MonthlyLimit: math.MaxUint64, RunwayMs: (24 * time.Hour).Milliseconds()})
			network.Launch()
			relayIDs, durations := slices.Collect(network.IterateRelayIDs(0)), map[string][]time.Duration{}
			runEpoch := func() {
				longest, epoch := map[string]time.Duration{}, network.GetEpoch()
				measureEntry := func(name string, apply func() state.Outcome) {
					start := time.Now()
					encoded := state.AppendEvents(nil, apply().Events)
					if sha256.Sum256(encoded); network.GetEpoch() != epoch && longest["settlement"] == 0 {
						name = "settlement"
					}
					longest[name] = max(longest[name], time.Since(start))
				}
				addTraffic(network)
				for network.GetEpoch() == epoch {
					measureEntry("presence", func() state.Outcome { return network.RecordPresence(relayIDs) })
					measureEntry("seal", func() state.Outcome { return network.SealRound(network.GetTime().Add(2 * time.Second)) })
					measureEntry("reveal", func() state.Outcome {
						outcome, err := network.RevealRound(network.GetSealedRound(), sha256.Sum256(fmt.Append(nil, network.GetSealedRound())))
						require.NoError(b, err)
						return outcome
					})
				}
				for name, duration := range longest {
					durations[name] = append(durations[name], duration)
				}
			}
			runEpoch()
			runEpoch()
			clear(durations)
			for b.Loop() {
				runEpoch()
			}
			for name, longest := range durations {
				slices.Sort(longest)
				b.ReportMetric(longest[len(longest)/2].Seconds()*1000, name+"-ms")
			}
		})
	}
}
