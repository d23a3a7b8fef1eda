package consensus

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// slowDisks runs a harness in which each sync of a replica takes a fixed time, and covers the Writes that preceded it.
type slowDisks struct {
	*harness
	syncTicks  map[uint64]int
	startTicks map[uint64]int
	counts     map[uint64]int
	tickCount  int
}

func newSlowDisks(h *harness, syncTicks map[uint64]int) *slowDisks {
	return &slowDisks{harness: h, syncTicks: syncTicks, startTicks: map[uint64]int{}, counts: map[uint64]int{}}
}

func (d *slowDisks) runTick() {
	d.tickCount++
	for id := uint64(1); id <= uint64(len(d.replicas)); id++ {
		r := d.replicas[id]
		if r.isDiskStalled = d.syncTicks[id] > 0; r.Core == nil || !r.isDiskStalled {
			continue
		}
		if count := d.counts[id]; count > 0 && d.tickCount-d.startTicks[id] >= d.syncTicks[id] {
			later := r.unsynced[count:]
			r.unsynced = r.unsynced[:count]
			r.syncWrites()
			r.unsynced, d.counts[id] = later, 0
			d.flush(id)
		}
		if d.counts[id] == 0 {
			d.counts[id], d.startTicks[id] = len(r.unsynced), d.tickCount
		}
	}
	d.runTicks(1, matchAll)
}

// requireAcknowledgement repeats a refused command, as a client does.
func (d *slowDisks) requireAcknowledgement(id uint64, maxTicks int) {
	d.t.Helper()
	outcome := d.propose(id, "a")
	for range maxTicks {
		if d.runTick(); *outcome == nil {
			return
		} else if *outcome != errPending { //nolint:errorlint // It is never wrapped.
			outcome = d.propose(id, "a")
		}
	}
	d.t.Fatalf("no acknowledgement within %d ticks; the term is %d", maxTicks, d.replicas[id].hardState.Term)
}

func TestMajorityWithSlowDisksElectsALeader(t *testing.T) {
	for _, syncTicks := range []int{10, 24, 32, 60, 200} {
		for name, test := range map[string]struct {
			voterCount      uint64
			slowIDs         []uint64
			isLeaderStarted bool
		}{
			"both followers, and the leader restarts": {3, []uint64{2, 3}, true},
			"both followers":        {3, []uint64{2, 3}, false},
			"the first candidate":   {3, []uint64{2}, false},
			"its only voter":        {3, []uint64{3}, false},
			"two of four followers": {5, []uint64{3, 5}, false},
			"all five":              {5, []uint64{1, 2, 3, 4, 5}, true},
		} {
			t.Run(fmt.Sprintf("%s/%d ticks", name, syncTicks), func(t *testing.T) {
				disks := newSlowDisks(newHarness(t, test.voterCount), map[uint64]int{})
				for _, id := range test.slowIDs {
					disks.syncTicks[id] = syncTicks
				}
				if disks.replicas[1].Core = nil; test.isLeaderStarted {
					disks.start(1)
				}
				disks.requireAcknowledgement(2, 4*electionTicks+20*syncTicks)
			})
		}
	}
}

func TestLeaderKeepsLeadershipWhileNoMajorityHasFasterDisks(t *testing.T) {
	const syncTicks = 2 * writeStallTicks
	disks := newSlowDisks(newHarness(t, 3), map[uint64]int{1: syncTicks, 2: syncTicks})
	term := disks.replicas[1].hardState.Term
	disks.runTick()
	for range 3 {
		disks.requireAcknowledgement(1, 3*syncTicks)
	}
	require.Equal(t, term, disks.replicas[1].hardState.Term)
}

func TestElectionBackoffEndsWithTheFirstCommit(t *testing.T) {
	disks := newSlowDisks(newHarness(t, 5), map[uint64]int{2: 200, 3: 200, 4: 200, 5: 200})
	disks.replicas[1].Core = nil
	disks.requireAcknowledgement(2, 4000)
	clear(disks.syncTicks)
	disks.runTick()
	leader := disks.replicas[2].leader
	disks.replicas[leader].Core = nil
	disks.requireAcknowledgement(2+(leader-1)%4, 3*electionTicks)
}

func TestEntryThatANewLeaderReplacesInTheSameTurnIsWrittenBeforeItsAcknowledgement(t *testing.T) {
	h := newHarness(t, 5)
	h.propose(1, "replaced")
	h.drop(matchAmong(1, 3, 4, 5))
	h.campaign(3)
	h.deliver(matchAmong(3, 4, 5))
	follower := h.replicas[2]
	for _, envelope := range h.inFlight {
		if envelope.To == 2 && matchType(raftpb.MsgApp)(envelope) {
			require.NoError(t, follower.Step(envelope))
		}
	}
	var writtenTerms []uint64
	for _, write := range follower.Flush().Writes {
		for _, entry := range write.Entries {
			writtenTerms = append(writtenTerms, entry.GetTerm())
		}
	}
	require.Equal(t, []uint64{h.replicas[1].hardState.Term, h.replicas[3].hardState.Term}, writtenTerms)
}
