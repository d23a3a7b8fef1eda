//go:build browser

package datapath_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/publisher"
)

func TestBrowserGetsEveryMessageAndKeepsMisbehavingPrimary(t *testing.T) {
	misbehaviors := listMisbehaviors()
	misbehaviors["drops 10 percent"] = newRandomDropper(0.1)
	for name, misbehavior := range misbehaviors {
		t.Run(name, func(t *testing.T) {
			p := openBrowserPage(startNetwork(t, networkOptions{}))
			primary := p.startReading(nil)
			primary.setFilter(misbehavior)
			p.ledger.WaitUntil("a backup receives a loss report", func() bool {
				p.exchangeBatches(21)
				return len(p.lossReports) > 0
			})
			report := (<-p.lossReports).Receipt // A relay has verified its signature.
			require.EqualValues(t, primary.id, report.GetRelayId())
			require.True(t, report.GetWebsocket())

			p.setFilters(dropFrame)
			primary.setFilter(nil)
			require.Equal(t, primary.id, p.exchangeBatches(1).RelayID)
		})
	}
}

func TestBrowserRepairsWithoutIterationOrDialForEachGap(t *testing.T) {
	p := openBrowserPage(startNetwork(t, networkOptions{}))
	require.Empty(t, p.tryOpen(nil))
	p.setFilters(listMisbehaviors()["drops every fifth"])
	payloads := p.publishBatches(201)
	p.waitUntil("subscription.statistics.messageCount === 201")
	require.Positive(t, p.getStatistic("repairedMessageCount"))
	require.Less(t, p.getStatistic("dialCount"), 20)
	p.runScript("readSubscription()")
	p.requirePayloads(payloads)
}

func TestBrowserReturnsToRestartedPrimary(t *testing.T) {
	p := openBrowserPage(startNetwork(t, networkOptions{}))
	primary := p.startReading(nil)
	require.NoError(t, primary.server.Close())
	require.NotEqual(t, primary.id, p.exchangeBatches(50).RelayID)
	p.restartRelays(primary)
	countSubscriptions := func() (count int) {
		for _, connected := range p.relays {
			count += connected.server.GetStatistics().SubscriptionCount
		}
		return count
	}
	p.ledger.WaitUntil("only the primary is connected", func() bool { return p.exchangeBatches(1).RelayID == primary.id && countSubscriptions() == 1 })
	p.closeSubscription()
	p.ledger.WaitUntil("no relay is connected", func() bool { return countSubscriptions() == 0 })
}

func TestBrowserLiveBackupCarriesSecondCopy(t *testing.T) {
	p := openBrowserPage(startNetwork(t, networkOptions{}))
	primary := p.startReading(browserOptions{"liveBackup": true})
	p.ledger.WaitUntil("both feeds deliver", func() bool {
		p.exchangeBatches(10)
		return p.getStatistic("duplicateMessageCount") >= 10
	})
	primary.setFilter(dropFrame)
	repairedCount := p.getStatistic("repairedMessageCount")
	p.exchangeBatches(50)
	require.Equal(t, repairedCount, p.getStatistic("repairedMessageCount"))
}

func TestBrowserSelectsSubjectsAndStart(t *testing.T) {
	p := openBrowserPage(startNetwork(t, networkOptions{}))
	earlier := p.publishToAllRelays(20, 8)
	p.startReading(browserOptions{"startAtLatest": true})
	require.Equal(t, p.lastSequence, p.requirePayloads(earlier[19:]).Sequence)
	p.closeSubscription()
	p.startReading(browserOptions{"afterSequence": fmt.Sprint(p.lastSequence - 5)})
	p.requirePayloads(earlier[15:])
	p.closeSubscription()
	p.startReading(browserOptions{"afterSequence": fmt.Sprint(p.lastSequence + 1000)})
	p.waitUntil("statuses.at(-1).state === 'ahead'")
	p.closeSubscription()

	p.startReading(browserOptions{"subjects": []string{"eq.*", "fx.>"}})
	for _, subject := range []string{"", "eq", "eq.AAPL", "eq.AAPL.bid", "bond.US", "fx.EUR.USD"} {
		_, err := p.publisher.PublishWithSubject(p.ctx, p.stream, subject, []byte(subject))
		require.NoError(t, err)
	}
	require.Equal(t, "fx.EUR.USD", p.requirePayloads([][]byte{[]byte("eq.AAPL"), []byte("fx.EUR.USD")}).Subject)
}

func TestBrowserReportsGapThoughOneRelayIsUnreachable(t *testing.T) {
	p := openBrowserPage(startNetwork(t, networkOptions{epochLength: 10 * time.Minute, relayLimits: relay.Limits{StreamHistoryBytes: 1 << 20, TotalHistoryBytes: 1 << 20}}))
	primary := p.startReading(nil)
	after := p.exchangeBatches(1).Sequence
	p.closeSubscription()
	payloads := p.publishToAllRelays(400, publisher.MaxPayloadSize)
	for _, trimmed := range p.relays {
		p.ledger.WaitUntil("the history is trimmed", func() bool { return trimmed.server.GetStatistics().HistoryBytes < 2<<20 })
	}
	p.relays[primary.id%relayCount+1].setFilter(dropFrame)

	p.startReading(browserOptions{"afterSequence": fmt.Sprint(after)})
	gap := p.takeDeliveries(1)[0]
	require.Equal(t, browserDelivery{Kind: "gap", After: after, Through: gap.Through}, gap)
	require.Less(t, int(gap.Through-after), len(payloads))
	p.requirePayloads(payloads[gap.Through-after:])
}

func TestBrowserBurstReachesReaderThatPauses(t *testing.T) {
	p := openBrowserPage(startNetwork(t, networkOptions{}))
	require.Empty(t, p.tryOpen(nil))
	payloads := make([][]byte, 4000)
	for index := range payloads {
		payloads[index] = fmt.Appendf(nil, "%0*d", 8<<10, index)
	}
	published := make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < len(payloads) && err == nil; index++ {
			_, err = p.publisher.Publish(p.ctx, p.stream, payloads[index])
		}
		published <- err
	}()
	p.waitUntil("subscription.statistics.byteCount > 3 << 20")
	require.Never(t, func() bool { return p.getStatistic("byteCount") > 5<<20 }, time.Second, 50*time.Millisecond)
	p.runScript("readSubscription()")
	p.requirePayloads(payloads)
	require.NoError(t, <-published)
	require.Zero(t, p.getStatistic("lossReportCount"))
}

func TestBrowserDeliversClosedStreamToItsEnd(t *testing.T) {
	p := openBrowserPage(startNetwork(t, networkOptions{}))
	require.Empty(t, p.tryOpen(nil))
	payloads := p.publishMessages(7000, 1000)
	p.closeStream()
	p.runScript("readSubscription()")
	p.requirePayloads(payloads)
	p.waitUntil("window.endReason?.startsWith('unknown-stream')")
	require.Zero(t, evaluateScript[int](p, "deliveries.length"))
}

func TestBrowserCleanRestartCostsNoGapAndNoDial(t *testing.T) {
	p := openBrowserPage(startNetwork(t, longEpochOptions))
	p.publishToAllRelays(1, 8)
	p.startReading(nil)
	p.exchangeBatches(1)
	p.stopIssuers()
	dialCount := p.getStatistic("dialCount")
	for range 3 {
		require.NoError(t, p.publisher.Close())
		p.waitUntil("subscription.status.state === 'no-publisher'")
		p.openStandby()
		p.exchangeBatches(2)
	}
	require.Equal(t, dialCount, p.getStatistic("dialCount"))
}

func TestBrowserResumeAfterLossOfAllStateReportsGap(t *testing.T) {
	p := openBrowserPage(startNetwork(t, networkOptions{}))
	path := p.moveToFaultyPath()
	p.publishMessages(22, 8)
	after, lostSequence := p.lastSequence-21, p.lastSequence
	path.disconnect()
	p.restartRelays(slices.Collect(maps.Values(p.relays))...)
	p.openStandby()
	payloads := p.publishMessages(2, 8)

	p.startReading(browserOptions{"afterSequence": fmt.Sprint(after)})
	gap := p.takeDeliveries(1)[0]
	require.Equal(t, after, gap.After)
	require.GreaterOrEqual(t, gap.Through, lostSequence)
	p.requirePayloads(payloads)
}

func TestBrowserIgnoresStepOfWallClock(t *testing.T) {
	p := openBrowserPage(startNetwork(t, networkOptions{}))
	primary := p.startReading(nil)
	p.runScript(`window.Date = class extends Date {
		constructor(time = Date.now()) { super(time); }
		static now() { return super.now() + 3600_000; }
	}`)
	p.exchangeBatchesFor(2*p.deadline + time.Second)
	p.waitUntil("delaysMs.at(-1) > 3000_000 && subscription.status.state === 'live'")
	require.Zero(t, p.getStatistic("lossReportCount"))

	receipt, err := p.relays[primary.id%relayCount+1].server.SendProbe(p.ctx, p.stream, primary.id, 0)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), time.UnixMilli(receipt.GetSignedAtMs()), time.Minute)
	require.EqualValues(t, p.lastSequence, receipt.GetHead())
	require.Zero(t, receipt.GetMissedCount())
	require.Nil(t, receipt.GetReportRight(), "the primary must not learn who may report it")
}

func TestBrowserBlockedEventLoopAccusesNobody(t *testing.T) {
	p := openBrowserPage(startNetwork(t, networkOptions{}))
	p.startReading(nil)
	p.exchangeBatches(20)
	blockedUntil := time.Now().Add(2 * p.deadline)
	p.runScript(fmt.Sprintf("setTimeout(() => { while (Date.now() < %d); })", blockedUntil.UnixMilli()))
	var payloads [][]byte
	p.ledger.WaitUntil("the event loop runs again", func() bool {
		payloads = append(payloads, p.publishBatches(1)...)
		return time.Now().After(blockedUntil)
	})
	p.requirePayloads(payloads)
	p.exchangeBatchesFor(p.deadline + time.Second)
	require.Zero(t, p.getStatistic("lossReportCount"))
}

func TestBrowserWithholdsPayOnlyWhenBilled(t *testing.T) {
	p := openBrowserPage(startNetwork(t, longEpochOptions))
	p.ledger.Launch()
	billedToken := p.newToken(issuer.Claims{WithholdingLimit: 10})
	for _, test := range []struct {
		options       browserOptions
		expectedCount int
	}{{nil, 0}, {browserOptions{"token": billedToken, "disableReceipts": true}, 0}, {browserOptions{"token": billedToken}, 1}} {
		p.startReading(test.options).setFilter(filterBatches(dropFrame))
		payloads := p.publishBatches(10)
		p.restartPublisher()
		p.requirePayloads(payloads)
		p.closeSubscription()
		require.Equal(t, test.expectedCount, p.getStatistic("withholdingReceiptCount"))
	}
}

func TestBrowserAnnouncesEachWait(t *testing.T) {
	p := openBrowserPage(startNetwork(t, networkOptions{}))
	p.startReading(nil)
	p.waitUntil("statuses.at(-1)?.state === 'live'")
	require.NoError(t, p.publisher.Close())
	p.waitUntil("statuses.at(-1).state === 'no-publisher'")
	for _, stopped := range p.relays {
		require.NoError(t, stopped.server.Close())
	}
	p.waitUntil("statuses.at(-1).state === 'unreachable' && statuses.at(-1).cause.message.includes('ws://')")
	p.closeSubscription()
	p.waitUntil("window.endReason === 'closed'")
}

// BenchmarkBrowserDelivery publishes 5,000 messages a second for 10 s. After 1 s the primary drops a share of the batches.
func BenchmarkBrowserDelivery(b *testing.B) {
	const messageCount, interval = 50_000, 200 * time.Microsecond
	for _, loss := range []float64{0, 0.1, 1} {
		b.Run(fmt.Sprint("loss=", loss), func(b *testing.B) {
			p := openBrowserPage(newNetwork(b, longEpochOptions))
			primary := p.startReading(nil)
			payloads, start := make([][]byte, messageCount), time.Now()
			for index := range payloads {
				if index == messageCount/10 {
					primary.setFilter(newRandomDropper(loss))
				}
				time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
				payloads[index] = fmt.Appendf(nil, "%0200d", index)
				_, err := p.publisher.Publish(p.ctx, p.stream, payloads[index])
				require.NoError(b, err)
			}
			p.waitUntil(fmt.Sprint("deliveries.length >= ", messageCount))
			p.requirePayloads(payloads)
			delaysMs := slices.Sorted(slices.Values(evaluateScript[[]float64](p, "delaysMs")))
			b.ReportMetric(delaysMs[messageCount/2], "p50-ms")
			b.ReportMetric(delaysMs[messageCount*99/100], "p99-ms")
			b.ReportMetric(100*float64(p.getStatistic("duplicateMessageCount"))/messageCount, "duplicate-%")
			b.ReportMetric(float64(p.getStatistic("dialCount")), "dials")
		})
	}
}
