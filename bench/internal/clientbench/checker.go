package clientbench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

// checker compares each delivery with what was published. One goroutine at a time may pass it a symbol's messages.
type checker struct {
	warmUpCount                 int
	counts                      [symbolCount]uint32
	receivedCount, checkedCount atomic.Int64
	delays                      []time.Duration
	cpuBefore                   time.Duration
	// finish is called with errComplete after the last message, or with the first violation.
	finish context.CancelCauseFunc
}

var errComplete = errors.New("every message has arrived")

func newChecker(l load, finish context.CancelCauseFunc) *checker {
	arrivals, warmUpCount := l.drawArrivals()
	return &checker{warmUpCount: warmUpCount, delays: make([]time.Duration, len(arrivals)), finish: finish}
}

func (c *checker) checkMessage(subject string, payload []byte) {
	index := int(c.receivedCount.Add(1)) - 1
	if len(payload) != payloadSize || index >= len(c.delays) {
		c.finish(fmt.Errorf("delivery %d has %d bytes, expected %d deliveries of %d bytes", index+1, len(payload), len(c.delays), payloadSize))
		return
	}
	var expected [payloadSize]byte
	symbol := int(binary.LittleEndian.Uint32(payload[timeSize:]) % symbolCount)
	if fillPayload(&expected, symbol, c.counts[symbol]); subject != subjects[symbol] || !bytes.Equal(payload[timeSize:], expected[timeSize:]) {
		c.finish(fmt.Errorf("delivery %d has subject %q, and is not message number %d of %q", index+1, subject, c.counts[symbol], subjects[symbol]))
		return
	}
	c.counts[symbol]++
	c.delays[index] = time.Duration(time.Now().UnixNano() - int64(binary.LittleEndian.Uint64(payload)))
	if index == c.warmUpCount-1 {
		c.cpuBefore, _ = supervisor.GetOwnUsage()
	}
	if int(c.checkedCount.Add(1)) == len(c.delays) {
		c.finish(errComplete)
	}
}

// getMeasurement is called after the last message.
func (c *checker) getMeasurement() Measurement {
	delays := c.delays[c.warmUpCount:]
	cpuMicros := getMicrosPerMessage(c.cpuBefore, len(delays))
	slices.Sort(delays)
	return Measurement{SubscriberCPUMicros: cpuMicros, P50Ms: 1000 * delays[len(delays)/2].Seconds(), P99Ms: 1000 * delays[(len(delays)-1)*99/100].Seconds()}
}
