package main

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/streamjury/streamjury/test/robustness/cluster"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// sharedOutageRelayCount relays hold over 20% of the stake.
const sharedOutageRelayCount = 4

// injectRelayFaults stays within the promise. An outage starts three epochs after the relay's last one, and lasts
// under one epoch unless it is shared.
func (r *run) injectRelayFaults(ctx, scheduleCtx context.Context) error {
	random, nextFaultTimes := r.newRandom("relay faults", 0), map[uint32]time.Duration{}
	for step := 1; sleepFor(scheduleCtx, drawDuration(random, 0, r.epoch/2)); step++ {
		candidates := slices.DeleteFunc(slices.Clone(r.relays), func(relay *relayNode) bool {
			return relay.id == deadRelayID || r.getElapsed() < nextFaultTimes[relay.id]
		})
		random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
		count, duration, isShared := 1, drawDuration(random, r.epoch/20, r.epoch*9/10), step%10 == 0
		if isShared {
			count, duration = sharedOutageRelayCount, drawDuration(random, 3*r.epoch/2, 5*r.epoch/2)
		}
		if len(candidates) < count {
			continue
		}
		kind := drawElement(random, []string{"kill", "kill with an old disk", "pause", "partition"})
		outages, errs := make([]history.RelayOutage, count), make([]error, count)
		var group sync.WaitGroup
		for index, relay := range candidates[:count] {
			group.Go(func() { outages[index], errs[index] = r.interruptRelay(ctx, relay, kind, duration, isShared) })
		}
		group.Wait()
		for _, outage := range outages {
			appendRecord(r, &r.history.RelayOutages, outage)
			nextFaultTimes[outage.RelayID] = outage.End + 3*r.epoch
		}
		if err := errors.Join(errs...); err != nil {
			return err
		}
	}
	return nil
}

// probeWithholding partitions one relay while nothing else fails, and then another whose receipts must outlast a kill of
// the issuer. Elsewhere in a run, a relay has too few billed subscribers for a lower bound, because receipts are a random sample.
func (r *run) probeWithholding(ctx context.Context) error {
	// With this many subscribers, a given relay is nobody's primary in under one of 10,000 runs.
	const subscriberCount = 42
	s := r.streams[1]
	for range subscriberCount {
		r.startSubscriber(ctx, s, subscriberOptions{})
	}
	sleepFor(ctx, 3*r.epoch)
	excludedIDs := []uint32{deadRelayID}
	for _, killsIssuer := range []bool{false, true} {
		var ids []uint32
		if err := r.waitUntil(ctx, "the ledger returns a route", recoveryTimeout, func() bool {
			r.restartExitedNodes()
			ids = slices.DeleteFunc(r.listRouteRelayIDs(ctx, s), func(id uint32) bool { return slices.Contains(excludedIDs, id) || r.isRecentlyAssigned(s, id) })
			return len(ids) > 0
		}); err != nil {
			return err
		}
		excludedIDs = append(excludedIDs, ids[0])
		outage, err := r.interruptRelay(ctx, r.relays[ids[0]-1], "partition", r.epoch*9/10, false)
		outage.IsOnlyFault = true
		appendRecord(r, &r.history.RelayOutages, outage)
		if killsIssuer && err == nil {
			sleepFor(ctx, r.epoch/2)
			end := r.startFault("sponsor daemon kill with pending receipts", s.source.StreamName)
			err = r.restartSponsor(ctx, 0)
			end()
		}
		if err != nil {
			return err
		}
		// Claims are due before the end of the next epoch.
		sleepFor(ctx, 2*r.epoch)
	}
	return nil
}

// isRecentlyAssigned reports whether a route of s in the last epoch lacks relayID. That relay may have no subscriber yet, and its assignment excuses an outage.
func (r *run) isRecentlyAssigned(s *stream, relayID uint32) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.history.Routes, func(route *history.Route) bool {
		return route.Stream == s.source.StreamName && route.End > r.getElapsed()-r.epoch && !slices.Contains(route.RelayIDs, relayID)
	})
}

func (r *run) interruptRelay(ctx context.Context, relay *relayNode, kind string, duration time.Duration, isShared bool) (history.RelayOutage, error) {
	name := "relay " + kind
	if isShared {
		name += ", shared"
	}
	end := r.startFault(name, relay.Name)
	var stoppedUntil time.Duration
	var maxKnownNodeID uint64
	var err error
	switch kind {
	case "pause":
		relay.Signal(syscall.SIGSTOP)
		sleepFor(ctx, duration)
		stoppedUntil = r.getElapsed()
		relay.Signal(syscall.SIGCONT)
	case "partition":
		// The relay keeps its outgoing connections, so the ledger sees it as present while no client reaches it.
		heal := r.BlockLinks([]cluster.Link{{From: relay.Process}, {To: relay.Process}})
		sleepFor(ctx, duration)
		heal()
	case "kill":
		stoppedUntil, err = r.restartRelay(ctx, relay, duration, cluster.DiskIntact)
	default:
		stoppedUntil, err = r.restartRelay(ctx, relay, duration, cluster.DiskOld)
		if r.scenario == scenarioGrowth && !r.HasMemberFiles() {
			maxKnownNodeID = founderCount
		}
	}
	return history.RelayOutage{
		Interval: end(), RelayID: relay.id, StoppedUntil: stoppedUntil, MaxKnownNodeID: maxKnownNodeID,
		IsShared: isShared, HasOldDisk: kind == "kill with an old disk", IsRunning: kind == "partition", IsPaused: kind == "pause",
	}, err
}

func (r *run) restartRelay(ctx context.Context, relay *relayNode, downtime time.Duration, fault cluster.DiskFault) (startedAt time.Duration, err error) {
	r.stopProcess(relay.Process)
	sleepFor(ctx, downtime)
	if _, err := relay.DamageDisk(fault, nil); err != nil {
		return 0, err
	}
	startedAt = r.getElapsed()
	if err := relay.Start(); err != nil {
		return startedAt, err
	}
	return startedAt, r.waitUntilReady(ctx, relay.Process)
}
