package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/test/robustness/cluster"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// quietDuration has no fault, before the first and after the last.
const quietDuration = 10 * time.Second

// recordedRates are messages a second. All but the last make a publisher hold its writes.
var recordedRates = []float64{1000, 200, 60, 60, 30, 30, 30, 3}

// recordedStream is a name whose publishers are publisherCommand.
type recordedStream struct {
	*run
	name        string
	rate        float64
	random      *rand.Rand
	incarnation atomic.Int32
	keyCount    int
	runs        []*history.RecordedRun
	// publisher runs, and standby is stopped.
	publisher, standby *cluster.Process
}

func deriveKey(seed string) client.PrivateKey {
	return identity.NewKeyFromSeed(sha256.Sum256([]byte(seed)))
}

func (s *recordedStream) getKeySeed() string { return fmt.Sprint(s.name, "-key-", s.keyCount) }

func (s *recordedStream) getRecordPath(run int) string {
	return filepath.Join(s.Directory, fmt.Sprintf("%s-run-%d.record", url.PathEscape(s.name), run))
}

func (s *recordedStream) createStream() error {
	return s.runLedgerCommand("stream", "create", s.name, "--pay-per-epoch", "500", "--funding", "1000000", "--sponsor-key", "sponsor.key",
		"--publisher", deriveKey(s.getKeySeed()).Public().String())
}

func (s *recordedStream) recreateStream() error {
	s.incarnation.Add(1)
	if err := s.runLedgerCommand("stream", "close", s.name, "--sponsor-key", "sponsor.key"); err != nil {
		return err
	}
	return s.createStream()
}

func (s *recordedStream) replaceKey() error {
	s.keyCount++
	return s.runLedgerCommand("stream", "update", s.name, "--sponsor-key", "sponsor.key", "--publisher", deriveKey(s.getKeySeed()).Public().String())
}

func (s *recordedStream) startRun() error {
	record := &history.RecordedRun{Stream: s.name, Incarnation: int(s.incarnation.Load()), Run: len(s.runs)}
	s.runs = append(s.runs, record)
	s.publisher.ExtraArguments = []string{
		"--key-seed", s.getKeySeed(), "--record", s.getRecordPath(record.Run), "--run", fmt.Sprint(record.Run),
		"--latency-budget", drawElement(s.random, []string{"0s", "0s", "1ms", "100ms"}),
	}
	return s.publisher.Start()
}

// closeRun ends the input of process, and waits for the end of its Close.
func (s *recordedStream) closeRun(ctx context.Context, process *cluster.Process) error {
	process.Input().Close()
	defer process.Reset()
	return s.waitUntil(ctx, process.Name+" exits", recoveryTimeout, func() bool {
		code, exited := process.GetExitCode()
		if code > 1 {
			s.reportFailure("crash", "%s exited with code %d before %v", process.Name, code, s.getElapsed())
		}
		return exited
	})
}

// replaceRun ends the publisher in one of four ways, changes the stream in one of three, and starts the next publisher.
func (s *recordedStream) replaceRun(ctx context.Context) (err error) {
	ending, change := drawElement(s.random, []string{"close", "kill", "takeover", "pause"}), drawElement(s.random, []string{"nothing", "key", "stream"})
	defer s.startFault(fmt.Sprintf("publisher %s, replacing %s", ending, change), fmt.Sprintf("%s run %d", s.name, len(s.runs)-1))()
	previous := s.publisher
	if _, exited := previous.GetExitCode(); exited {
		s.logProgress("%s had exited", previous.Name)
	}
	switch ending {
	case "close":
		err = s.closeRun(ctx, previous)
	case "kill":
		previous.Reset()
	case "pause":
		previous.Signal(syscall.SIGSTOP)
	}
	isRunning := ending == "takeover" || ending == "pause"
	if isRunning || s.random.IntN(2) == 0 {
		s.publisher, s.standby = s.standby, s.publisher
	}
	switch change {
	case "key":
		err = errors.Join(err, s.replaceKey())
	case "stream":
		err = errors.Join(err, s.recreateStream())
	}
	sleepFor(ctx, time.Duration(s.random.IntN(2))*drawDuration(s.random, 0, 2*time.Second))
	if err = errors.Join(err, s.startRun()); err != nil || !isRunning {
		return err
	}
	sleepFor(ctx, drawDuration(s.random, 0, 4*time.Second))
	previous.Signal(syscall.SIGCONT)
	sleepFor(ctx, drawDuration(s.random, 0, 4*time.Second))
	return s.closeRun(ctx, previous)
}

// probeConfirmations replaces publishers, keys and streams just before, during and just after outages of the whole ledger, while
// relays and the issuer fail too.
func (r *run) probeConfirmations(ctx context.Context) error {
	binary, err := os.Executable()
	var streams []*recordedStream
	for index, rate := range recordedRates {
		s := &recordedStream{run: r, name: fmt.Sprint("recorded-", index), rate: rate * r.rateFactor, random: r.newRandom("recorded", index)}
		newProcess := func(suffix string) *cluster.Process {
			process := r.NewProcess(s.name+suffix, publisherCommand, "--stream", s.name, "--rate", fmt.Sprint(s.rate))
			process.Binary = binary
			return process
		}
		s.publisher, s.standby, streams = newProcess("-a"), newProcess("-b"), append(streams, s)
		if err = errors.Join(err, s.createStream(), s.startRun()); err != nil {
			return err
		}
		for _, kind := range readerKinds {
			r.background.Go(func() { r.followName(ctx, s, kind, true) })
		}
	}
	sleepFor(ctx, quietDuration)
	scheduleCtx, endSchedule := context.WithTimeout(ctx, r.probeDuration)
	defer endSchedule()
	var group errgroup.Group
	group.Go(func() error { return r.injectWideRelayFaults(ctx, scheduleCtx) })
	group.Go(func() error { return r.injectHandovers(ctx, scheduleCtx, streams) })
	group.Go(func() error { return r.injectReaderFaults(ctx, scheduleCtx, streams) })
	return errors.Join(group.Wait(), r.finishRecordedStreams(ctx, streams))
}

func (r *run) injectHandovers(ctx, scheduleCtx context.Context, streams []*recordedStream) error {
	l := &ledgerInjector{run: r, random: r.newRandom("outages", 0)}
	for ; scheduleCtx.Err() == nil; l.sleepBetween(ctx, 2, 5) {
		const leadTime = 2 * time.Second
		duration, nodes := drawDuration(l.random, 2*time.Second, 10*time.Second), r.listNodes()
		var group errgroup.Group
		for _, s := range streams {
			edge := drawElement(s.random, []time.Duration{leadTime, leadTime + duration, leadTime + duration + leadTime})
			group.Go(func() error {
				sleepFor(ctx, edge+drawDuration(s.random, -leadTime, leadTime/2))
				return s.replaceRun(ctx)
			})
		}
		sleepFor(ctx, leadTime)
		l.killNodes(nodes)
		end := l.startLedgerFault("kill of all nodes", nodes)
		sleepFor(ctx, duration)
		end()
		if err := errors.Join(l.restartNodes(nodes, 0), r.waitForNodes(ctx), group.Wait()); err != nil {
			return err
		}
	}
	return nil
}

// injectWideRelayFaults exceeds the downtime that the court excuses, so it needs long epochs. A kill of all relays leaves
// only the ledger with the end of a closed run.
func (r *run) injectWideRelayFaults(ctx, scheduleCtx context.Context) error {
	for random := r.newRandom("relay faults", 0); sleepFor(scheduleCtx, drawDuration(random, 0, 5*time.Second)); {
		kind, duration := drawElement(random, []string{"kill", "kill", "kill with an old disk", "pause", "partition"}), drawDuration(random, 0, 4*time.Second)
		count := drawElement(random, []int{1, 2, relayCount / 2, relayCount})
		var group errgroup.Group
		for _, index := range random.Perm(relayCount)[:count] {
			group.Go(func() error {
				_, err := r.interruptRelay(ctx, r.relays[index], kind, duration, count > 1)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// injectReaderFaults also starts two short-lived readers a second, so that some start in every state of a stream.
func (r *run) injectReaderFaults(ctx, scheduleCtx context.Context, streams []*recordedStream) error {
	for random := r.newRandom("reader faults", 0); sleepFor(scheduleCtx, drawDuration(random, 0, time.Second)); {
		s, kind := drawElement(random, streams), drawElement(random, readerKinds)
		r.background.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
			defer cancel()
			r.followName(ctx, s, kind, false)
		})
		switch random.IntN(60) {
		case 0:
			r.startFault("subscribers' connections half-open", "all")()
			r.cutConnections(nil, r.relays...)
		case 1, 2:
			r.startFault("sponsor daemon kill", "sponsor")()
			if err := r.restartSponsor(ctx, drawDuration(random, 0, time.Second)); err != nil {
				return err
			}
		}
	}
	return nil
}

// finishRecordedStreams requires a last run of each stream to be confirmed, and waits for its readers.
func (r *run) finishRecordedStreams(ctx context.Context, streams []*recordedStream) error {
	var group errgroup.Group
	for _, s := range streams {
		group.Go(func() error {
			err := errors.Join(s.closeRun(ctx, s.publisher), s.startRun())
			sleepFor(ctx, quietDuration)
			err = errors.Join(err, s.closeRun(ctx, s.publisher))
			for _, record := range s.runs {
				err = errors.Join(err, readPublisherRecord(s.getRecordPath(record.Run), r.startTime, record))
				appendRecord(r, &r.history.RecordedRuns, record)
			}
			last := s.runs[len(s.runs)-1]
			if last.ConfirmedCount == 0 || last.ConfirmedCount < len(last.Messages) {
				r.reportFailure("liveness", "the last run of %s has confirmed %d of %d messages", s.name, last.ConfirmedCount, len(last.Messages))
				return err
			}
			return errors.Join(err, r.waitUntil(ctx, "the last message of "+s.name+" arrives", recoveryTimeout, func() bool {
				r.mutex.Lock()
				defer r.mutex.Unlock()
				return !slices.ContainsFunc(r.history.Readers, func(reader *history.Reader) bool {
					count := len(reader.Deliveries)
					return reader.IsComplete && reader.Stream == s.name && (count == 0 || reader.Deliveries[count-1].Sequence < last.Messages[last.ConfirmedCount-1].Sequence)
				})
			}))
		})
	}
	return group.Wait()
}
