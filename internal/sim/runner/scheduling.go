package runner

import (
	"math"
	"runtime"
	"syscall"

	"github.com/streamjury/streamjury/internal/sim/plan"
)

// weightPerNiceLevel is the ratio of the scheduler weights of adjacent nice values on Linux.
const weightPerNiceLevel = 1.25

// getThreadLimit keeps hundreds of processes on a large machine from each starting a thread for every core.
func (r *runner) getThreadLimit(role plan.Role) int {
	limits := map[plan.Role]int{plan.RoleLedger: 8, plan.RoleSponsor: 8, plan.RoleSubscriber: 4, plan.RolePublisher: 2, plan.RoleRelay: max(r.RelayThreadCount, 1)}
	return min(limits[role], runtime.GOMAXPROCS(0))
}

// getRelayNiceIncrement gives a machine's relays together no more scheduler weight than its subscriber threads, which
// have as much work. At equal priority, a saturated machine starves the subscribers, which then open backup links to
// the relays that starve them (journal/real-machine-runs.md).
func getRelayNiceIncrement(relayCount, subscriberThreadCount int) int {
	if subscriberThreadCount == 0 || relayCount <= subscriberThreadCount {
		return 0
	}
	return int(math.Log(float64(relayCount)/float64(subscriberThreadCount)) / math.Log(weightPerNiceLevel))
}

// lowerRelayPriority applies to every thread of the process group processID. A failure only leaves the priority as it is.
func (r *runner) lowerRelayPriority(processID int) {
	increment := getRelayNiceIncrement(len(r.children[plan.RoleRelay]), len(r.children[plan.RoleSubscriber])*r.getThreadLimit(plan.RoleSubscriber))
	if niceValue, err := syscall.Getpriority(syscall.PRIO_PGRP, processID); err == nil {
		if runtime.GOOS == "linux" {
			niceValue = 20 - niceValue // The system call avoids negative results.
		}
		_ = syscall.Setpriority(syscall.PRIO_PGRP, processID, niceValue+increment)
	}
}
