package workload

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/scenario"
)

// Relay is one planned relay.
type Relay struct {
	// Index is the relay's index in Pool.Relays.
	Index    int
	Stake    protocol.Amount
	IsCartel bool
	// IsLossy marks an honest relay with a poor link.
	IsLossy bool
	// IsFlagTarget marks the relays at which the cartel aims its flags when flag_target_count is above 0.
	IsFlagTarget bool
	// JoinsAt is 0 for a member of the initial pool.
	JoinsAt time.Duration
	// LeavesAt is Never for a relay that stays.
	LeavesAt time.Duration
	// Restarts are the periods of churn.restart_per_epoch in which the relay is down.
	Restarts []Interval
}

// IsInitial reports whether the relay joins during set-up.
func (r *Relay) IsInitial() bool { return r.JoinsAt == 0 }

// Pool holds every relay of a run: the initial relays, then those that join, in order of joining.
type Pool struct {
	Relays []Relay
	// TopQuartileStake is the smallest stake among the quarter of the initial relays with the largest stakes.
	TopQuartileStake protocol.Amount

	config *scenario.Scenario
	seed   Seed
}

// NewPool derives the relays of config.
func NewPool(config *scenario.Scenario) *Pool {
	pool := &Pool{config: config, seed: Seed(config.Seed).DeriveNamed("pool"), Relays: make([]Relay, config.Relays.Count)}
	order := pool.seed.DeriveNamed("rank").NewRandom().Perm(config.Relays.Count)
	honestCount := config.Relays.Count - config.CountCartelRelays()
	for rank, index := range order {
		pool.Relays[index] = Relay{Index: index, LeavesAt: Never, IsCartel: rank >= honestCount}
		if rank < honestCount {
			pool.Relays[index].Stake = pool.getZipfStake(float64(rank+1) / float64(honestCount))
		}
	}
	pool.planJoins(honestCount)
	honest := pool.filterRelays(func(relay *Relay) bool { return !relay.IsCartel })
	for _, relay := range SelectFraction(pool.seed.DeriveNamed("lossy"), honest, config.Relays.LossyFraction) {
		relay.IsLossy = true
	}
	pool.planLeaves()
	pool.planRestarts()
	pool.planCartelStakes()
	pool.planFlagTargets()
	pool.TopQuartileStake = sortByStake(pool.filterRelays((*Relay).IsInitial))[(config.Relays.Count+3)/4-1].Stake
	return pool
}

func (p *Pool) getZipfStake(rankFraction float64) protocol.Amount {
	return protocol.Amount(math.Round(float64(p.config.Relays.StakeMin) * math.Pow(rankFraction, -p.config.Relays.StakeZipfExponent)))
}

func (p *Pool) filterRelays(isMatch func(*Relay) bool) []*Relay {
	var matches []*Relay
	for index := range p.Relays {
		if isMatch(&p.Relays[index]) {
			matches = append(matches, &p.Relays[index])
		}
	}
	return matches
}

// sortByStake sorts relays by descending stake and returns them.
func sortByStake(relays []*Relay) []*Relay {
	slices.SortStableFunc(relays, func(a, b *Relay) int { return cmp.Compare(b.Stake, a.Stake) })
	return relays
}

// drawChurnTimes returns ascending times within the traffic time, fractionPerEpoch of the pool per epoch.
func (p *Pool) drawChurnTimes(name string, fractionPerEpoch float64) []time.Duration {
	run := p.config.Run
	times := make([]time.Duration, int(math.Round(fractionPerEpoch*float64(p.config.Relays.Count)*float64(run.DurationS/run.EpochS))))
	seed := p.seed.DeriveNamed(name)
	for index := range times {
		times[index] = 1 + time.Duration(seed.Derive(index).GetUniform()*float64(run.DurationS.Duration()))
	}
	slices.Sort(times)
	return times
}

func (p *Pool) planJoins(honestCount int) {
	random := p.seed.DeriveNamed("join_stake").NewRandom()
	for _, joinsAt := range p.drawChurnTimes("join", p.config.Churn.JoinPerEpoch) {
		stake := p.getZipfStake(float64(1+random.IntN(honestCount)) / float64(honestCount))
		p.Relays = append(p.Relays, Relay{Index: len(p.Relays), Stake: stake, JoinsAt: joinsAt, LeavesAt: Never})
	}
}

// planLeaves draws each leaver from the honest relays that have been members for an epoch. The droppers'
// share of the initial pool, and the same number again, always stays.
func (p *Pool) planLeaves() {
	random := p.seed.DeriveNamed("leaver").NewRandom()
	candidates := p.filterRelays(func(relay *Relay) bool { return relay.IsInitial() && !relay.IsCartel })
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	candidates = candidates[min(len(candidates), 1+2*p.countIndependentDroppers()):]
	joiners := p.Relays[p.config.Relays.Count:]
	for _, leavesAt := range p.drawChurnTimes("leave", p.config.Churn.LeavePerEpoch) {
		for ; len(joiners) > 0 && joiners[0].JoinsAt+p.config.Run.EpochS.Duration() <= leavesAt; joiners = joiners[1:] {
			candidates = append(candidates, &joiners[0])
		}
		if len(candidates) == 0 {
			continue
		}
		index := random.IntN(len(candidates))
		candidates[index].LeavesAt = leavesAt
		candidates[index] = candidates[len(candidates)-1]
		candidates = candidates[:len(candidates)-1]
	}
}

// planRestarts cycles through the relays in random order, so that no relay restarts more often than an honest
// relay may unless the rate makes that unavoidable.
func (p *Pool) planRestarts() {
	order := p.seed.DeriveNamed("restarter").NewRandom().Perm(len(p.Relays))
	next := 0
	for _, start := range p.drawChurnTimes("restart", p.config.Churn.RestartPerEpoch) {
		downtime := Interval{Start: start, End: start + p.config.Churn.RestartDowntimeS.Duration()}
		for range order {
			relay := &p.Relays[order[next%len(order)]]
			next++
			if (relay.IsInitial() || relay.JoinsAt+5*time.Second < downtime.Start) && downtime.End < relay.LeavesAt {
				relay.Restarts = append(relay.Restarts, downtime)
				break
			}
		}
	}
}

// planCartelStakes splits the cartel's stake evenly. The share is taken of the smallest honest stake that the run
// can reach. When that is below stake_min for each member, the honest stakes are scaled up instead.
func (p *Pool) planCartelStakes() {
	memberCount := p.config.CountCartelRelays()
	if memberCount == 0 {
		return
	}
	share := p.config.Cartel.StakeShare
	memberStake := p.getSmallestHonestStake() * share / (1 - share) / float64(memberCount)
	scale := max(1, float64(p.config.Relays.StakeMin)/memberStake)
	for index := range p.Relays {
		if relay := &p.Relays[index]; relay.IsCartel {
			relay.Stake = max(protocol.Amount(memberStake), protocol.Amount(p.config.Relays.StakeMin))
		} else {
			relay.Stake = protocol.Amount(math.Ceil(float64(relay.Stake) * scale))
		}
	}
}

// getSmallestHonestStake assumes that every dropper is ejected and that a join counts one epoch late,
// because membership is frozen for each epoch.
func (p *Pool) getSmallestHonestStake() float64 {
	type change struct {
		at    time.Duration
		stake float64
	}
	var changes []change
	total := 0.0
	for _, relay := range p.filterRelays(func(relay *Relay) bool { return !relay.IsCartel }) {
		if relay.IsInitial() {
			total += float64(relay.Stake)
		} else {
			changes = append(changes, change{relay.JoinsAt + p.config.Run.EpochS.Duration(), float64(relay.Stake)})
		}
		if relay.LeavesAt != Never {
			changes = append(changes, change{relay.LeavesAt, -float64(relay.Stake)})
		}
	}
	total -= p.getLargestDropperStake()
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	smallest := total
	for _, change := range changes {
		total += change.stake
		smallest = min(smallest, total)
	}
	return max(smallest, float64(p.config.Relays.StakeMin))
}

// planFlagTargets marks half of the targets among the lossy relays and the rest among the largest holders.
func (p *Pool) planFlagTargets() {
	remaining := p.config.Cartel.FlagTargetCount
	honest := sortByStake(p.filterRelays(func(relay *Relay) bool { return relay.IsInitial() && !relay.IsCartel }))
	for _, relay := range slices.Backward(honest) {
		if relay.IsLossy && 2*(remaining-1) >= p.config.Cartel.FlagTargetCount {
			relay.IsFlagTarget = true
			remaining--
		}
	}
	for _, relay := range honest {
		if remaining > 0 && !relay.IsFlagTarget {
			relay.IsFlagTarget = true
			remaining--
		}
	}
}
