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
