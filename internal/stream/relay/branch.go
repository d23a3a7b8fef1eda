package relay

import (
	"cmp"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// maxAncestorCount bounds branchSet.ancestors to 24 KiB.
const maxAncestorCount = 1024

// branch is the last known frame of a run whose messages the log's latest frame may not descend from.
type branch struct {
	header wire.Header
	proof  wire.HeadProof
	// keyAge is the number of times that the publisher key has been replaced since the one that signed proof.
	keyAge int
	// announceAt is zero until a ProofExchange or a restart. Without a change of the route, no two majorities are disjoint.
	announceAt  time.Time
	isAnnounced bool
}

// verifyBranch returns a zero Header, which is no branch, unless one of the route's publisher keys has signed proof.
func (r *route) verifyBranch(proof wire.HeadProof) branch {
	header, err := r.backlogVerifier.VerifyProof(proof)
	if err != nil {
		header, keyIndex := r.earlierKeys.VerifyBranch(proof)
		return branch{header: header, proof: proof, keyAge: 2 + keyIndex}
	}
	if header.HasReplacedKey {
		return branch{header: header, proof: proof, keyAge: 1}
	}
	return branch{header: header, proof: proof}
}

// compareBranches puts the most recently published first, within each key, so that the thief of a key displaces no later key's.
func compareBranches(first, second branch) int {
	return cmp.Or(cmp.Compare(first.keyAge, second.keyAge), cmp.Compare(second.header.PublishedAtMicros, first.header.PublishedAtMicros))
}

type runEnd struct {
	run          wire.Run
	nextSequence protocol.Sequence
}

// branchSet has at most one branch for each run, in the order of compareBranches.
type branchSet struct {
	entries []branch
	// ancestors has the runs from which the log's latest frame descends, oldest first. A replay of their frames displaces no branch.
	ancestors []runEnd
	// superseded is zero, or the last frame of a run that the log has left for successor, which continues from an earlier one of them.
	superseded wire.Header
	successor  wire.Run
	// version counts the changes of entries, and announcedVersion the announcements to subscribers.
	version, announcedVersion uint64
}

func (b *branchSet) listProofs() (proofs [][]byte) {
	for _, entry := range b.entries {
		proofs = append(proofs, entry.proof)
	}
	return proofs
}

func (b *branchSet) listAnnouncedProofs() (proofs [][]byte) {
	for _, entry := range b.entries {
		if entry.isAnnounced {
			proofs = append(proofs, entry.proof)
		}
	}
	return proofs
}

func (b *branchSet) recordKeyReplacement() {
	b.entries = slices.DeleteFunc(b.entries, func(entry branch) bool { return entry.keyAge > protocol.MaxEarlierKeyCount })
	for index := range b.entries {
		b.entries[index].header.HasReplacedKey = true
		b.entries[index].keyAge++
	}
}

func (st *stream) restoreBranchesLocked(proofs [][]byte, now time.Time) {
	for _, proof := range proofs {
		st.insertBranchLocked(st.route.Load().verifyBranch(proof))
	}
	st.scheduleAnnouncementsLocked(now)
}

// newSuccessor returns an empty stream for a route under which the log cannot continue. It keeps the last frames as branches
// if one of that route's earlier keys has signed them.
func (st *stream) newSuccessor(updated *route, now time.Time) *stream {
	st.mutex.Lock()
	proofs := append(st.branches.listProofs(), st.log.ProveHead(), st.log.ProveRun())
	needsExchange := st.exchange.isRunning || updated.mayHaveOtherRelays(st.route.Load())
	st.mutex.Unlock()
	successor := newStream(st.server, updated)
	successor.mutex.Lock()
	defer successor.mutex.Unlock()
	if successor.restoreBranchesLocked(proofs, now); needsExchange {
		successor.requestExchangeLocked()
	}
	return successor
}

// recordRunChange takes the last frame of a run, and the log's next frame.
func (b *branchSet) recordRunChange(last, next wire.Header) {
	b.superseded, b.successor = wire.Header{}, next.GetRun()
	if isDescendant(next, last) {
		b.addAncestor(last)
		return
	}
	if b.ancestors = nil; isSameRun(next.Previous, last.GetHead()) {
		b.superseded = last
	}
}

func (b *branchSet) addAncestor(last wire.Header) {
	if len(b.ancestors) == maxAncestorCount {
		b.ancestors = slices.Delete(b.ancestors, 0, 1)
	}
	b.ancestors = append(b.ancestors, runEnd{run: last.GetRun(), nextSequence: last.GetNextSequence()})
}

// removeAncestorsOf changes version, so that a restart does not announce the removed entries.
func (b *branchSet) removeAncestorsOf(header wire.Header) {
	count := len(b.entries)
	if b.entries = slices.DeleteFunc(b.entries, func(entry branch) bool { return isDescendant(header, entry.header) }); len(b.entries) < count {
		b.version++
	}
}

func isSameRun(first, second wire.Position) bool {
	return first.RunID == second.RunID && wire.GetGeneration(first.Sequence) == wire.GetGeneration(second.Sequence)
}

// isDescendant reports whether header shows that every message through the head of ancestor precedes it.
func isDescendant(header, ancestor wire.Header) bool {
	head := ancestor.GetHead()
	return isSameRun(header.Previous, head) && header.Previous.Sequence >= head.Sequence ||
		header.GetRun() == ancestor.GetRun() && header.GetNextSequence() >= ancestor.GetNextSequence()
}

// adoptSupersededRun takes source's statement that the relay had left the previous run before source started its own. No
// subscription that starts in the new run is owed those messages. For one on another route the new run's messages are a branch,
// whose gap includes them.
func (st *stream) adoptSupersededRun(source *publisherLink) {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	set, run := &st.branches, st.log.GetRun()
	if st.publisher == source && set.superseded.RunID != 0 && set.successor == run && wire.GetGeneration(st.log.GetHead()) == run.Generation {
		set.addAncestor(set.superseded)
		set.removeAncestorsOf(set.superseded)
		set.superseded = wire.Header{}
	}
}

// isAncestorLocked reports whether the log's highest run is known to descend from header.
func (st *stream) isAncestorLocked(header wire.Header) bool {
	latest := st.log.GetLatest()
	includesHeader := func(end runEnd) bool {
		return end.run == header.GetRun() && end.nextSequence >= header.GetNextSequence()
	}
	return latest.GetRun() == st.log.GetRun() && (isDescendant(latest, header) || slices.ContainsFunc(st.branches.ancestors, includesHeader))
}

// addBranchLocked takes a proof that the relay has verified under the publisher key of that time.
func (st *stream) addBranchLocked(proof wire.HeadProof) {
	if header, err := proof.DecodeHeader(); err == nil {
		st.insertBranchLocked(branch{header: header, proof: proof})
	}
}

// insertBranchLocked ignores a proof without a message, and one from which the log's highest run descends.
func (st *stream) insertBranchLocked(added branch) {
	header := added.header
	if header.GetHead().Sequence == 0 || st.isAncestorLocked(header) {
		return
	}
	set := &st.branches
	if index := slices.IndexFunc(set.entries, func(entry branch) bool { return entry.header.GetRun() == header.GetRun() }); index >= 0 {
		if !header.IsAfter(set.entries[index].header) {
			return
		}
		set.entries = slices.Delete(set.entries, index, index+1)
	}
	index, _ := slices.BinarySearchFunc(set.entries, added, func(entry, added branch) int { return cmp.Or(compareBranches(entry, added), -1) })
	if index < wire.MaxBranchCount {
		set.entries = slices.Insert(set.entries[:min(len(set.entries), wire.MaxBranchCount-1)], index, added)
		set.version++
	}
}

// updateBranchesLocked follows the log's acceptance of header. previousProof is the frame before it, if that is of another run.
func (st *stream) updateBranchesLocked(previousProof wire.HeadProof, header wire.Header) {
	if previousProof != nil {
		previous, _ := previousProof.DecodeHeader() // The log holds only verified frames.
		st.branches.recordRunChange(previous, header)
		st.addBranchLocked(previousProof)
	}
	if len(st.branches.entries) > 0 && header.GetRun() == st.log.GetRun() {
		st.branches.removeAncestorsOf(header)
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

// announceBranchesLocked holds back a branch of the replaced key until a higher run exists. A subscriber that has not learned
// of the replacement would move its head there.
func (st *stream) announceBranchesLocked(now time.Time) {
	for index := range st.branches.entries {
		entry := &st.branches.entries[index]
		if entry.header.HasReplacedKey && entry.header.GetRun().Generation >= st.log.GetRun().Generation {
			continue
		}
		if !entry.isAnnounced && !entry.announceAt.IsZero() && !now.Before(entry.announceAt) {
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
	proofs := f.stream.branches.listAnnouncedProofs()
	f.stream.mutex.Unlock()
	for _, proof := range proofs {
		f.queueFrame(view.head, wire.TypeStatus, &apiv1.Status{BranchProof: proof})
	}
}
