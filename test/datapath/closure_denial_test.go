package datapath_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/subscriber"
)

var shortTicketOptions = networkOptions{epochLength: 10 * time.Minute, ticketLifetime: shortLifetime}

// denyAfterClosure fills the queue of a subscription that does not read, closes the stream, and refuses the token once the
// subscription has a grant of the closed stream.
func (n *testNetwork) denyAfterClosure(getByteCount, getGrantCount func() int) {
	const queuedBytes = 4 << 20
	n.publishMessages(350, 16_000)
	n.ledger.WaitUntil("the queue is full", func() bool { return getByteCount() >= queuedBytes-queuedBytes/50 })
	n.closeStream()
	n.waitForIssuerAnswers("the issuer knows of the closure", func(_ *apiv1.Grant, err error) bool { return err != nil })
	grantCount := getGrantCount()
	n.ledger.WaitUntil("a request after the closure has a grant", func() bool { return getGrantCount() >= grantCount+2 })
	n.stopIssuers()
	n.nextTokenSecret = bytes.Repeat([]byte{8}, issuer.MinTokenSecretSize)
	n.startIssuers(1)
}

func TestDenialAfterAClosureEndsTheSubscriptionAsDenied(t *testing.T) {
	n := startNetwork(t, shortTicketOptions)
	subscription, _ := n.subscribe()
	n.denyAfterClosure(func() int { return int(subscription.GetStats().Bytes) }, func() int { return int(subscription.GetStats().Grants) })
	n.ledger.WaitUntil("the subscription has ended", func() bool { return subscription.GetStatus().State == subscriber.StateEnded })
	var err error
	for err == nil {
		_, err = subscription.Next(n.ctx)
	}
	require.ErrorIs(t, err, subscriber.ErrDenied)
}
