//go:build linux

package gateway_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/nats-io/nats.go"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/platform/keyfile"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

const payloadSize = 150

var (
	streamCount   = flag.Int("streams", 2000, "streams of the benchmark")
	messageRate   = flag.Int("rate", 100_000, "messages a second, over all streams")
	zipfExponent  = flag.Float64("zipf", 1.5, "exponent of the streams' popularity, above 1")
	coreCount     = flag.Int("cores", 8, "GOMAXPROCS of each process")
	usesNATSInput = flag.Bool("nats-input", false, "publish through a second gateway instead of the Go package")
	loadDuration  = flag.Duration("duration", 10*time.Second, "duration of the load")
)

// latencyRecorder requires each stream's messages in order and once. A payload has its time, stream and index.
type latencyRecorder struct {
	mutex       sync.Mutex
	origin      time.Time
	histogram   *hdrhistogram.Histogram
	nextIndexes []uint32
	errorCount  int
}

func newLatencyRecorder(origin time.Time) *latencyRecorder {
	return &latencyRecorder{origin: origin, histogram: hdrhistogram.New(1, time.Hour.Microseconds(), 3), nextIndexes: make([]uint32, *streamCount)}
}

func (r *latencyRecorder) recordPayload(payload []byte) {
	now := time.Since(r.origin)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stream, index := binary.BigEndian.Uint32(payload[8:]), binary.BigEndian.Uint32(payload[12:])
	if index != r.nextIndexes[stream] {
		r.errorCount++
	}
	r.nextIndexes[stream] = index + 1
	if index == 0 { // The first message of each stream precedes the load.
		return
	}
	_ = r.histogram.RecordValue((now - time.Duration(binary.BigEndian.Uint64(payload))).Microseconds())
}

func (r *latencyRecorder) reportLatency(b *testing.B, name string, expectedCount int) {
	waitUntil(b, name+" has every message", func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.histogram.TotalCount() >= int64(expectedCount)
	})
	require.Zero(b, r.errorCount)
	b.ReportMetric(float64(r.histogram.ValueAtQuantile(50))/1000, name+"-p50-ms")
	b.ReportMetric(float64(r.histogram.ValueAtQuantile(99))/1000, name+"-p99-ms")
}

func subscribeDirectly(b *testing.B, n *network, names []string, recorder *latencyRecorder) {
	source, err := subscriber.ParseSource(n.getURL(names[0], names[0]))
	require.NoError(b, err)
	token, err := os.ReadFile(filepath.Join(n.Directory, "token"))
	require.NoError(b, err)
	receiver := subscriber.NewClient(subscriber.Config{})
	b.Cleanup(receiver.Close)
	for _, source.StreamName = range names {
		subscription, err := receiver.Subscribe(b.Context(), subscriber.Request{Source: source, Token: string(token)})
		require.NoError(b, err)
		b.Cleanup(subscription.Close)
		go func() {
			for b.Context().Err() == nil {
				if message, err := subscription.Next(b.Context()); err == nil {
					recorder.recordPayload(message.Payload)
				}
			}
		}()
	}
}

type publishFunc func(stream int, payload []byte) error

func openPublisher(b *testing.B, n *network, names []string) publishFunc {
	genesis, err := client.LoadGenesis(filepath.Join(n.Directory, "genesis.json"))
	require.NoError(b, err)
	ledger, err := client.New(client.Config{Genesis: genesis})
	require.NoError(b, err)
	key, err := keyfile.Load(filepath.Join(n.Directory, "publisher.key"))
	require.NoError(b, err)
	sender, err := publisher.Open(b.Context(), publisher.Config{Ledger: ledger, Key: key, StreamNames: names, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(b, err)
	b.Cleanup(func() { _ = sender.Close(); ledger.Close() })
	ids := make([]publisher.StreamID, len(names))
	for index, name := range names {
		ids[index], err = sender.FindStream(name)
		require.NoError(b, err)
	}
	return func(stream int, payload []byte) error {
		_, err := sender.Publish(b.Context(), ids[stream], payload)
		return err
	}
}

func openNATSInput(b *testing.B, n *network, names []string) publishFunc {
	connection := connectNATS(b, n.startGateway("input", "--publish", "*", "--nats-route", "md.eq.*=eq/{1}").natsAddress)
	subjects := make([]string, len(names))
	for index := range names {
		subjects[index] = fmt.Sprint("md.eq.", index)
	}
	return func(stream int, payload []byte) error { return connection.Publish(subjects[stream], payload) }
}

// setCoreCount overrides the cluster's limit of two cores for each process.
func setCoreCount(b *testing.B) {
	original, wrapper := binaryPath, filepath.Join(b.TempDir(), "streamjury")
	require.NoError(b, os.WriteFile(wrapper, fmt.Appendf(nil, "#!/bin/sh\nGOMAXPROCS=%d exec %q \"$@\"\n", *coreCount, original), 0o700))
	binaryPath = wrapper
	b.Cleanup(func() { binaryPath = original })
}

// BenchmarkWatchlist delivers the same messages to a NATS client of a gateway and to a Go subscriber. The difference of
// their latencies is what the gateway adds.
func BenchmarkWatchlist(b *testing.B) {
	names := make([]string, *streamCount)
	for index := range names {
		names[index] = fmt.Sprint("eq/", index)
	}
	setCoreCount(b)
	n, origin := startNetwork(b, names...), time.Now()
	openInput := openPublisher
	if *usesNATSInput {
		openInput = openNATSInput
	}
	publish := openInput(b, n, names)
	g := n.startGateway("gateway", "--subscribe", n.getURL(names[0], "eq/*"))
	g.waitForSubscriptions(b, len(names))
	direct, forwarded := newLatencyRecorder(origin), newLatencyRecorder(origin)
	subscribeDirectly(b, n, names, direct)
	connection := connectNATS(b, g.natsAddress)
	_, err := connection.Subscribe("streamjury.out.>", func(message *nats.Msg) {
		if len(message.Header) > 0 {
			forwarded.recordPayload(message.Data)
		}
	})
	require.NoError(b, err)
	require.NoError(b, connection.Flush())

	payload, nextIndexes := make([]byte, payloadSize), make([]uint32, len(names))
	publishMessage := func(stream int) {
		binary.BigEndian.PutUint64(payload, uint64(time.Since(origin)))
		binary.BigEndian.PutUint32(payload[8:], uint32(stream))
		binary.BigEndian.PutUint32(payload[12:], nextIndexes[stream])
		nextIndexes[stream]++
		if err := publish(stream, payload); err != nil {
			b.Fatal(err)
		}
	}
	for stream := range names {
		publishMessage(stream)
	}
	waitUntil(b, "every stream flows", func() bool {
		return g.getMetric(`streamjury_gateway_nats_events_total{kind="message"}`) == float64(len(names))
	})
	time.Sleep(2 * time.Second)

	popularity := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), *zipfExponent, 1, uint64(len(names)-1))
	startCPU, start := g.getMetric("process_cpu_seconds_total"), time.Now()
	messageCount := int(loadDuration.Seconds() * float64(*messageRate))
	for index := range messageCount {
		time.Sleep(time.Duration(index)*time.Second/time.Duration(*messageRate) - time.Since(start))
		publishMessage(int(popularity.Uint64()))
	}
	direct.reportLatency(b, "direct", messageCount)
	forwarded.reportLatency(b, "gateway", messageCount)
	elapsed := time.Since(start).Seconds()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(messageCount)/elapsed, "messages/s")
	b.ReportMetric((g.getMetric("process_cpu_seconds_total")-startCPU)/elapsed, "gateway-cores")
	b.ReportMetric(g.getMetric("process_resident_memory_bytes")/(1<<20), "gateway-MiB")
}

// BenchmarkSlowHTTPClients reports a gateway's peak memory while GETs of a wildcard read nothing, and a NATS client reads everything.
func BenchmarkSlowHTTPClients(b *testing.B) {
	const slowStreamCount, clientCount, messageCount, messageSize = 64, 128, 64, 16_000
	names := make([]string, slowStreamCount)
	for index := range names {
		names[index] = fmt.Sprint("eq/", index)
	}
	setCoreCount(b)
	n := startNetwork(b, names...)
	publish := openPublisher(b, n, names)
	g := n.startGateway("gateway", "--subscribe", n.getURL(names[0], "eq/*"))
	g.waitForSubscriptions(b, len(names))
	var receivedCount atomic.Int64
	_, err := connectNATS(b, g.natsAddress).Subscribe("streamjury.out.eq.*._", func(*nats.Msg) { receivedCount.Add(1) })
	require.NoError(b, err)
	for range clientCount {
		body, err := requestEvents(b.Context(), g.httpURL+"eq/*", "")
		require.NoError(b, err)
		b.Cleanup(func() { _ = body.Close() })
		subscribedCount := 0
		for event := range parseEvents(body) {
			if event.kind == "started" {
				continue
			} else if subscribedCount++; event.kind != "subscribed" || subscribedCount == len(names) {
				break
			}
		}
	}
	b.ReportMetric(g.getMetric("process_resident_memory_bytes")/(1<<20), "idle-MiB")
	for range messageCount {
		for stream := range names {
			require.NoError(b, publish(stream, make([]byte, messageSize)))
		}
		time.Sleep(50 * time.Millisecond)
	}
	peakBytes := 0.0
	waitUntil(b, "the slow clients are disconnected, and the other has every message", func() bool {
		peakBytes = max(peakBytes, g.getMetric("process_resident_memory_bytes"))
		return g.getMetric("streamjury_gateway_slow_http_clients_total") >= clientCount/2 && receivedCount.Load() == slowStreamCount*messageCount
	})
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(peakBytes/(1<<20), "peak-MiB")
}
