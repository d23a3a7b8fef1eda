package datapath_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/expectedfailure"
	"github.com/streamjury/streamjury/internal/issuer"
	"github.com/streamjury/streamjury/internal/traffic"
	"github.com/streamjury/streamjury/subscriber"
)

func TestSubscriberOfAnotherIssuerCountsTowardTheAudience(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	n.waitForIssuers()
	n.issuers[int(n.stream)%issuerCount].stop()
	n.subscribe()
	time.Sleep(3 * traffic.GetTickInterval(n.epochLength)) // The home issuer reports a first subscriber at its next tick.

	stream, err := n.ledger.Client.GetStream(n.ctx, n.stream)
	require.NoError(t, err)
	subscriberCount := stream.GetUnweightedSubscriberCount()
	for _, count := range stream.GetSubscriberCounts() {
		subscriberCount += count
	}
	var violation error
	if subscriberCount != 1 {
		violation = fmt.Errorf("the ledger counts %d subscribers, expected 1", subscriberCount)
	}
	expectedfailure.Require(t, "other-issuers-subscribers-uncounted", violation)
}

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
