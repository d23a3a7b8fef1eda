package datapath_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sim/timeline"
	"github.com/streamjury/streamjury/subscriber"
)

const (
	messagesPerSecond = 5000
	measuredCount     = 20 * messagesPerSecond
	subscriberCount   = 10
	roundTripTime     = 70 * time.Millisecond
)

// BenchmarkLossyDelivery publishes Poisson arrivals of 200 B for 20 s to separate clients, one round trip of 70 ms from
// the relays, and checks every delivery. The fault starts after one second. Run it with -benchtime 1x.
func BenchmarkLossyDelivery(b *testing.B) {
	for _, test := range []struct {
		name                       string
		primaryFilter, otherFilter frameFilter
	}{
		{"lossless", nil, nil},
		{"all_lose_1%", newRandomDropper(0.01), newRandomDropper(0.01)},
		{"primary_drops_10%", newRandomDropper(0.1), nil},
		{"primary_conceals_all", concealStream, nil},
	} {
		for _, hasLiveBackup := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/live_backup=%t", test.name, hasLiveBackup), func(b *testing.B) {
				n := newNetwork(b, networkOptions{epochLength: 10 * time.Minute})
				subscriptions := n.subscribeRemotely(hasLiveBackup)
				n.measureDelivery(b, subscriptions, func() {
					n.setFilters(test.otherFilter)
					n.relays[subscriptions[0].GetStats().PrimaryRelay].setFilter(test.primaryFilter)
				})
			})
		}
	}
}

func (n *testNetwork) subscribeRemotely(hasLiveBackup bool) (subscriptions []*subscriber.Subscription) {
	n.publishToAllRelays(1, 8)
	sites := &netfault.Network{SiteByAddress: map[string]int{}, RoundTripTime: roundTripTime, Timeline: timeline.New()}
	for _, remote := range n.relays {
		sites.SiteByAddress[remote.listenerConfig.Address] = 1
	}
	request := n.newRequest()
	request.LiveBackup = hasLiveBackup
	for range subscriberCount {
		subscription, err := n.trySubscribe(n.ctx, subscriber.Config{Dial: sites.NewDialer(0, transport.ResolveDial(nil))}, request)
		require.NoError(n.t, err)
		subscriptions = append(subscriptions, subscription)
		require.Equal(n.t, subscriptions[0].GetStats().PrimaryRelay, subscription.GetStats().PrimaryRelay)
	}
	return subscriptions
}

func (n *testNetwork) measureDelivery(b *testing.B, subscriptions []*subscriber.Subscription, startFault func()) {
	start, delays := time.Now(), make([]time.Duration, len(subscriptions)*measuredCount)
	var readers errgroup.Group
	for readerIndex, subscription := range subscriptions {
		readers.Go(func() error {
			for index := range measuredCount {
				message, err := subscription.Next(n.ctx)
				if err != nil {
					return err
				}
				if received := binary.BigEndian.Uint64(message.Payload); received != uint64(index) {
					return fmt.Errorf("received message %d, expected %d", received, index)
				}
				delays[readerIndex*measuredCount+index] = time.Since(start) - time.Duration(binary.BigEndian.Uint64(message.Payload[8:]))
			}
			return nil
		})
	}
	payload, dueAt := make([]byte, 200), start
	for index := range measuredCount {
		if index == messagesPerSecond {
			startFault()
		}
		dueAt = dueAt.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / messagesPerSecond))
		time.Sleep(time.Until(dueAt))
		binary.BigEndian.PutUint64(payload, uint64(index))
		binary.BigEndian.PutUint64(payload[8:], uint64(time.Since(start)))
		_, err := n.publisher.Publish(n.ctx, n.stream, payload)
		require.NoError(b, err)
	}
	require.NoError(b, readers.Wait())

	var duplicateCount, dialCount uint64
	for _, subscription := range subscriptions {
		stats := subscription.GetStats()
		duplicateCount, dialCount = duplicateCount+stats.DuplicateMessages, dialCount+stats.Dials
	}
	slices.Sort(delays)
	for unit, percentile := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(delays[(len(delays)-1)*percentile/100].Seconds()*1000, unit)
	}
	b.ReportMetric(100*float64(duplicateCount)/float64(len(delays)), "duplicate-%")
	b.ReportMetric(float64(dialCount)/subscriberCount, "dials")
	b.ReportMetric(0, "ns/op")
}
