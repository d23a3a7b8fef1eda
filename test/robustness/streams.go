package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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
	// fundedStreamCount streams receive top-ups. The deposit of the last stream runs out in the third epoch.
	fundedStreamCount = 3
)

var streamPlans = []struct {
	messagesPerSecond, subscriberCount int
	history.StreamTerms
}{
	{40, 8, history.StreamTerms{PayPerEpoch: 20_003, InitialFunding: 10_000}},
	{8, 4, history.StreamTerms{PayPerEpoch: 5_000, InitialFunding: 1_000_000}},
	{2, 2, history.StreamTerms{PayPerEpoch: 997, InitialFunding: 1}},
	{1, 1, history.StreamTerms{PayPerEpoch: 700, InitialFunding: 1_600}},
}

type stream struct {
	id                uint32
	source            subscriber.Source
	messagesPerSecond int
	publisher         *cluster.Process
	random            *rand.Rand
	// current is the running publisher's record. stopInput ends its input and waits for the last write.
	current   *history.PublisherRun
	stopInput func()
}

// startStreams admits the sponsor, creates the streams, starts their publishers and subscribers, and launches.
func (r *run) startStreams(ctx context.Context) error {
	serviceKey, serviceErr := r.GenerateKey("service")
	publisherKey, publisherErr := r.GenerateKey("publisher")
	if err := errors.Join(serviceErr, publisherErr); err != nil {
		return err
	}
	sponsorPublic, servicePublic, publisherPublic := r.sponsorKey.Public(), serviceKey.Public(), publisherKey.Public()
	issuerAddress, sentinelAddress, monitorAddress := r.AllocateAddress(), r.AllocateAddress(), r.AllocateAddress()
	order, counters := &apiv1.CreateStreams{}, []uint64{sponsorBalance}
	r.history.Streams = map[uint32]history.StreamTerms{}
	for index, plan := range streamPlans {
		name := fmt.Sprintf("stream-%d", index+1)
		order.Streams = append(order.Streams, &apiv1.StreamOrder{TotalFunding: plan.InitialFunding, Settings: &apiv1.StreamSettings{
			Name: name, PublisherKey: publisherPublic[:], RelayCount: relaysPerStream, PayPerEpoch: plan.PayPerEpoch, DeadlineMs: 5000,
		}})
		plan.RelayCount = relaysPerStream
		r.history.Streams[uint32(index+1)] = plan.StreamTerms
		counters[0] -= plan.InitialFunding
		counters = append(counters, plan.InitialFunding)
		r.streams = append(r.streams, &stream{
			id:                uint32(index + 1),
			source:            subscriber.Source{IssuerAddress: issuerAddress, ServiceKey: servicePublic, StreamName: name},
			messagesPerSecond: plan.messagesPerSecond,
			publisher:         r.NewProcess("publisher-"+name, "publish", name, "--publisher-key", "publisher.key"),
			random:            r.newRandom("publish", index),
		})
	}
	r.history.InitialValues[sponsorGroup] = counters
	r.sponsor = r.NewProcess("sponsor", "sponsor", "run", "--service-key", "service.key", "--public", "--monitor-address", monitorAddress,
		"--issuer-listen-address", issuerAddress, "--sentinel-listen-address", sentinelAddress)
	services := &apiv1.SponsorServices{ServiceKey: servicePublic[:], IssuerAddresses: []string{issuerAddress}, SentinelAddresses: []string{sentinelAddress}}
	if err := errors.Join(
		r.submitSetupTransaction(ctx, r.adminKey, client.NewBody(&apiv1.AdmitSponsor{SponsorKey: sponsorPublic[:], Name: "sponsor"})),
		r.submitSetupTransaction(ctx, r.sponsorKey, client.NewBody(services)),
		r.submitSetupTransaction(ctx, r.sponsorKey, client.NewBody(order)),
		r.raiseAuditBudget(ctx),
		r.sponsor.Start(),
	); err != nil {
		return err
	}
	if err := r.waitUntilReady(ctx, "sponsor", monitorAddress); err != nil {
		return err
	}
	r.subscribers = subscriber.NewClient(subscriber.Config{})
	for index, plan := range streamPlans {
		if err := r.startPublisher(ctx, r.streams[index]); err != nil {
			return err
		}
		for range plan.subscriberCount {
			r.startSubscriber(ctx, r.streams[index], nil)
		}
	}
	if err := r.waitUntil(ctx, "every stream delivers a message", recoveryTimeout, r.isEveryStreamFlowing); err != nil {
		return err
	}
	for _, process := range r.ListProcesses() {
		if err := process.SaveDiskImage(); err != nil {
			return err
		}
	}
	return r.submitSetupTransaction(ctx, r.adminKey, client.NewBody(&apiv1.LaunchNetwork{LaunchTimeMs: time.Now().Add(3 * time.Second).UnixMilli()}))
}

func (r *run) isEveryStreamFlowing() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	flowing := map[string]bool{}
	for _, subscription := range r.history.Subscriptions {
		if len(subscription.Deliveries) > 0 {
			flowing[subscription.Stream] = true
		}
	}
	return len(flowing) == len(r.streams)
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
func (r *run) startPublisher(ctx context.Context, s *stream) error {
	if err := s.publisher.Start(); err != nil {
		return err
	}
	record := &history.PublisherRun{Stream: s.source.StreamName}
	if s.current != nil {
		record.Run = s.current.Run + 1
	}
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
			if !sleepFor(ctx, time.Duration(s.random.ExpFloat64()*meanInterval)) {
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

// flushPublisher ends the publisher's input, and requires it to confirm every line.
func (r *run) flushPublisher(ctx context.Context, s *stream) error {
	s.stopInput()
	return r.waitUntil(ctx, s.publisher.Name+" exits at the end of its input", recoveryTimeout, func() bool {
		code, exited := s.publisher.GetExitCode()
		if exited && code != 0 {
			r.reportFailure("crash", "%s exited with code %d before %v", s.publisher.Name, code, r.getElapsed())
		}
		s.current.Flushed = exited && code == 0
		return exited
	})
}

// findLastDelivery returns the newest message of the stream's first subscription, or nil if it has none.
func (r *run) findLastDelivery(s *stream) *history.Delivery {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, subscription := range r.history.Subscriptions {
		if count := len(subscription.Deliveries); subscription.Stream == s.source.StreamName && count > 0 {
			last := subscription.Deliveries[count-1]
			return &last
		}
	}
	return nil
}

// startSubscriber records one subscription until ctx ends. It starts at the next message if resumedAfter is nil.
func (r *run) startSubscriber(ctx context.Context, s *stream, resumedAfter *history.Delivery) {
	request := subscriber.Request{Source: s.source}
	if resumedAfter != nil {
		request.AfterSequence = subscriber.Sequence(resumedAfter.Sequence)
	}
	r.background.Go(func() {
		subscription, err := r.subscribers.Subscribe(ctx, request)
		if err != nil {
			r.reportFailure("delivery", "subscribe to %s: %v", s.source.StreamName, err)
			return
		}
		defer subscription.Close()
		record := &history.Subscription{Stream: s.source.StreamName, SubscribedAt: r.getElapsed(), ResumedAfter: resumedAfter}
		appendRecord(r, &r.history.Subscriptions, record)
		for {
			message, err := subscription.Next(ctx)
			if ctx.Err() != nil {
				return
			}
			if err != nil {
				appendRecord(r, &record.Errors, fmt.Sprintf("at %v: %v", r.getElapsed(), err))
				sleepFor(ctx, pollInterval)
				continue
			}
			delivery := history.Delivery{At: r.getElapsed(), Sequence: uint64(message.Sequence)}
			_, err = fmt.Sscan(string(message.Payload), &delivery.Run, &delivery.Line)
			if err != nil || string(message.Payload) != formatPayload(record.Stream, delivery.Run, delivery.Line) {
				delivery.Run = -1
			}
			appendRecord(r, &record.Deliveries, delivery)
		}
	})
}
