package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/subscriber"
)

const (
	devicesRole     = "devices"
	expectedPayload = "latest message"
	tokenLifetime   = 12 * time.Hour
	pollInterval    = 20 * time.Millisecond
)

// deviceGroup is the devices of one process: those from FirstIndex up to but excluding EndIndex.
type deviceGroup struct {
	Source                            subscriber.Source
	TokenSecret                       []byte
	StartAt                           time.Time
	FirstIndex, EndIndex, Concurrency int
	PathPrefix                        string
}

func (g deviceGroup) getLogPath() string { return g.PathPrefix + ".log" }

// getMarkerPath names the file that exists once every device has joined.
func (g deviceGroup) getMarkerPath() string { return g.PathPrefix + ".joined" }

// runDevices keeps the devices connected until their tokens expire.
func (g deviceGroup) runDevices() (err error) {
	tokens := make([]string, g.EndIndex-g.FirstIndex)
	for offset := range tokens {
		tokens[offset], err = issuer.NewToken(g.TokenSecret, issuer.Claims{
			Subject: fmt.Sprint("account-", g.FirstIndex+offset), Streams: []string{g.Source.StreamName}, Expiry: g.StartAt.Add(tokenLifetime), WithholdingLimit: 1,
		})
		if err != nil {
			return err
		}
	}
	time.Sleep(time.Until(g.StartAt))
	joins, ctx := errgroup.WithContext(context.Background())
	joins.SetLimit(g.Concurrency)
	for offset, token := range tokens {
		joins.Go(func() error { return g.joinStream(ctx, g.FirstIndex+offset, token) })
	}
	if err := joins.Wait(); err != nil {
		return err
	}
	if err := os.WriteFile(g.getMarkerPath(), nil, 0o600); err != nil {
		return err
	}
	time.Sleep(tokenLifetime)
	return nil
}

// joinStream gives the device its own loopback address, because issuers and relays limit each source.
func (g deviceGroup) joinStream(ctx context.Context, index int, token string) error {
	dialer := transport.NewDialer()
	dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, byte(1+index>>16), byte(index>>8), byte(index))}
	device := subscriber.NewClient(subscriber.Config{Dial: transport.OverlapDials(dialer.DialContext)})
	subscription, err := device.Subscribe(ctx, subscriber.Request{Source: g.Source, Token: token, StartAtLatest: true})
	if err != nil {
		return fmt.Errorf("device %d: %w", index, err)
	}
	message, err := subscription.Next(ctx)
	if err == nil && string(message.Payload) != expectedPayload {
		return fmt.Errorf("device %d received %q, expected %q", index, message.Payload, expectedPayload)
	}
	return err
}

func (g deviceGroup) waitForJoins(ctx context.Context, process *supervisor.Process) error {
	for {
		if _, err := os.Stat(g.getMarkerPath()); err == nil {
			return nil
		}
		if _, hasExited := process.GetExitCode(); hasExited || retry.Sleep(ctx, pollInterval) != nil {
			log, _ := os.ReadFile(g.getLogPath()) // The log only adds detail.
			return fmt.Errorf("devices %d to %d did not all join before their process or the run ended: %s", g.FirstIndex, g.EndIndex-1, log)
		}
	}
}
