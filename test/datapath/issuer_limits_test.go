package datapath_test

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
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
	expectedfailure.Require(t, "tickets-outlive-token-secret", violation, "replaced secret admitted reads a new message")
}

// The relays and issuers receive the same as in TestTicketEndsWithItsTokenSecret, where the token is forged.
func TestCustomerSurvivesAnIssuerOutageAfterTheTokenSecretIsReplaced(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
	n.publishToAllRelays(1, 8)
	request := n.newRequest()
	var currentToken atomic.Value
	currentToken.Store(request.Token)
	request.RefreshToken = func(context.Context) (string, error) { return currentToken.Load().(string), nil }
	subscription := n.subscribeWith(request)
	n.exchangeMessages(subscription, 1)

	n.stopIssuers()
	n.nextTokenSecret = bytes.Repeat([]byte{8}, issuer.MinTokenSecretSize)
	nextToken, err := issuer.NewToken(n.nextTokenSecret, issuer.Claims{Subject: "test", Streams: []string{"*"}, Expiry: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	currentToken.Store(nextToken)
	n.startIssuers(1)
	_, err = n.trySubscribe(n.ctx, subscriber.Config{}, n.newRequest())
	require.ErrorIs(t, err, subscriber.ErrDenied)

	n.stopIssuers()
	n.exchangeMessages(subscription, 3)
}
