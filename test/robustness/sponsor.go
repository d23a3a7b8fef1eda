package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/subscriber"
	"github.com/streamjury/streamjury/test/robustness/cluster"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// tokenLifetime is shorter than a run, so a subscriber that cannot renew after a rotation loses messages.
const tokenLifetime = time.Minute

type sponsorDaemon struct {
	*cluster.Process
	issuerAddress, sentinelAddress string
	serviceKey                     client.PrivateKey
	// tokenSecret signs the subscribers' next tokens.
	tokenSecret atomic.Pointer[string]
}

func (r *run) createSponsorDaemon() (err error) {
	d := &sponsorDaemon{issuerAddress: r.AllocateAddress(), sentinelAddress: r.AllocateAddress()}
	d.Process = r.NewDaemon("sponsor", "sponsor", "run", "--service-key", "service.key", "--token-secret", "token.secret",
		"--issuer-listen-address", d.issuerAddress, "--sentinel-listen-address", d.sentinelAddress)
	r.sponsor, d.Binary = d, r.selectInitialBinary(r.binary)
	secret, secretErr := r.generateTokenSecret()
	d.tokenSecret.Store(&secret)
	d.serviceKey, err = r.GenerateKey("service")
	return errors.Join(err, secretErr)
}

func (r *run) generateTokenSecret() (string, error) {
	secret := rand.Text() + rand.Text()
	return secret, os.WriteFile(filepath.Join(r.Directory, "token.secret"), []byte(secret+"\n"), 0o600)
}

func signToken(secret, account, streamName string, lifetime time.Duration) (string, error) {
	claims := jwt.MapClaims{"sub": account, "exp": time.Now().Add(lifetime).Unix(), "streams": []string{streamName}, "withholding_limit": 5_000}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(secret))
}

func (r *run) registerServices() error {
	d := r.sponsor
	if _, err := r.RunBinary(d.Binary, "sponsor", "register", "--sponsor-key", "sponsor.key", "--service", d.serviceKey.Public().String(),
		"--issuer", d.issuerAddress, "--sentinel", d.sentinelAddress, "--timeout", recoveryTimeout.String()); err != nil {
		return fmt.Errorf("%w: %w", errNoProgress, err)
	}
	return nil
}

func (r *run) restartSponsor(ctx context.Context, downtime time.Duration) error {
	r.stopProcess(r.sponsor.Process)
	sleepFor(ctx, downtime)
	return r.sponsor.Start()
}

func (f *streamInjector) killSponsor(ctx context.Context, _ *stream) error {
	return f.restartSponsor(ctx, drawDuration(f.random, 0, time.Second))
}

// rotateServiceKey follows docs/sponsor.md.
func (f *streamInjector) rotateServiceKey(ctx context.Context, s *stream) (err error) {
	f.restoreMutex.Lock()
	defer f.restoreMutex.Unlock()
	if f.sponsor.serviceKey, err = f.GenerateKey("next-service"); err != nil {
		return err
	}
	return errors.Join(f.registerServices(),
		os.Rename(filepath.Join(f.Directory, "next-service.key"), filepath.Join(f.Directory, "service.key")), f.killSponsor(ctx, s))
}

// rotateTokenSecret accepts both secrets for a while and then only the new one, and probes each state.
func (f *streamInjector) rotateTokenSecret(ctx context.Context, s *stream) error {
	d, name, oldSecret := f.sponsor, f.streams[0].source.StreamName, *f.sponsor.tokenSecret.Load()
	f.stopProcess(d.Process)
	newSecret, err := f.generateTokenSecret()
	d.ExtraArguments = []string{"--previous-token-secret", "previous.secret"}
	d.tokenSecret.Store(&newSecret)
	err = errors.Join(err, os.WriteFile(filepath.Join(f.Directory, "previous.secret"), []byte(oldSecret), 0o600), d.Start(),
		f.probeAccess(ctx, history.AccessProbe{Token: "previous secret, during the overlap", IsValid: true}, oldSecret, name, 2*recoveryTimeout))
	sleepFor(ctx, time.Second)
	d.ExtraArguments = nil
	return errors.Join(err, f.killSponsor(ctx, s),
		f.probeAccess(ctx, history.AccessProbe{Token: "new secret", IsValid: true}, newSecret, name, 2*recoveryTimeout),
		f.probeAccess(ctx, history.AccessProbe{Token: "retired secret"}, oldSecret, name, tokenLifetime),
		f.probeInvalidClaims(ctx))
}

func (r *run) probeInvalidClaims(ctx context.Context) error {
	secret := *r.sponsor.tokenSecret.Load()
	return errors.Join(
		r.probeAccess(ctx, history.AccessProbe{Token: "another stream"}, secret, r.streams[1].source.StreamName, tokenLifetime),
		r.probeAccess(ctx, history.AccessProbe{Token: "expired"}, secret, r.streams[0].source.StreamName, -time.Minute))
}

// probeAccess records whether a token for streamName yields a message of the first stream, or ErrDenied.
func (r *run) probeAccess(ctx context.Context, probe history.AccessProbe, secret, streamName string, lifetime time.Duration) error {
	token, err := signToken(secret, "probe", streamName, lifetime)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	subscription, err := r.subscribers.Subscribe(ctx, subscriber.Request{Source: r.streams[0].source, Token: token})
	if err == nil {
		defer subscription.Close()
		for isGap := true; isGap; {
			_, err = subscription.Next(ctx)
			isGap = errors.As(err, new(*subscriber.GapError))
		}
	}
	if err != nil && !errors.Is(err, subscriber.ErrDenied) {
		return fmt.Errorf("%w: probe %+v ended at %v: %w", errNoProgress, probe, r.getElapsed(), err)
	}
	probe.IsServed = err == nil
	appendRecord(r, &r.history.AccessProbes, probe)
	return nil
}
