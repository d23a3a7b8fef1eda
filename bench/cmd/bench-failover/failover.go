package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/streamjury/streamjury/bench/internal/network"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
	"github.com/streamjury/streamjury/publisher"
)

// faultedRelay is the ID of Network.Relays[0].
const faultedRelay = 1

var faultSignals = map[string]syscall.Signal{"kill": syscall.SIGKILL, "freeze": syscall.SIGSTOP, "drop": network.DropSignal}

// result describes one run. A subscriber's stall is the longest time from publication to delivery among the
// messages that it received after the fault.
type result struct {
	DeliveryCount int     `json:"delivery_count"`
	AffectedCount int     `json:"affected_subscriber_count"`
	StallP50Ms    float64 `json:"stall_p50_ms"`
	StallP99Ms    float64 `json:"stall_p99_ms"`
	StallMaxMs    float64 `json:"stall_max_ms"`
	// OtherStallP99Ms is for the subscribers of the other relays.
	OtherStallP99Ms float64 `json:"other_stall_p99_ms"`
	// BeforeFaultP99Ms is the same measure for all subscribers without a fault.
	BeforeFaultP99Ms float64 `json:"before_fault_p99_ms"`
	// The libraries' costs include the publisher's.
	CPUMicrosPerDelivery float64 `json:"library_cpu_us_per_delivery"`
	KiBPerSubscription   float64 `json:"library_kib_per_subscription"`
	// StackKiBPerSubscription is part of KiBPerSubscription, and includes the goroutine that calls Next.
	StackKiBPerSubscription float64 `json:"stack_kib_per_subscription"`
	IdleCPUMicros           float64 `json:"idle_cpu_us_per_subscription_s,omitempty"`
}

func (r result) String() string {
	return fmt.Sprintf("%d deliveries, none lost; %d subscribers stalled p50 %.1f ms, p99 %.1f ms, max %.1f ms; others p99 %.1f ms; before the fault p99 %.1f ms; "+
		"libraries %.1f µs per delivery, %.1f KiB per subscription (stacks %.1f)",
		r.DeliveryCount, r.AffectedCount, r.StallP50Ms, r.StallP99Ms, r.StallMaxMs, r.OtherStallP99Ms, r.BeforeFaultP99Ms, r.CPUMicrosPerDelivery, r.KiBPerSubscription, r.StackKiBPerSubscription)
}

func measureFailover(ctx context.Context, o *options, fault string) (result, error) {
	directory, err := os.MkdirTemp("", "bench-failover")
	if err != nil {
		return result{}, err
	}
	defer os.RemoveAll(directory)
	cores, err := supervisor.ListCores()
	if err != nil {
		return result{}, err
	}
	config := network.Config{Directory: directory, StreamCount: o.Streams, SupportCores: cores[:min(o.LibraryCores, len(cores))], HasDropper: fault == "drop"}
	for index := range o.Relays {
		config.RelayCores = append(config.RelayCores, []int{cores[(o.LibraryCores+index)%len(cores)]})
	}
	if err := supervisor.PinSelf(config.SupportCores); err != nil {
		return result{}, err
	}
	defer func() { _ = supervisor.PinSelf(cores) }() // These cores were available a moment ago.
	running, err := network.Start(ctx, config)
	if err != nil {
		return result{}, err
	}
	defer running.Stop()
	source, err := publisher.Open(ctx, publisher.Config{Ledger: running.Ledger, Key: running.PublisherKey, StateDirectory: filepath.Join(directory, "publisher")})
	if err != nil {
		return result{}, err
	}
	defer source.Close()

	heapBefore, stackBefore := measureMemory()
	load, err := startTraffic(ctx, o, running, source)
	if err != nil {
		return result{}, err
	}
	defer load.stop()
	measured := result{IdleCPUMicros: measureIdleCost(o)}
	if measured.CPUMicrosPerDelivery, err = measureLibraryCost(o, load); err != nil {
		return result{}, err
	}
	heapKiB, stackKiB := measureMemory()
	measured.StackKiBPerSubscription = (stackKiB - stackBefore) / float64(o.Subscribers)
	measured.KiBPerSubscription = measured.StackKiBPerSubscription + (heapKiB-heapBefore)/float64(o.Subscribers)
	if err := o.writeHeapProfile(); err != nil {
		return result{}, err
	}
	load.isAfterFault.Store(true)
	if !running.Relays[faultedRelay-1].Process.SendSignal(faultSignals[fault]) {
		return result{}, fmt.Errorf("relay %d exited before its fault", faultedRelay)
	}
	if _, err := load.publishMessages(o.PhaseTime); err != nil {
		return result{}, err
	}
	if err := load.waitForDeliveries(); err != nil {
		return result{}, err
	}
	measured.addStalls(load.receivers)
	return measured, nil
}

// measureIdleCost returns this process's CPU microseconds for each subscription and second.
func measureIdleCost(o *options) float64 {
	if o.IdleTime == 0 {
		return 0
	}
	before := getCPUTime()
	time.Sleep(o.IdleTime)
	return float64((getCPUTime() - before).Microseconds()) / float64(o.Subscribers) / o.IdleTime.Seconds()
}

// measureLibraryCost runs the phase before the fault, and returns this process's CPU microseconds per delivery.
func measureLibraryCost(o *options, load *traffic) (float64, error) {
	stopProfile, err := o.startProfile()
	if err != nil {
		return 0, err
	}
	defer stopProfile()
	before := getCPUTime()
	deliveryCount, err := load.publishMessages(o.PhaseTime)
	return float64((getCPUTime() - before).Microseconds()) / float64(deliveryCount), err
}

func (r *result) addStalls(receivers []*receiver) {
	var affected, others, beforeFault []time.Duration
	for _, finished := range receivers {
		r.DeliveryCount += int(finished.receivedCount.Load())
		beforeFault = append(beforeFault, finished.stallBeforeFault)
		if finished.primary == faultedRelay {
			affected = append(affected, finished.stall)
		} else {
			others = append(others, finished.stall)
		}
	}
	getQuantile := func(stalls []time.Duration, quantile float64) float64 {
		if slices.Sort(stalls); len(stalls) == 0 {
			return 0
		}
		return stalls[int(quantile*float64(len(stalls)-1))].Seconds() * 1000
	}
	r.AffectedCount, r.OtherStallP99Ms = len(affected), getQuantile(others, 0.99)
	r.BeforeFaultP99Ms = getQuantile(beforeFault, 0.99)
	r.StallP50Ms, r.StallP99Ms, r.StallMaxMs = getQuantile(affected, 0.5), getQuantile(affected, 0.99), getQuantile(affected, 1)
}

func getCPUTime() time.Duration {
	cpuTime, _ := supervisor.GetOwnUsage()
	return cpuTime
}

// measureMemory returns the size of the live objects and of the goroutine stacks.
func measureMemory() (heapKiB, stackKiB float64) {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / 1024, float64(statistics.StackInuse) / 1024
}
