package datapath_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/subscriber"
)

// A new token secret alone ends no ticket, so a mistake in that setting stops no running subscription.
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
