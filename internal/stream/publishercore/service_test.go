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
	periods := p.TakeService()
	require.NotEmpty(t, periods)
	for _, period := range periods {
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
		periods := p.TakeService()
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
	w.waitUntil(func() bool { return len(p.endedService) > 0 })
	require.WithinDuration(t, w.now.Add(-3100*time.Millisecond), p.TakeService()[1].Start, stepDuration)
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
	require.Len(t, p.TakeService(), relayCount+reconnectionCount)
	require.Len(t, p.TakeService(), relayCount)
}

func TestServiceOfARelayThatLeftIsTakenOnce(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	p.publishConfirmed("a")
	route := p.route
	route.Relays = route.Relays[1:]
	p.SetRoute(w.now, route)
	require.Len(t, p.TakeService(), relayCount)
	require.Len(t, p.TakeService(), relayCount-1)
}
