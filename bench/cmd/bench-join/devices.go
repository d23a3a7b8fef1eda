package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
	"github.com/streamjury/streamjury/subscriber"
)

const (
	devicesRole   = "devices"
	tokenLifetime = 12 * time.Hour
)

// deviceGroup is the devices of one process: those from FirstIndex up to but excluding EndIndex.
type deviceGroup struct {
	Sources                           []subscriber.Source
	TokenSecret                       []byte
	StartAt                           time.Time
	FirstIndex, EndIndex, Concurrency int
	// ArrivalRate, unless it is 0, replaces Concurrency.
	ArrivalRate float64
	Until       string
	UsesOnlyTLS bool
	PathPrefix  string
}

func (g deviceGroup) getLogPath() string { return g.PathPrefix + ".log" }

// getProgressPath names a file whose size is the number of devices that have joined.
func (g deviceGroup) getProgressPath() string { return g.PathPrefix + ".joined" }

// runDevices returns only when a device fails.
func (g deviceGroup) runDevices() (err error) {
	tokens := make([]string, g.EndIndex-g.FirstIndex)
	for offset := range tokens {
		tokens[offset], err = issuer.NewToken(g.TokenSecret, issuer.Claims{
			Subject: fmt.Sprint("account-", g.FirstIndex+offset), Streams: []string{"*"}, Expiry: g.StartAt.Add(tokenLifetime), WithholdingLimit: 1,
		})
		if err != nil {
			return err
		}
	}
	progress, err := os.Create(g.getProgressPath())
	if err != nil {
		return err
	}
	time.Sleep(time.Until(g.StartAt))
	devices, ctx := errgroup.WithContext(context.Background())
	var joinedCount atomic.Int64
	devices.Go(func() (err error) {
		for err == nil && retry.Sleep(ctx, pollInterval) == nil {
			err = progress.Truncate(joinedCount.Load())
		}
		return err
	})
	var joins errgroup.Group
	if g.ArrivalRate == 0 {
		joins.SetLimit(g.Concurrency)
	}
	for offset, token := range tokens {
		if g.ArrivalRate > 0 {
			time.Sleep(time.Until(g.StartAt.Add(time.Duration(float64(offset) / g.ArrivalRate * float64(time.Second)))))
		}
		joins.Go(func() error {
			if g.joinStreams(ctx, devices, g.FirstIndex+offset, token) == nil {
				joinedCount.Add(1)
			}
			return nil
		})
	}
	return devices.Wait()
}

// joinStreams gives the device its own loopback address, and passes its readers and any failure to devices.
func (g deviceGroup) joinStreams(ctx context.Context, devices *errgroup.Group, index int, token string) error {
	dial := transport.OverlapDials(func(ctx context.Context, network, address string) (net.Conn, error) {
		dialer, host := transport.NewDialer(), net.IPv4(127, byte(1+index>>16), byte(index>>8), byte(index))
		if dialer.LocalAddr = (&net.TCPAddr{IP: host}); network == "udp" {
			if dialer.LocalAddr = (&net.UDPAddr{IP: host}); g.UsesOnlyTLS {
				return nil, errors.ErrUnsupported
			}
		}
		return dialer.DialContext(ctx, network, address)
	})
	if g.Until == "grant" {
		source := g.Sources[0]
		session := issuerclient.NewPool(dial).NewSession(source.IssuerAddress, source.ServiceKey, source.StreamName, identity.GenerateKey())
		session.SetSource(strings.Fields(strings.ReplaceAll(source.FallbackAddresses, ",", " ")), 0)
		_, err := session.RequestGrant(ctx, token)
		for attempt := 0; err != nil && retry.Sleep(ctx, max(retry.GetDelay(attempt, time.Second/4, 5*time.Second), session.GetRetryDelay())) == nil; attempt++ { // As a subscription does.
			_, err = session.RequestGrant(ctx, token)
		}
		return err
	}
	device := subscriber.NewClient(subscriber.Config{Dial: dial})
	var joins errgroup.Group
	for _, source := range g.Sources {
		joins.Go(func() error {
			subscription, err := device.Subscribe(ctx, subscriber.Request{Source: source, Token: token, StartAtLatest: g.Until == "message"})
			number := -1
			if err == nil && g.Until == "message" {
				number, err = readNumber(ctx, subscription)
			}
			devices.Go(func() error { return fmt.Errorf("device %d: %w", index, followNumbers(ctx, subscription, number, err)) })
			return err
		})
	}
	return joins.Wait()
}

func readNumber(ctx context.Context, subscription *subscriber.Subscription) (int, error) {
	message, err := subscription.Next(ctx)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(message.Payload))
}

// followNumbers returns joinErr, or the first failure to receive the number after last within two publish intervals.
// Any number may follow a last of -1.
func followNumbers(ctx context.Context, subscription *subscriber.Subscription, last int, joinErr error) (err error) {
	var number int
	for err = joinErr; err == nil; last = number {
		readContext, cancel := context.WithTimeout(ctx, 2*publishInterval)
		if number, err = readNumber(readContext, subscription); err == nil && last >= 0 && number != last+1 {
			err = fmt.Errorf("received message %d, expected %d", number, last+1)
		}
		if cancel(); errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			return describeStall(ctx, subscription, last)
		}
	}
	return err
}

// describeStall waits for the overdue message, whose publish time tells a late publisher from a late delivery.
func describeStall(ctx context.Context, subscription *subscriber.Subscription, last int) error {
	stall := fmt.Sprintf("no message within %s of message %d; status %q; %+v", 2*publishInterval, last, subscription.GetStatus(), subscription.GetStats())
	ctx, cancel := context.WithTimeout(ctx, 2*publishInterval)
	defer cancel()
	message, err := subscription.Next(ctx)
	if err != nil {
		return fmt.Errorf("%s; then %w", stall, err)
	}
	return fmt.Errorf("%s; then message %s from relay %d, %s after its publication", stall, message.Payload, message.Relay, time.Since(message.PublishedAt))
}
