package idle

import (
	"context"
	"os"
	"os/signal"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// readingInterval is user CPU time, so an idle process is not woken to measure itself. The kernel only samples it.
const readingInterval = 4 * time.Millisecond

func limitThreads(ctx context.Context, meter *loadMeter) {
	threadCount, signals := runtime.GOMAXPROCS(0), make(chan os.Signal, 1)
	if threadCount == 1 {
		return
	}
	signal.Notify(signals, unix.SIGVTALRM)
	defer signal.Stop(signals)
	// Without the timer no signal arrives, and the process keeps its threads.
	_, _ = unix.Setitimer(unix.ItimerVirtual, unix.MakeItimerval(readingInterval, readingInterval))
	defer func() {
		_, _ = unix.Setitimer(unix.ItimerVirtual, unix.Itimerval{})
		runtime.GOMAXPROCS(threadCount)
	}()
	for {
		select {
		case <-ctx.Done():
			return
		case <-signals:
		}
		var cpuTime unix.Timespec
		if unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime) != nil || meter.recordReading(time.Now(), time.Duration(cpuTime.Nano())) {
			runtime.GOMAXPROCS(threadCount)
		} else {
			runtime.GOMAXPROCS(1)
		}
	}
}
