package audit

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// peerSourceCapacity bounds the subscribers that a peer remembers.
	peerSourceCapacity = 4096
	// peerCheckCost is the typical cost of a check, and the balance that a peer needs to start one.
	peerCheckCost = 130
	// peerCheckLimit bounds the cost of one check.
	peerCheckLimit = 450
	// maxRetentionWindows bounds the wait of a peer whose first allowance came from almost no traffic.
	maxRetentionWindows = 10
)

// peerRole checks a stream peer cheaply before it risks a deposit on a flag. The jury supplies the small tail.
type peerRole struct {
	*Monitor
	// allowance is the messages for any budget window. It is often about one check, so a token bucket, which can
	// spend only half of it at once, would leave most peers unable to check anything.
	allowance   float64
	checks      []pastCheck
	hasSentinel bool
}

// pastCheck counts against the allowance until expiresAt.
type pastCheck struct {
	cost      float64
	expiresAt protocol.Timestamp
}

// NewPeerMonitor returns the Monitor with which a relay watches its stream peers.
func NewPeerMonitor(epochLength time.Duration, random *rand.Rand) *Monitor {
	monitor := newMonitor(epochLength, peerSourceCapacity, random)
	monitor.role = &peerRole{Monitor: monitor}
	return monitor
}

func (p *peerRole) setTraffic(now protocol.Timestamp, traffic Traffic) {
	share := peerShareWithoutSentinel
	if p.hasSentinel = traffic.HasSentinel; p.hasSentinel {
		share = peerShareWithSentinel
	}
	allowance := share * budgetEpochCount * traffic.DeliveriesPerEpoch
	isFirstAllowance := p.allowance == 0 && allowance > 0
	p.allowance = allowance
	if !isFirstAllowance {
		return
	}
	// When no peer's allowance covers a check, a random subset starts with one and the others follow at random times.
	if fraction := p.random.Float64(); fraction*peerCheckCost > allowance {
		p.checks = append(p.checks, pastCheck{cost: peerCheckCost, expiresAt: now.Add(p.getRetention(fraction * peerCheckCost))})
	}
}

// getRetention returns the budget window, or longer for a cost above the allowance, which then holds on average.
func (p *peerRole) getRetention(cost float64) time.Duration {
	return scaleDuration(budgetEpochCount*p.epochLength, min(max(1, cost/max(1, p.allowance)), maxRetentionWindows))
}

func (p *peerRole) getRequiredScore(now protocol.Timestamp, suspect *suspect) float64 {
	// Every restart causes a few reports of unavailability at each peer.
	unavailableScore := suspect.unavailableScore.getValue(now, p.getScoreTimeConstant())
	score := 2.6 + 0.75*unavailableScore
	if suspect.departures.getValue(now, p.getScoreTimeConstant())-unavailableScore > 0.9 {
		score = 1.8 // A subscriber has left because of sustained loss.
	}
	if !p.hasSentinel && suspect.cutOffs.getValue(now, p.getScoreTimeConstant()) > 0.9 {
		score = 0.9
	}
	return score * math.Pow(2, min(3, p.getCleanCount(now, suspect)))
}

// getQueueDelay staggers the peers of one suspect, and gives a sentinel time to finish first.
func (p *peerRole) getQueueDelay() time.Duration {
	if p.hasSentinel {
		return scaleDuration(p.epochLength, 0.6+0.4*p.random.Float64())
	}
	return scaleDuration(p.epochLength, 0.03*p.random.Float64())
}

func (p *peerRole) getBudgetDelay(now protocol.Timestamp) time.Duration {
	p.checks = slices.DeleteFunc(p.checks, func(check pastCheck) bool { return check.expiresAt <= now })
	requiredCount := min(max(p.allowance/4, peerCheckCost), peerCheckLimit) * float64(1+len(p.selected))
	for _, check := range p.checks {
		requiredCount += check.cost
	}
	if p.allowance > 0 && requiredCount <= max(p.allowance, peerCheckCost) {
		return 0
	}
	return p.epochLength / 20
}

func (p *peerRole) canTriage(protocol.Timestamp) bool { return false }

func (p *peerRole) getMinRank(protocol.Timestamp) float64 { return 0 }

func (p *peerRole) followDeparture(protocol.Timestamp, *suspect) {}

func (p *peerRole) startAudit(now protocol.Timestamp, suspect *suspect, target *apiv1.AuditTarget) *Audit {
	design := newSamplingDesign(p.epochLength, target, 0, 1)
	if design.isEmpty() {
		return nil
	}
	check := plan{
		epochLength: p.epochLength, deadline: now.Add(p.epochLength),
		// The misses must span more than twice the single burst that an honest relay is allowed.
		loss: lossRule{
			samplesPerEpoch: 1200, fixedThreshold: 4, minMissSpan: p.epochLength / 40, maxDuration: p.epochLength / 4,
			initialCredit: 36, creditPerMiss: 22, maxCredit: 80,
		},
		availability: availabilityRule{
			samplesPerEpoch: 60, idleSamplesPerEpoch: 40, fixedThreshold: 3, minFailureSpan: p.epochLength / 4,
			quietPeriod: p.epochLength / 2, maxDuration: p.epochLength, startsAtOnce: p.isMostlyUnavailable(now, suspect),
		},
	}
	// A subscriber that is cut off and told a stale head reports unavailability.
	check.expectsConcealment = check.availability.startsAtOnce
	return newAudit(0, check, design, newFixedBudget(peerCheckLimit), now, p.random)
}

func (p *peerRole) finishAudit(suspect *suspect, _ bool) {
	audit := suspect.audit
	cost := peerCheckLimit - audit.budget.getBalance(audit.now)
	retention := p.getRetention(cost)
	// Liars cannot cause a check that sees this much loss, and many simultaneous droppers must not use up every peer.
	if audit.missCount >= observedLossMissCount && float64(audit.missCount) > 4*HonestLossFraction*float64(audit.finishedCount) {
		retention /= 6
	}
	p.checks = append(p.checks, pastCheck{cost: cost, expiresAt: audit.now.Add(retention)})
}
