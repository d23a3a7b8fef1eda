package node

import (
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// faultRegister counts the forged entries of each member since the node started.
type faultRegister struct {
	logger   *slog.Logger
	counters *prometheus.CounterVec

	mutex sync.Mutex
	// faults holds immutable values.
	faults map[protocol.ReplicaID]*apiv1.MemberFault
}

func newFaultRegister(logger *slog.Logger, counters *prometheus.CounterVec) *faultRegister {
	return &faultRegister{logger: logger, counters: counters, faults: map[protocol.ReplicaID]*apiv1.MemberFault{}}
}

// recordFault logs only at powers of two, so that a member cannot fill the others' disks with messages.
func (r *faultRegister) recordFault(proposerID protocol.ReplicaID, reason error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := r.faults[proposerID].GetCount() + 1
	r.faults[proposerID] = &apiv1.MemberFault{MemberId: uint64(proposerID), Count: count, LastReason: reason.Error()}
	r.counters.WithLabelValues(strconv.FormatUint(uint64(proposerID), 10)).Inc()
	if count&(count-1) == 0 {
		r.logger.Error("a member proposed a forged entry; remove it if most nodes report it", "member", proposerID, "count", count, "error", reason)
	}
}

func (r *faultRegister) listFaults() (faults []*apiv1.MemberFault) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(r.faults)) {
		faults = append(faults, r.faults[id])
	}
	return faults
}
