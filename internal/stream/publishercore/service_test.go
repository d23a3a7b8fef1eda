package publishercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestPongExtendsOnlyTheServiceOfAnAttachedRelay(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	p.publishConfirmed("a")
	w.advanceTime(time.Second)
	p.disconnectRelays(1)
	require.Error(t, p.HandleAck(w.now, getRelayID(2), &apiv1.StreamAck{Refusal: apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED}))

	pongTime := w.now.Add(time.Second)
	for index := range 3 {
		p.HandlePong(pongTime, getRelayID(index))
	}
	require.NotEmpty(t, p.ListService())
	for _, period := range p.ListService() {
		require.Equal(t, period.Relay == getRelayID(0), period.End.Equal(pongTime), "relay %d", period.Relay)
	}
}

func TestServiceAfterAReconnectionIncludesTheRedialDelay(t *testing.T) {
	for delay, expectedGap := range map[time.Duration]time.Duration{2 * time.Second: 3 * time.Second, time.Minute: 0} {
		w := newWorld(t)
		p := w.startPublisher()
		p.publishConfirmed("a")
		p.disconnectRelays(0)
		w.advanceTime(5 * time.Second)
		p.SetRedialDelay(getRelayID(0), delay)
		p.connectRelays(0)
		p.publishConfirmed("b")
		periods := p.ListService()
		require.Equal(t, getRelayID(0), periods[1].Relay)
		require.WithinDuration(t, periods[0].End.Add(expectedGap), periods[1].Start, 10*time.Millisecond, "delay %v", delay)
	}
}

func TestServiceAfterARepeatedAttachIncludesTheRetransmissionWait(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	p.publishConfirmed("a")
	p.links[0].isSilent = true
	p.publishConfirmed("b")
	w.advanceTime(3 * time.Second)
	p.links[0].isSilent = false
	w.waitUntil(func() bool { return len(p.ListService()) > relayCount })
	require.WithinDuration(t, w.now.Add(-3100*time.Millisecond), p.ListService()[1].Start, stepDuration)
}

// reconnectRepeatedly gives relay 0 count further periods of service.
func reconnectRepeatedly(p *Stream, start time.Time, count int) {
	feed := p.findFeed(getRelayID(0))
	for index := range count {
		feed.isServing = false
		feed.recordService(start.Add(time.Duration(index+1) * time.Second))
	}
}

func TestReconnectionsEraseNoService(t *testing.T) {
	const reconnectionCount = 40
	w := newWorld(t)
	p := w.startPublisher()
	p.publishConfirmed("a")
	for range reconnectionCount {
		p.disconnectRelays(0)
		w.advanceTime(time.Second)
		p.connectRelays(0)
		w.advanceTime(time.Second)
	}
	require.Len(t, p.ListService(), relayCount+reconnectionCount)
}

func TestExpiryKeepsReportableAndLatestService(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	p.publishConfirmed("a")
	reconnectRepeatedly(p.Stream, w.now, 100)
	p.ExpireService(w.now.Add(51 * time.Second))
	require.Len(t, p.ListService(), relayCount-1+50)
	p.ExpireService(w.now.Add(time.Hour))
	require.Len(t, p.ListService(), relayCount-1+minServicePeriods)
}

func TestServiceBeyondTheBoundLosesItsShortestPeriod(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	p.publishConfirmed("a")
	w.advanceTime(time.Second)
	p.publishConfirmed("b")
	longest := p.ListService()[0]
	reconnectRepeatedly(p.Stream, w.now, maxServicePeriods+10)
	require.Len(t, p.ListService(), relayCount-1+maxServicePeriods)
	require.Equal(t, longest, p.ListService()[0])
}
