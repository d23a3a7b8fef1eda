//go:build browser

package datapath_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/browsertest"
	"github.com/streamjury/streamjury/internal/failover"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/relay"
	"github.com/streamjury/streamjury/publisher"
)

// browserPage runs the bundle of web/subscriber, which `make test-browser` builds, on an origin of its own.
type browserPage struct {
	*testNetwork
	tab context.Context
}

// browserDelivery is an element of the list in testdata/subscriber.html.
type browserDelivery struct {
	Sequence  string           `json:"sequence"`
	Payload   string           `json:"payload"`
	RelayID   protocol.RelayID `json:"relayId"`
	LostCount int              `json:"lostCount"`
}

func openBrowserPage(t *testing.T) *browserPage { return openTimedBrowserPage(t, defaultTiming) }

func openTimedBrowserPage(t *testing.T, timing networkTiming) *browserPage {
	page := &browserPage{testNetwork: startTimedNetwork(t, timing), tab: browsertest.Start(t)}
	require.FileExists(t, "../../web/subscriber/dist/subscriber.js", "run `make test-browser`")
	files := http.NewServeMux()
	files.Handle("/", http.FileServer(http.Dir("testdata")))
	files.Handle("/dist/", http.FileServer(http.Dir("../../web/subscriber")))
	server := httptest.NewServer(files)
	t.Cleanup(server.Close)
	browsertest.Run(page.tab, t, chromedp.Navigate(server.URL+"/subscriber.html"))
	return page
}

// tryOpen returns the error of Subscription.open, or "". overrides replace the default options.
func (p *browserPage) tryOpen(overrides map[string]any) string {
	defaults := map[string]any{"issuerUrl": p.issuerURLs, "streamName": streamName, "token": p.newRequest(streamName).Token, "afterSequence": "0"}
	options, err := json.Marshal([]map[string]any{defaults, overrides})
	require.NoError(p.t, err)
	return browsertest.Run(p.tab, p.t, chromedp.Evaluate[string](fmt.Sprintf("openSubscription(Object.assign(...%s))", options), chromedp.EvalAwaitPromise))
}

func (p *browserPage) runScript(script string) {
	browsertest.Run(p.tab, p.t, chromedp.Evaluate[bool]("void ("+script+"), true"))
}

func (p *browserPage) waitUntil(expression string) {
	p.t.Helper()
	browsertest.Run(p.tab, p.t, chromedp.Poll[bool]("Boolean("+expression+")",
		chromedp.WithPollingInterval(10*time.Millisecond), chromedp.WithPollingTimeout(ledgertest.Timeout)))
}

// startReading subscribes, and returns the relay that delivers a first message.
func (p *browserPage) startReading() protocol.RelayID {
	require.Empty(p.t, p.tryOpen(nil))
	p.runScript("readSubscription()")
	return p.requirePayloads(p.publishMessages(1, 8)).RelayID
}

func (p *browserPage) takeDeliveries(count int) []browserDelivery {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("deliveries.length >= %d", count))
	return browsertest.Run(p.tab, p.t, chromedp.Evaluate[[]browserDelivery](fmt.Sprintf("deliveries.splice(0, %d)", count)))
}

// requirePayloads fails unless exactly the expected payloads come next. It returns the last delivery.
func (p *browserPage) requirePayloads(expected [][]byte) browserDelivery {
	p.t.Helper()
	deliveries := p.takeDeliveries(len(expected))
	for index, delivery := range deliveries {
		require.Equal(p.t, string(expected[index]), delivery.Payload)
	}
	return deliveries[len(deliveries)-1]
}

func TestBrowserGetsEveryMessageFromMisbehavingRelay(t *testing.T) {
	for name, decide := range listMisbehaviors() {
		t.Run(name, func(t *testing.T) {
			p := openBrowserPage(t)
			primary := p.startReading()
			index := 0
			numbered := func(delivery relay.Delivery) relay.Decision { index++; return decide(index, delivery.Frame) }
			p.relays[primary].decide.Store(&numbered)

			p.requirePayloads(p.publishMessages(100, 8))
			select {
			case report := <-p.lossReports: // A Go relay has verified its signature.
				require.Equal(t, uint32(primary), report.Receipt.GetRelayId())
			case <-p.ctx.Done():
				require.Fail(t, "no relay received a loss report")
			}
			require.NotEqual(t, primary, p.requirePayloads(p.publishMessages(1, 8)).RelayID)
		})
	}
}

func TestBrowserRepairsFirstMessageAndStaysAtItsRelay(t *testing.T) {
	p := openBrowserPage(t)
	require.Empty(t, p.tryOpen(nil))
	p.runScript("readSubscription()")
	for _, dropper := range p.relays {
		deliveryCount := 0
		dropFirstAndFifth := func(relay.Delivery) relay.Decision {
			if deliveryCount++; deliveryCount == 1 || deliveryCount == 5 {
				return relay.Decision{Action: relay.ActionDrop}
			}
			return relay.Decision{}
		}
		dropper.decide.Store(&dropFirstAndFifth)
	}
	p.requirePayloads(p.publishMessages(10, 8))
	p.waitUntil("subscription.statistics.repairedMessageCount === 2 && subscription.statistics.failoverCount === 0")
}

func TestBrowserLeavesStoppedAndStalledRelays(t *testing.T) {
	p := openBrowserPage(t)
	primary := p.startReading()
	require.NoError(t, p.relays[primary].server.Close())
	second := p.requirePayloads(p.publishMessages(50, 8)).RelayID
	require.NotEqual(t, primary, second)

	p.relays[second].isStalled.Store(true)
	p.waitUntil("subscription.statistics.failoverCount >= 2")
	require.NotContains(t, []protocol.RelayID{primary, second}, p.requirePayloads(p.publishMessages(1, 8)).RelayID)
}

func TestBrowserSignsReceiptAndSurvivesPublisherRestart(t *testing.T) {
	p := openBrowserPage(t)
	primary := p.startReading()
	receipt, err := p.relays[primary%relayCount+1].server.SendProbe(p.ctx, p.stream, primary, 0)
	require.NoError(t, err)
	require.Equal(t, uint32(1), receipt.GetReceivedCount())

	p.stopIssuers()
	require.NoError(t, p.publisher.Close())
	p.openPublisher()
	p.requirePayloads(p.publishMessages(3, publisher.MaxPayloadSize))
	p.runScript("subscription.close()")
	p.waitUntil("window.hasEnded")
}

func TestBrowserResumesAfterItsBufferOverflows(t *testing.T) {
	p := openBrowserPage(t)
	require.Empty(t, p.tryOpen(nil))
	var payloads [][]byte
	for range 8 { // 6.4 MiB: more than the page buffers, less than a relay retains.
		payloads = append(payloads, p.publishMessages(50, publisher.MaxPayloadSize)...)
	}
	p.runScript("readSubscription()")
	p.requirePayloads(payloads)
}

func TestBrowserReportsMessagesPastRetentionAsGap(t *testing.T) {
	p := openBrowserPage(t)
	p.startReading()
	last := p.requirePayloads(p.publishMessages(1, 8))
	p.runScript("subscription.close()")
	var payloads [][]byte
	for range 8 {
		payloads = append(payloads, p.publishMessages(100, publisher.MaxPayloadSize)...)
	}
	require.Empty(t, p.tryOpen(map[string]any{"afterSequence": last.Sequence}))
	p.runScript("readSubscription()")
	lostCount := p.takeDeliveries(1)[0].LostCount
	require.Positive(t, lostCount)
	p.requirePayloads(payloads[lostCount:])
}

func TestBrowserErrorsNameTheirCause(t *testing.T) {
	p := openBrowserPage(t)
	require.Regexp(t, "^AccessError: .*token", p.tryOpen(map[string]any{"token": ""}))
	require.Regexp(t, `^AccessError: .*"missing"`, p.tryOpen(map[string]any{"streamName": "missing"}))
	require.Contains(t, p.tryOpen(map[string]any{"issuerUrl": p.issuerURLs[(int(p.stream)+1)%shardCount]}), "no shard in issuerUrl serves")
}

func TestBrowserLeavesRelayThatSendsNoNewMessage(t *testing.T) {
	for name, startTactic := range listRetentionTactics() {
		t.Run(name, func(t *testing.T) {
			p := openBrowserPage(t)
			primary := p.startReading()
			first, err := strconv.ParseUint(p.requirePayloads(p.publishMessages(1, 8)).Sequence, 10, 64)
			require.NoError(t, err)
			startTactic(p.testNetwork, p.relays[primary])
			p.publishMessages(3, 8)
			last := p.takeDeliveries(3)[2]
			require.Equal(t, fmt.Sprint(first+3), last.Sequence)
			require.NotEqual(t, primary, last.RelayID)
			p.waitUntil("subscription.statistics.failoverCount > 0")
		})
	}
}

func TestBrowserRepairWaitsForRelaysThatAreBehind(t *testing.T) {
	p := openBrowserPage(t)
	pauses := p.reopenPausablePublisher()
	p.requirePayloads(p.publishAheadToDropper(pauses, p.startReading()))
}

func TestBrowserLeavesLateRelayAndReturnsToIt(t *testing.T) {
	p := openTimedBrowserPage(t, shortDeadlineTiming)
	primary := p.startReading()
	getCurrentRelay := func() protocol.RelayID { return p.requirePayloads(p.publishMessages(1, 8)).RelayID }
	p.relays[primary].delayMessages()
	p.ledger.WaitUntil("the subscriber moves", func() bool { return getCurrentRelay() != primary })
	p.relays[primary].decide.Store(nil)
	p.ledger.WaitUntil("the subscriber returns", func() bool { return getCurrentRelay() == primary })
}

func TestBrowserOutlastsItsFirstTicket(t *testing.T) {
	p := openTimedBrowserPage(t, shortTicketTiming)
	p.startReading()
	p.repeatPastTicketExpiry(func() { p.requirePayloads(p.publishMessages(1, 8)) })
}

func TestBrowserLosesNoMessageSilently(t *testing.T) {
	for name, runScenario := range listWithholdingScenarios() {
		t.Run(name, func(t *testing.T) {
			p := openBrowserPage(t)
			runScenario(p.testNetwork, func(after protocol.Sequence) requireFunc {
				require.Empty(t, p.tryOpen(map[string]any{"afterSequence": fmt.Sprint(after)}))
				p.runScript("readSubscription()")
				return func(expected [][]byte) protocol.RelayID { return p.requirePayloads(expected).RelayID }
			})
		})
	}
}

func TestBrowserReportsOneOfSeveralOutages(t *testing.T) {
	p := openTimedBrowserPage(t, longEpochTiming)
	p.startReading()
	p.stopRelaysInTurn(func(expected [][]byte) protocol.RelayID { return p.requirePayloads(expected).RelayID })
	p.waitUntil("subscription.statistics.lossReportCount === 1")
}

func TestBrowserKeepsItsLateRelayWhileNoOtherAnswers(t *testing.T) {
	p := openTimedBrowserPage(t, shortDeadlineTiming)
	primary := p.startReading()
	for id, assigned := range p.relays {
		if id != primary {
			require.NoError(t, assigned.server.Close())
		}
	}
	p.relays[primary].delayMessages()
	for range 2 * failover.MaxLateCount {
		p.requirePayloads(p.publishMessages(1, 8))
	}
	p.waitUntil("subscription.statistics.failoverCount === 0")
}
