package ledgersim

import (
	"slices"
	"time"
)

// The faults in this file are sequences that break a naive recovery, and that independent faults rarely produce.

// crashDuringKeygen is called for each key generation step in the log, so that every phase meets a crash.
func (f *faultInjector) crashDuringKeygen(phase string) {
	if f.world.drawChance(0.1) {
		f.scheduleFault(f.world.drawDuration(0, 5*time.Millisecond), func() {
			f.world.record("crash after " + phase)
			drawOne(f.world.scheduler, f.crashOneNode, f.damageOneDisk, f.crashSeveralNodes)()
		})
	}
}

// crashAfterVote makes a node forget a vote that is still in flight.
func (f *faultInjector) crashAfterVote(n *node) {
	if f.world.drawChance(0.05) {
		f.scheduleFault(0, func() {
			f.world.record("crash after vote", "node", n.id)
			f.damageDisk(n)
			f.world.schedule(f.world.drawDuration(0, 20*time.Millisecond), n.start)
		})
	}
}

// forgetVoteInOpenElection lets a campaign reach one voter, which then loses its disk and recovers while nobody can win. The
// others then campaign for the same term.
func (f *faultInjector) forgetVoteInOpenElection(candidate *node) {
	w := f.world
	voter := drawOne(w.scheduler, w.listMembers()...)
	if voter == candidate || f.getMinoritySize() < 2 || !f.mayInject() || !f.mayLoseData(voter) || !w.drawChance(0.1) {
		return
	}
	const recoveryTime = 2 * time.Second
	f.startPartition("vote forgotten in an open election", recoveryTime, func(from, to *node) bool { return from != voter && to != voter })
	f.scheduleFault(300*time.Millisecond, func() {
		f.damageDisk(voter)
		voter.start()
	})
	f.scheduleFault(recoveryTime, func() { f.separateNodes([]*node{candidate}, recoveryTime) })
}

// damageDisksAndCrashLeader leaves the latest entries on a bare majority, then damages part of that majority and
// crashes the leader. The lagging and the damaged nodes together could then elect a leader that lacks the entries.
func (f *faultInjector) damageDisksAndCrashLeader() {
	leader, lagging, rest := f.splitFollowers()
	if leader == nil {
		return
	}
	duration := f.world.drawDuration(200*time.Millisecond, 2*time.Second)
	f.separateNodes(lagging, duration)
	f.scheduleFault(duration, func() {
		for _, n := range rest {
			f.damageDisk(n)
		}
		f.crash(leader.node)
	})
}

// pairFormerLeaderWithDamagedNodes pauses the leader until it is replaced. It resumes as a leader, and reaches
// only nodes that have forgotten its successor. Together they could commit entries that contradict the log.
func (f *faultInjector) pairFormerLeaderWithDamagedNodes() {
	leader, damaged, _ := f.splitFollowers()
	if leader == nil {
		return
	}
	duration := f.world.drawDuration(1500*time.Millisecond, 3*time.Second)
	leader.pausedUntil = max(leader.pausedUntil, f.world.now+duration)
	f.separateNodes([]*node{leader.node}, duration)
	f.scheduleFault(duration, func() {
		f.separateNodes(append(damaged, leader.node), 2*time.Second)
		for _, n := range damaged {
			f.damageDisk(n)
			n.start()
		}
	})
}

// splitFollowers returns the leader, if there is one, a random minority of the other nodes, and the rest of them.
func (f *faultInjector) splitFollowers() (leader *process, minority, rest []*node) {
	if leader = f.world.findLeader(); leader == nil {
		return nil, nil, nil
	}
	followers := slices.DeleteFunc(f.listNodes(), func(n *node) bool { return n == leader.node })
	f.world.random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	return leader, slices.Clip(followers[:f.getMinoritySize()]), followers[f.getMinoritySize():]
}

func (f *faultInjector) scheduleFault(delay time.Duration, inject func()) {
	f.world.schedule(delay, func() {
		if f.mayInject() {
			inject()
		}
	})
}
