package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/test/robustness/cluster"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// streamInjector runs the faults of publishers, subscribers and the sponsor, one at a time.
type streamInjector struct {
	*run
	random *rand.Rand
}

var streamFaults = []struct {
	kind   string
	inject func(*streamInjector, context.Context, *stream) error
}{
	{"publisher restart", (*streamInjector).restartPublisher},
	{"publisher kill", (*streamInjector).killPublisher},
	{"publisher kill after lost messages", (*streamInjector).killPublisherAfterLoss},
	{"publisher kill after lost messages", (*streamInjector).killPublisherAfterLoss},
	{"publisher overlap", (*streamInjector).startStandby},
	{"publisher's connections half-open", (*streamInjector).cutPublisherConnections},
	{"publisher key rotation", (*streamInjector).rotatePublisherKey},
	{"subscribers' connections half-open", (*streamInjector).cutSubscriberConnections},
	{"sponsor daemon kill", (*streamInjector).killSponsor},
	{"service key rotation", (*streamInjector).rotateServiceKey},
	{"token secret rotation", (*streamInjector).rotateTokenSecret},
}

// injectStreamFaults runs shuffled cycles of streamFaults, and closes a stream in the middle of a cycle. It adds a
// subscriber after each fault. Half of these resume from a message that preceded the fault.
func (r *run) injectStreamFaults(ctx, scheduleCtx context.Context) error {
	f := &streamInjector{r, r.newRandom("sponsor faults", 0)}
	for {
		for step, index := range f.random.Perm(len(streamFaults)) {
			if !sleepFor(scheduleCtx, drawDuration(f.random, r.epoch/20, r.epoch/3)) {
				return nil
			}
			s := r.streams[min(f.random.IntN(permanentStreamCount), f.random.IntN(permanentStreamCount))]
			lastDelivery := r.findLastDelivery(s)
			end := r.startFault(streamFaults[index].kind, s.source.StreamName)
			err := streamFaults[index].inject(f, ctx, s)
			end()
			if err == nil && step == len(streamFaults)/2 {
				err = f.closeStream(ctx)
			}
			if err != nil {
				r.logProgress("stream faults stopped: %v", err)
				return err
			}
			r.startSubscriber(ctx, s, subscriberOptions{resumedAfter: drawElement(f.random, []*history.Delivery{nil, lastDelivery})})
		}
	}
}

// listRouteRelayIDs returns nothing while the ledger does not answer.
func (r *run) listRouteRelayIDs(ctx context.Context, s *stream) (ids []uint32) {
	ctx, cancel := context.WithTimeout(ctx, resendTimeout)
	defer cancel()
	route, _ := r.ledger.GetStreamRoute(ctx, client.StreamID(s.id))
	for _, relay := range route.GetRelays() {
		if relay.GetRelayId() != 0 {
			ids = append(ids, relay.GetRelayId())
		}
	}
	return ids
}

// replacePublisher calls endRun, and then starts the next run on s.publisher.
func (f *streamInjector) replacePublisher(ctx context.Context, s *stream, endRun func() error) error {
	next := &history.PublisherRun{Stream: s.source.StreamName, Run: s.current.Run + 1, Handover: history.Interval{Start: f.getElapsed()}}
	if err := endRun(); err != nil {
		return err
	}
	return f.startPublisher(ctx, s, next)
}

// switchToStandby swaps the two processes, and gives the next publisher a wrong clock if its binary permits.
func (f *streamInjector) switchToStandby(s *stream) error {
	s.publisher, s.standby = s.standby, s.publisher
	offset := drawElement(f.random, clockOffsets)
	f.logProgress("clock offset of %s: %v", s.publisher.Name, offset)
	return s.publisher.SetClockOffset(offset)
}

func (f *streamInjector) restartPublisher(ctx context.Context, s *stream) error {
	return f.replacePublisher(ctx, s, func() error { return f.flushPublisher(ctx, s) })
}

// probeCleanRestarts restarts every publisher while nothing else fails. Elsewhere in a run, a relay's outage excuses the
// gap of most restarts.
func (r *run) probeCleanRestarts(ctx context.Context) error {
	f := &streamInjector{run: r}
	for _, s := range r.listOpenStreams() {
		end := r.startFault("publisher restart", s.source.StreamName)
		err := f.restartPublisher(ctx, s)
		end()
		if err != nil {
			return err
		}
		if err := r.waitForCurrentRun(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

// probeEmptyPublisher starts a publisher on an empty disk while the whole ledger is down. Without routes it can only
// wait, and must then deliver every line.
func (r *run) probeEmptyPublisher(ctx context.Context) error {
	f, l, s, nodes := &streamInjector{run: r}, &ledgerInjector{run: r}, r.streams[1], r.listNodes()
	defer r.startFault("publisher start on an empty disk", s.source.StreamName)()
	l.killNodes(nodes)
	end := l.startLedgerFault("kill of all nodes", nodes)
	err := f.replacePublisher(ctx, s, func() error {
		flushErr := f.flushPublisher(ctx, s)
		_, err := s.publisher.DamageDisk(cluster.DiskEmpty, nil)
		return errors.Join(flushErr, err)
	})
	sleepFor(ctx, r.epoch)
	end()
	return errors.Join(err, l.restartNodes(nodes, 0), r.waitForNodes(ctx), r.waitForCurrentRun(ctx, s))
}

func (f *streamInjector) killPublisher(ctx context.Context, s *stream) error {
	return f.killPublisherWithDisk(ctx, s, cluster.DiskIntact, cluster.DiskOld)
}

// killPublisherWithDisk restarts the publisher after one of diskFaults.
func (f *streamInjector) killPublisherWithDisk(ctx context.Context, s *stream, diskFaults ...cluster.DiskFault) error {
	var diskFault cluster.DiskFault
	err := f.replacePublisher(ctx, s, func() error {
		f.stopProcess(s.publisher)
		s.stopInput()
		f.startSubscriber(ctx, s, subscriberOptions{})
		sleepFor(ctx, drawDuration(f.random, 0, 2*time.Second))
		diskFault = drawElement(f.random, diskFaults)
		_, err := s.publisher.DamageDisk(diskFault, nil)
		return err
	})
	if err == nil {
		s.current.KeepsDirectory = diskFault == cluster.DiskIntact
	}
	return err
}

// killPublisherAfterLoss first withholds messages from up to two relays, so that the relays disagree on the last one.
func (f *streamInjector) killPublisherAfterLoss(ctx context.Context, s *stream) error {
	ids, positions := f.listRouteRelayIDs(ctx, s), f.random.Perm(relaysPerStream)[:1+f.random.IntN(2)]
	for _, position := range positions {
		if position < len(ids) {
			f.cutConnections(s, f.relays[ids[position]-1])
		}
	}
	sleepFor(ctx, drawDuration(f.random, 100*time.Millisecond, 1500*time.Millisecond))
	return f.killPublisher(ctx, s)
}

// startStandby starts a second publisher beside the running one, which must then fail.
func (f *streamInjector) startStandby(ctx context.Context, s *stream) error {
	if err := f.waitForCurrentRun(ctx, s); err != nil {
		return err
	}
	replaced, stopInput := s.current, s.stopInput
	replaced.ReplacedAt = f.getElapsed()
	defer stopInput()
	return errors.Join(f.replacePublisher(ctx, s, func() error { return f.switchToStandby(s) }), f.waitForFailure(ctx, s.standby, replaced),
		f.savePublisherImage(ctx, s))
}

func (r *run) waitForCurrentRun(ctx context.Context, s *stream) error {
	return r.waitUntil(ctx, "a message of "+s.publisher.Name+" arrives", recoveryTimeout, func() bool {
		return r.findLastDelivery(s).Run == s.current.Run
	})
}

// savePublisherImage gives a later old disk the routes of this key, which a start during a ledger outage needs.
func (r *run) savePublisherImage(ctx context.Context, s *stream) error {
	return errors.Join(r.waitForCurrentRun(ctx, s), s.publisher.SaveDiskImage())
}

// waitForFailure waits for a replaced publisher, whose input continues, to exit. With code 0 it claims that every line
// is confirmed, which the check delivery then requires.
func (r *run) waitForFailure(ctx context.Context, publisher *cluster.Process, record *history.PublisherRun) error {
	defer publisher.Reset()
	return r.waitUntil(ctx, "the replaced "+publisher.Name+" exits", recoveryTimeout, func() bool {
		code, exited := publisher.GetExitCode()
		if exited {
			record.ExitedAt = r.getElapsed()
		}
		if record.Flushed = exited && code == 0; exited && !slices.Contains([]int{0, 1, 4}, code) {
			r.reportFailure("crash", "the replaced %s exited with code %d before %v", publisher.Name, code, r.getElapsed())
		}
		return exited
	})
}

// rotatePublisherKey follows docs/sponsor.md while the old key's publisher runs.
func (f *streamInjector) rotatePublisherKey(ctx context.Context, s *stream) error {
	f.restoreMutex.Lock()
	defer f.restoreMutex.Unlock()
	name := fmt.Sprintf("%s-run-%d", s.source.StreamName, s.current.Run+1)
	key, err := f.GenerateKey(name)
	if err := errors.Join(err, f.waitForCurrentRun(ctx, s)); err != nil {
		return err
	}
	s.setPublisherKey(name + ".key")
	err = f.replacePublisher(ctx, s, func() error {
		s.current.ReplacedAt = f.getElapsed()
		defer s.stopInput()
		return errors.Join(
			f.runLedgerCommand("stream", "update", s.source.StreamName, "--publisher", key.Public().String(), "--sponsor-key", "sponsor.key"),
			f.waitForFailure(ctx, s.publisher, s.current))
	})
	return errors.Join(err, f.savePublisherImage(ctx, s))
}

// cutConnections makes the connections of a stream's publisher to relays half-open. A nil s selects all subscribers.
func (r *run) cutConnections(s *stream, relays ...*relayNode) {
	var source *cluster.Process
	var streamName string
	if s != nil {
		source, streamName = s.publisher, s.source.StreamName
	}
	var group sync.WaitGroup
	for _, relay := range relays {
		group.Go(func() {
			if start := r.getElapsed(); r.DiscardTraffic(source, []*cluster.Process{relay.Process}) > 0 {
				appendRecord(r, &r.history.Cuts, history.Cut{Interval: history.Interval{Start: start, End: r.getElapsed()}, RelayID: relay.id, Stream: streamName})
			}
		})
	}
	group.Wait()
}

// cutPublisherConnections makes all of them half-open. In half of the draws the input ends before the publisher can notice.
func (f *streamInjector) cutPublisherConnections(ctx context.Context, s *stream) error {
	if err := f.waitForCurrentRun(ctx, s); err != nil {
		return err
	}
	f.cutConnections(s, f.relays...)
	if f.random.IntN(2) == 0 {
		return nil
	}
	sleepFor(ctx, drawDuration(f.random, 100*time.Millisecond, time.Second))
	return f.restartPublisher(ctx, s)
}

// cutSubscriberConnections makes every subscriber's connections to every relay half-open.
func (f *streamInjector) cutSubscriberConnections(context.Context, *stream) error {
	f.cutConnections(nil, f.relays...)
	return nil
}

// closeStream closes a stream while one of its subscribers has read none of its confirmed messages.
func (f *streamInjector) closeStream(ctx context.Context) error {
	open := f.listOpenStreams()
	if len(open) == permanentStreamCount {
		return nil
	}
	f.restoreMutex.Lock()
	defer f.restoreMutex.Unlock()
	s, startReading := open[permanentStreamCount], make(chan struct{})
	defer close(startReading)
	f.startSubscriber(ctx, s, subscriberOptions{startReading: startReading})
	sleepFor(ctx, 2*time.Second)
	if err := f.waitUntil(ctx, "every Subscribe has returned and the stream has been charged", recoveryTimeout, func() bool {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		stored, err := f.ledger.GetStream(ctx, client.StreamID(s.id))
		return err == nil && stored.GetTotalPaid() > 0 && f.pendingSubscriberCount.Load() == 0
	}); err != nil {
		return err
	}
	defer f.startFault("stream closed", s.source.StreamName)()
	err := errors.Join(f.flushPublisher(ctx, s), f.runLedgerCommand("stream", "close", s.source.StreamName, "--sponsor-key", "sponsor.key"))
	terms := f.history.Streams[s.id]
	s.isClosed, terms.ClosedAt = true, f.getElapsed()
	f.history.Streams[s.id] = terms
	return err
}
