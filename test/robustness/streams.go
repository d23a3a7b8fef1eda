package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/subscriber"
	"github.com/streamjury/streamjury/test/robustness/cluster"
	"github.com/streamjury/streamjury/test/robustness/history"
)

const (
	relaysPerStream = 5
	// fundedStreamCount streams receive top-ups. The deposit of the fourth stream runs out in the third epoch.
	fundedStreamCount = 3
	// permanentStreamCount streams are never closed.
	permanentStreamCount = 4
)

var streamPlans = []struct {
	messagesPerSecond, subscriberCount int
	history.StreamTerms
}{
	{40, 8, history.StreamTerms{PayPerEpoch: 20_003, InitialFunding: 10_000}},
	{8, 4, history.StreamTerms{PayPerEpoch: 5_000, InitialFunding: 1_000_000}},
	{2, 2, history.StreamTerms{PayPerEpoch: 997, InitialFunding: 1}},
	{1, 1, history.StreamTerms{PayPerEpoch: 700, InitialFunding: 1_600}},
	// These two are closed during a run. The first gets a refund, and the deposit of the second is empty by then.
	{4, 2, history.StreamTerms{PayPerEpoch: 500, InitialFunding: 1_000_000}},
	{1, 2, history.StreamTerms{PayPerEpoch: 500, InitialFunding: 1}},
}

type stream struct {
	id                uint32
	source            subscriber.Source
	messagesPerSecond int
	// publisher runs, and standby is stopped. They have separate data directories and clocks.
	publisher, standby *cluster.Process
	isClosed           bool
	// current is the running publisher's record. stopInput ends its input and waits for the last write.
	current   *history.PublisherRun
	stopInput func()
}

// launchNetwork admits the sponsor, creates the streams, and launches.
func (r *run) launchNetwork(ctx context.Context) error {
	publisherKey, publisherErr := r.GenerateKey("publisher")
	if err := errors.Join(publisherErr, r.createSponsorDaemon()); err != nil {
		return err
	}
	sponsorPublic, publisherPublic := r.sponsorKey.Public(), publisherKey.Public()
	order, counters := &apiv1.CreateStreams{}, []uint64{sponsorBalance}
	r.history.Streams = map[uint32]history.StreamTerms{}
	for index, plan := range streamPlans {
		name := fmt.Sprintf("stream-%d", index+1)
		order.Streams = append(order.Streams, &apiv1.StreamOrder{TotalFunding: plan.InitialFunding, Settings: &apiv1.StreamSettings{
			Name: name, PublisherKey: publisherPublic[:], RelayCount: relaysPerStream, PayPerEpoch: plan.PayPerEpoch, DeadlineMs: history.StreamDeadline.Milliseconds(),
		}})
		plan.Name, plan.RelayCount, plan.HasPublisher = name, relaysPerStream, true
		r.history.Streams[uint32(index+1)] = plan.StreamTerms
		counters[0] -= plan.InitialFunding
		counters = append(counters, plan.InitialFunding)
		s := &stream{
			id:                uint32(index + 1),
			source:            subscriber.Source{IssuerAddress: r.sponsor.issuerAddress, ServiceKey: sponsorPublic, StreamName: name},
			messagesPerSecond: plan.messagesPerSecond,
			publisher:         r.NewProcess("publisher-"+name+"-a", "publish", name, "--timeout", recoveryTimeout.String()),
			standby:           r.NewProcess("publisher-"+name+"-b", "publish", name, "--timeout", recoveryTimeout.String()),
		}
		s.standby.Binary = r.clockBinary
		if r.scenario == scenarioLiveUpgrade {
			s.publisher.Binary = r.selectInitialBinary(r.binary)
		}
		s.setPublisherKey("publisher.key")
		r.streams = append(r.streams, s)
	}
	r.history.InitialValues[sponsorGroup] = counters
	r.subscribers = subscriber.NewClient(subscriber.Config{})
	if err := errors.Join(
		r.submitSetupTransaction(ctx, r.adminKey, client.NewBody(&apiv1.AdmitSponsor{SponsorKey: sponsorPublic[:], Name: "sponsor"})),
		r.registerServices(),
		r.submitSetupTransaction(ctx, r.sponsorKey, client.NewBody(order)),
		r.raiseAuditBudget(ctx),
		r.restartSponsor(ctx, 0),
		r.waitUntilReady(ctx, r.sponsor.Process),
	); err != nil {
		return err
	}
	if !r.history.IsUpgraded || r.scenario == scenarioLiveUpgrade {
		if err := r.startTraffic(ctx); err != nil {
			return err
		}
	}
	for _, process := range r.ListProcesses() {
		if err := process.SaveDiskImage(); err != nil {
			return err
		}
	}
	return r.submitSetupTransaction(ctx, r.adminKey, client.NewBody(&apiv1.LaunchNetwork{LaunchTimeMs: time.Now().Add(3 * time.Second).UnixMilli()}))
}

func (s *stream) setPublisherKey(path string) {
	s.publisher.ExtraArguments = []string{"--publisher-key", path}
	s.standby.ExtraArguments = s.publisher.ExtraArguments
}

func (r *run) listOpenStreams() []*stream {
	return slices.DeleteFunc(slices.Clone(r.streams), func(s *stream) bool { return s.isClosed })
}

// startTraffic starts the publishers and the first subscribers. Half of these pin the service key, not the sponsor key.
func (r *run) startTraffic(ctx context.Context) error {
	for index, s := range r.streams {
		if err := r.startPublisher(ctx, s, &history.PublisherRun{Stream: s.source.StreamName}); err != nil {
			return err
		}
		for subscriberIndex := range streamPlans[index].subscriberCount {
			r.startSubscriber(ctx, s, subscriberOptions{pinsServiceKey: subscriberIndex%2 == 1, hasLiveBackup: subscriberIndex%3 == 2})
		}
	}
	return errors.Join(r.probeInvalidClaims(ctx), r.waitUntil(ctx, "every subscriber receives a message", recoveryTimeout, r.hasEverySubscriberReceived))
}

func (r *run) hasEverySubscriberReceived() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pendingSubscriberCount.Load() == 0 &&
		!slices.ContainsFunc(r.history.Subscriptions, func(s *history.Subscription) bool { return len(s.Deliveries) == 0 })
}

// formatPayload is about 150 bytes, and 8 KiB for one line in 97.
func formatPayload(streamName string, run, line int) string {
	size := 120
	if line%97 == 96 {
		size = 8 << 10
	}
	return fmt.Sprintf("%d %d %s %s", run, line, streamName, strings.Repeat(string(rune('a'+line%26)), size))
}

// startPublisher writes lines to a new `streamjury publish` process at Poisson times, with bursts.
func (r *run) startPublisher(ctx context.Context, s *stream, record *history.PublisherRun) error {
	if err := s.publisher.Start(); err != nil {
		return err
	}
	record.Handover.End = r.getElapsed()
	random := r.newRandom(record.Stream, record.Run)
	appendRecord(r, &r.history.PublisherRuns, record)
	ctx, cancel := context.WithCancel(ctx)
	input, done := s.publisher.Input(), make(chan struct{})
	s.current, s.stopInput = record, func() { cancel(); <-done }
	r.background.Go(func() {
		defer close(done)
		defer input.Close()
		for line := 0; ; line++ {
			meanInterval := float64(time.Second) / (float64(s.messagesPerSecond) * r.rateFactor)
			if isBurst := r.getElapsed()%(13*time.Second) < time.Second; isBurst {
				meanInterval /= 6
			}
			if !sleepFor(ctx, time.Duration(random.ExpFloat64()*meanInterval)) {
				return
			}
			appendRecord(r, &record.WriteTimes, r.getElapsed())
			if _, err := fmt.Fprintln(input, formatPayload(record.Stream, record.Run, line)); err != nil {
				return
			}
		}
	})
	return nil
}

// hasFailedForRestore reports whether the publisher's last output names a restore, which confirms no provisional run.
func hasFailedForRestore(publisher *cluster.Process) bool {
	log, _ := os.ReadFile(publisher.GetLogPath()) // An unreadable log excuses nothing.
	lastLine := log[bytes.LastIndexByte(bytes.TrimSpace(log), '\n')+1:]
	return bytes.Contains(lastLine, []byte("messages not confirmed: the ledger was restored from a backup"))
}

// flushPublisher ends the publisher's input, and requires it to confirm every line.
func (r *run) flushPublisher(ctx context.Context, s *stream) error {
	s.stopInput()
	return r.waitUntil(ctx, s.publisher.Name+" exits at the end of its input", recoveryTimeout, func() bool {
		code, exited := s.publisher.GetExitCode()
		if exited && code != 0 && hasFailedForRestore(s.publisher) {
			s.current.FailedForRestoreAt = r.getElapsed()
			s.publisher.Reset()
		} else if exited && code != 0 {
			r.reportFailure("crash", "%s exited with code %d before %v", s.publisher.Name, code, r.getElapsed())
		}
		s.current.Flushed = exited && code == 0
		return exited
	})
}
