package datapath_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/expectedfailure"
	"github.com/streamjury/streamjury/internal/issuer"
	"github.com/streamjury/streamjury/subscriber"
)

func TestTicketEndsWithItsTokenSecret(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
	subscription, _ := n.subscribe()
	n.stopIssuers()
	n.nextTokenSecret = bytes.Repeat([]byte{8}, issuer.MinTokenSecretSize)
	n.startIssuers(1)
	_, err := n.trySubscribe(n.ctx, subscriber.Config{}, n.newRequest())
	require.ErrorIs(t, err, subscriber.ErrDenied)

	n.publishBatches(1)
	var violation error
	if _, err := subscription.Next(n.ctx); err == nil {
		violation = errors.New("a subscriber that the replaced secret admitted reads a new message")
	}
	expectedfailure.Require(t, "tickets-outlive-token-secret", violation)
}
