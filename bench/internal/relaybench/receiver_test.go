package relaybench

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReceiverAcceptsOnlyThePublishedMessagesInOrder(t *testing.T) {
	b := new(natsBroker)
	planned := newSchedule(b, Workload{StreamCount: 1, ConnectionCount: 1, PayloadSize: 16}, 1000, time.Second, rand.New(rand.NewPCG(1, 1)))
	planned.byStream[0] = planned.byStream[0][:2]
	first, second := string(planned.frames[0].delivered), string(planned.frames[1].delivered)
	_, altered := b.encodeFrame(0, time.Time{}, [][]byte{make([]byte, 16)})
	for name, testCase := range map[string]struct {
		input                string
		isValid, isCompleted bool
	}{
		"intact":     {first + second, true, true},
		"incomplete": {first + second[:10], true, false},
		"dropped":    {second, false, false},
		"repeated":   {first + first, false, false},
		"altered":    {first + string(altered), false, false},
		"surplus":    {first + second + second, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			current := &step{schedule: planned, done: make(chan struct{})}
			r := newReceiver(b, nil, 0)
			r.beginStep(current)
			r.buffer = append(r.buffer, testCase.input...)
			require.Equal(t, testCase.isValid, r.checkFrames(time.Now()) == nil)
			require.Equal(t, testCase.isCompleted, current.pendingCount.Load() == 0)
		})
	}
}
