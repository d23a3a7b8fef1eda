package idle

import (
	"context"
	"encoding/binary"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/streamjury/streamjury/internal/platform/transport"
)

// RunTicker calls handleTick at each interval until ctx ends, with the time at which the first unhandled tick was due. Its kernel
// timer wakes one thread once; a Go timer also wakes the runtime's monitor thread several times.
func RunTicker(ctx context.Context, interval time.Duration, handleTick func(dueAt time.Time)) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err == nil {
		timer := os.NewFile(uintptr(descriptor), "timerfd")
		defer timer.Close()
		period, dueAt := unix.NsecToTimespec(int64(interval)), time.Now().Add(interval)
		if waiter, err := timer.SyscallConn(); err == nil && unix.TimerfdSettime(descriptor, 0, &unix.ItimerSpec{Interval: period, Value: period}, nil) == nil {
			defer context.AfterFunc(ctx, func() { _ = timer.Close() })()
			_ = waiter.Read(func(uintptr) bool { // It fails when the timer is closed.
				var tickCount [8]byte
				if _, err := transport.ReadNonblocking(descriptor, tickCount[:]); err == nil {
					handleTick(dueAt)
					dueAt = dueAt.Add(interval * time.Duration(binary.NativeEndian.Uint64(tickCount[:])))
				}
				return false
			})
		}
	}
	runGoTicker(ctx, interval, handleTick)
}
