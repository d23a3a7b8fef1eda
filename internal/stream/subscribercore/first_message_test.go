package subscribercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLossOfAStreamsFirstMessagesIsCertain(t *testing.T) {
	m := newModel(t, 1, 3)
	m.subscribe(Config{})
	m.setBehaviors(m.relays, behavior{dropRate: 1, deniesRepairs: true})
	m.publishBatches(1, time.Second)
	m.stopPublisher(false)
	m.advance(time.Minute)
	require.Equal(t, []Action{{Kind: ActionGap, Until: m.getHead()}}, m.listActions(ActionGap))
	requireVector(t, "loss_of_the_first_messages", m)
}
