package relay

import (
	"cmp"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/wire"
)

// maxBranchCount bounds the proofs that a subscriber verifies after each reconnection.
const maxBranchCount = 16

// branch is the last known frame of a run whose messages the log's latest frame may not descend from.
type branch struct {
	header wire.Header
	proof  wire.HeadProof
	// announceAt is zero until a ProofExchange or a restart. Without a change of the route, no two majorities are disjoint.
	announceAt  time.Time
	isAnnounced bool
}

// branchSet has at most one branch for each run, the most recently published first.
type branchSet struct {
	entries []branch
	// version counts the additions, and announcedVersion the announcements to subscribers.
	version, announcedVersion uint64
}

func (b *branchSet) listProofs() (proofs [][]byte) {
	for _, entry := range b.entries {
		proofs = append(proofs, entry.proof)
	}
	return proofs
}

// isDescendant reports whether header shows that every message through the head of ancestor precedes it.
func isDescendant(header, ancestor wire.Header) bool {
	return header.Previous == ancestor.GetHead() || header.GetRun() == ancestor.GetRun() && header.GetNextSequence() >= ancestor.GetNextSequence()
}

// addBranchLocked ignores a proof without a message, and one from which the log's highest run descends.
func (st *stream) addBranchLocked(proof wire.HeadProof) {
	header, err := proof.DecodeHeader()
	if latest := st.log.GetLatest(); err != nil || header.GetHead().Sequence == 0 || latest.GetRun() == st.log.GetRun() && isDescendant(latest, header) {
		return
	}
	set := &st.branches
	if index := slices.IndexFunc(set.entries, func(entry branch) bool { return entry.header.GetRun() == header.GetRun() }); index >= 0 {
		if !header.IsAfter(set.entries[index].header) {
			return
		}
		set.entries = slices.Delete(set.entries, index, index+1)
	}
	index, _ := slices.BinarySearchFunc(set.entries, header, func(entry branch, added wire.Header) int {
		return cmp.Or(cmp.Compare(added.PublishedAtMicros, entry.header.PublishedAtMicros), -1)
	})
	if index < maxBranchCount {
		set.entries = slices.Insert(set.entries[:min(len(set.entries), maxBranchCount-1)], index, branch{header: header, proof: proof})
		set.version++
	}
}

// updateBranchesLocked follows the log's acceptance of header. previousProof is the frame before it, if that is of another run.
func (st *stream) updateBranchesLocked(previousProof wire.HeadProof, header wire.Header) {
	if previousProof != nil {
		st.addBranchLocked(previousProof)
	}
	if set := &st.branches; len(set.entries) > 0 && header.GetRun() == st.log.GetRun() {
		set.entries = slices.DeleteFunc(set.entries, func(entry branch) bool { return isDescendant(header, entry.header) })
	}
}

// scheduleAnnouncementsLocked waits for the stream's deadline, in which the log reaches a frame that a peer merely had first.
func (st *stream) scheduleAnnouncementsLocked(now time.Time) {
	for index := range st.branches.entries {
		if entry := &st.branches.entries[index]; entry.announceAt.IsZero() {
			entry.announceAt = now.Add(st.route.Load().getDeadline())
		}
	}
}

func (st *stream) announceBranchesLocked(now time.Time) {
	for index := range st.branches.entries {
		if entry := &st.branches.entries[index]; !entry.isAnnounced && !entry.announceAt.IsZero() && !now.Before(entry.announceAt) {
			entry.isAnnounced = true
			st.branches.announcedVersion++
			st.scheduleFanOutsLocked()
		}
	}
}

// queueBranchProofs puts the announced branches behind the feed's batches.
func (f *feed) queueBranchProofs(view *streamView) {
	f.branchVersion = view.branchVersion
	f.stream.mutex.Lock()
	entries := slices.Clone(f.stream.branches.entries)
	f.stream.mutex.Unlock()
	for _, entry := range entries {
		if entry.isAnnounced {
			f.queueFrame(view.head, wire.TypeStatus, &apiv1.Status{BranchProof: entry.proof})
		}
	}
}
