package takeover

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

const (
	subscriberCount = 160
	// trafficMargin multiplies the least traffic that pays for a conviction.
	trafficMargin  = 1.25
	payPerPosition = 1000
	fundedEpochs   = 10_000
	tokenLifetime  = 24 * time.Hour
)

// deliveryCounts sums over all subscribers.
type deliveryCounts struct{ messageCount, gapCount atomic.Int64 }

// startTraffic adds a stream on every relay, with enough deliveries to pay for the audit.
func (t *takeover) startTraffic(ctx context.Context) error {
	network, err := t.ledger.GetNetwork(ctx)
	if err != nil {
		return err
	}
	key, relayCount := identity.GenerateKey(), network.Status.ActiveRelayCount
	settings := &apiv1.StreamSettings{
		Name: fmt.Sprintf("simulated-%x", key.Public().Bytes()[:3]), PublisherKey: key.Public().Bytes(),
		RelayCount: relayCount, PayPerEpoch: payPerPosition * uint64(relayCount), DeadlineMs: 2000,
	}
	order := &apiv1.StreamOrder{Settings: settings, TotalFunding: settings.PayPerEpoch * fundedEpochs}
	created, err := t.submit(ctx, t.devnet.SponsorKey, &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{order}})
	if err != nil {
		return err
	}
	id := protocol.StreamID(created.Result.Ids[0])
	t.tasks.Go(func() error {
		<-ctx.Done()
		_, err := t.submit(ctx, t.devnet.SponsorKey, &apiv1.CloseStreams{StreamIds: []uint32{uint32(id)}})
		return err
	})

	deliveriesPerS := trafficMargin * float64(rules.GetMinAuditedDeliveries(true, network.GetStatus().GetActiveRelayCount())) / protocol.GetEpochLength(network.Parameters).Seconds()
	messagesPerS := math.Ceil(deliveriesPerS / subscriberCount)
	t.startTask(ctx, func() error { return t.publishMessages(ctx, key, id, messagesPerS) })
	subscribers := subscriber.NewClient(subscriber.Config{})
	context.AfterFunc(ctx, func() { subscribers.Close() })
	for index := range subscriberCount {
		t.startTask(ctx, func() error { return t.receiveMessages(ctx, subscribers, settings, index) })
	}
	t.printLine("The new stream %s sends %v messages a second to %d subscribers, which pays for audits.", settings.Name, messagesPerS, subscriberCount)
	return nil
}

// startTask ignores the error of a task that ctx has ended.
func (t *takeover) startTask(ctx context.Context, task func() error) {
	t.tasks.Go(func() error {
		if err := task(); ctx.Err() == nil {
			return err
		}
		return nil
	})
}

func (t *takeover) publishMessages(ctx context.Context, key identity.PrivateKey, id protocol.StreamID, messagesPerS float64) error {
	opened, err := publisher.Open(ctx, publisher.Config{Ledger: t.ledger, Key: key, Logger: discardLogger})
	if err != nil {
		return fmt.Errorf("open the publisher: %w", err)
	}
	defer opened.Close()
	for limiter := rate.NewLimiter(rate.Limit(messagesPerS), 1+int(messagesPerS/10)); limiter.Wait(ctx) == nil; {
		if _, err := opened.Publish(ctx, id, []byte(time.Now().Format(time.RFC3339Nano))); err != nil {
			return fmt.Errorf("publish: %w", err)
		}
	}
	return nil
}

func (t *takeover) receiveMessages(ctx context.Context, subscribers *subscriber.Client, settings *apiv1.StreamSettings, index int) error {
	token, err := issuer.NewToken(t.devnet.TokenSecret, issuer.Claims{
		Subject: fmt.Sprint("simulated-", index), Streams: []string{settings.Name}, Expiry: time.Now().Add(tokenLifetime),
	})
	if err != nil {
		return err
	}
	source := subscriber.Source{IssuerAddress: t.devnet.IssuerAddress, ServiceKey: t.devnet.SponsorKey.Public(), StreamName: settings.Name}
	subscription, err := subscribers.Subscribe(ctx, subscriber.Request{Source: source, Token: token})
	if err != nil {
		return fmt.Errorf("subscribe: %w", err)
	}
	defer subscription.Close()
	for {
		_, err := subscription.Next(ctx)
		if _, isGap := errors.AsType[*subscriber.GapError](err); isGap {
			t.counts.gapCount.Add(1)
		} else if err != nil {
			return fmt.Errorf("receive: %w", err)
		} else {
			t.counts.messageCount.Add(1)
		}
	}
}
