package clientbench

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/streamjury/streamjury/bench/internal/relaybench"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

const (
	symbolCount = 500
	payloadSize = 200
	// timeSize is the length of the publish time with which each payload starts.
	timeSize = 8
	// warmUpTime of each load is checked and not measured.
	warmUpTime = 500 * time.Millisecond
)

// load is Poisson arrivals of Zipf-distributed symbols.
type load struct {
	MessagesPerSecond float64
	Duration          time.Duration
	Seed              uint64
	// IsClumped waits with time.Sleep, which wakes about once a millisecond.
	IsClumped bool
	// HasSeparateStreams makes each symbol a stream, and not a subject of one stream.
	HasSeparateStreams bool
}

type arrival struct {
	offset time.Duration
	symbol int
}

// drawArrivals gives the publisher and the subscriber the same result.
func (l load) drawArrivals() (arrivals []arrival, warmUpCount int) {
	workload := relaybench.Workload{StreamCount: symbolCount, ConnectionCount: symbolCount}
	for offset, symbol := range workload.DrawMessages(l.MessagesPerSecond, warmUpTime+l.Duration, rand.New(rand.NewPCG(l.Seed, 0))) {
		if arrivals = append(arrivals, arrival{offset, symbol}); offset < warmUpTime {
			warmUpCount++
		}
	}
	return arrivals, warmUpCount
}

var subjects = func() (subjects [symbolCount]string) {
	for symbol := range subjects {
		subjects[symbol] = fmt.Sprintf("eq.S%03d", symbol)
	}
	return subjects
}()

// fillPayload writes, after the time, what a subscriber can recompute for a symbol's message number index.
func fillPayload(payload *[payloadSize]byte, symbol int, index uint32) {
	for offset := timeSize; offset < payloadSize; offset += 8 {
		binary.LittleEndian.PutUint64(payload[offset:], uint64(index)<<32|uint64(symbol))
	}
}

// publishLoad returns the process's CPU microseconds for each message, which include the generator's own.
func publishLoad(l load, publish func(symbol int, payload []byte) error) (float64, error) {
	arrivals, warmUpCount := l.drawArrivals()
	sleep := time.Sleep
	if !l.IsClumped {
		runtime.LockOSThread() // The timer slack belongs to the thread.
		if err := unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0); err != nil {
			return 0, err
		}
		sleep = func(duration time.Duration) { _ = unix.Nanosleep(new(unix.NsecToTimespec(int64(duration))), nil) }
	}
	var (
		payload   [payloadSize]byte
		counts    [symbolCount]uint32
		cpuBefore time.Duration
	)
	startedAt := time.Now()
	for index, next := range arrivals {
		if index == warmUpCount {
			cpuBefore, _ = supervisor.GetOwnUsage()
		}
		for wait := next.offset - time.Since(startedAt); wait > 0; wait = next.offset - time.Since(startedAt) {
			sleep(wait)
		}
		fillPayload(&payload, next.symbol, counts[next.symbol])
		counts[next.symbol]++
		binary.LittleEndian.PutUint64(payload[:], uint64(time.Now().UnixNano()))
		if err := publish(next.symbol, payload[:]); err != nil {
			return 0, err
		}
	}
	return getMicrosPerMessage(cpuBefore, len(arrivals)-warmUpCount), nil
}

func getMicrosPerMessage(cpuBefore time.Duration, messageCount int) float64 {
	cpuTime, _ := supervisor.GetOwnUsage()
	return float64((cpuTime - cpuBefore).Microseconds()) / float64(messageCount)
}
