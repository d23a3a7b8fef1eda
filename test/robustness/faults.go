package main

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/test/robustness/cluster"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// injectFaults runs the ledger's episodes and, at the same time, the faults of relays, publishers and the sponsor.
func (r *run) injectFaults(ctx context.Context, episodes []episode) error {
	r.startFault("relay kill without restart", r.relays[deadRelayID-1].Name)()
	r.relays[deadRelayID-1].Stop()
	scheduleCtx, endSchedule := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error {
		defer endSchedule()
		return r.injectLedgerFaults(ctx, episodes)
	})
	group.Go(func() error { return r.injectRelayFaults(ctx, scheduleCtx) })
	group.Go(func() error { return r.injectSponsorFaults(ctx, scheduleCtx) })
	return group.Wait()
}

// startFault records a fault from now until the returned function is called.
func (r *run) startFault(kind, target string) (end func() history.Interval) {
	r.logProgress("%s: %s", kind, target)
	start := r.getElapsed()
	return func() history.Interval {
		interval := history.Interval{Start: start, End: r.getElapsed()}
		appendRecord(r, &r.history.Faults, history.Fault{Interval: interval, Kind: kind, Target: target})
		return interval
	}
}

// stopProcess kills a process that is expected to be running.
func (r *run) stopProcess(process *cluster.Process) {
	if code, exited := process.GetExitCode(); exited {
		r.reportFailure("crash", "%s exited with code %d before %v", process.Name, code, r.getElapsed())
	}
	process.Stop()
}

// injectSponsorFaults restarts publishers and the sponsor's daemon, and adds subscribers: while a publisher is down,
// and after each fault. Half of the latter resume from a message that preceded the fault.
func (r *run) injectSponsorFaults(ctx, scheduleCtx context.Context) error {
	random := r.newRandom("sponsor faults", 0)
	for sleepFor(scheduleCtx, drawDuration(random, r.epoch/4, r.epoch)) {
		s := r.streams[min(random.IntN(len(r.streams)), random.IntN(len(r.streams)))]
		lastDelivery := r.findLastDelivery(s)
		var err error
		switch random.IntN(5) {
		case 0:
			end := r.startFault("sponsor daemon kill", r.sponsor.Name)
			r.stopProcess(r.sponsor)
			sleepFor(ctx, drawDuration(random, 0, time.Second))
			err = r.sponsor.Start()
			end()
		case 1:
			end := r.startFault("publisher restart", s.publisher.Name)
			if err = r.flushPublisher(ctx, s); err == nil {
				err = r.startPublisher(ctx, s)
			}
			end()
		default:
			end := r.startFault("publisher kill", s.publisher.Name)
			if random.IntN(3) != 0 {
				r.discardPublisherTraffic(ctx, s, random)
			}
			r.stopProcess(s.publisher)
			s.stopInput()
			r.startSubscriber(ctx, s, nil)
			sleepFor(ctx, drawDuration(random, 0, 2*time.Second))
			if _, err = s.publisher.DamageDisk(drawElement(random, []cluster.DiskFault{cluster.DiskIntact, cluster.DiskOld}), nil); err == nil {
				err = r.startPublisher(ctx, s)
			}
			end()
		}
		if err != nil {
			return err
		}
		r.startSubscriber(ctx, s, drawElement(random, []*history.Delivery{nil, lastDelivery}))
	}
	return nil
}

// discardPublisherTraffic withholds the publisher's next messages from up to two relays, so that the relays disagree on
// its last message if it is then killed. It does nothing while the ledger cannot name the stream's relays.
func (r *run) discardPublisherTraffic(ctx context.Context, s *stream, random *rand.Rand) {
	positions, duration := random.Perm(relaysPerStream)[:1+random.IntN(2)], drawDuration(random, 100*time.Millisecond, 1500*time.Millisecond)
	callCtx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	route, err := r.ledger.GetStreamRoute(callCtx, client.StreamID(s.id))
	if err != nil {
		return
	}
	var targets []*cluster.Process
	for _, position := range positions {
		if id := route.GetRelays()[position].GetRelayId(); id != 0 {
			targets = append(targets, r.relays[id-1].Process)
		}
	}
	if r.DiscardTraffic(s.publisher, targets) > 0 {
		defer r.startFault("publisher's last messages lost on some links", s.publisher.Name)()
		sleepFor(ctx, duration)
	}
}
