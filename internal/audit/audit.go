package audit

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math/rand/v2"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// crossCheckedFraction of the samples are cross-checked. All are once the accused has concealed a miss, and from
	// its first miss until crossCheckMissCount misses show that it does not.
	crossCheckedFraction = 0.08
	crossCheckMissCount  = 4
	// toleratedGrowth is the part of weightMargin that covers a change in the reported traffic.
	toleratedGrowth = 1.1
	// maxPendingSamples bounds the connections that one audit holds.
	maxPendingSamples = 1024
	// observedLossMissCount is the number of missed samples at which an auditor has observed loss first-hand.
	observedLossMissCount = 2
	// minAnsweredCount is the fewest answered samples that support an acquittal, or a penalty for a report's sources.
	minAnsweredCount = 5
)

// plan is everything that distinguishes one role's audit from another's.
type plan struct {
	epochLength time.Duration
	policy      samplingPolicy
	// expectsConcealment cross-checks every sample from the start.
	expectsConcealment bool
	// deadline ends the audit whatever its policy's state.
	deadline protocol.Timestamp
}

// Audit is one examination of one relay. The driver calls Poll at GetNextTime and after each Record, opens the
// samples that it returns, and passes every result to Record, until IsDone.
type Audit struct {
	accused    protocol.RelayID
	plan       plan
	design     samplingDesign
	budget     messageBudget
	random     *rand.Rand
	startedAt  protocol.Timestamp
	now        protocol.Timestamp
	arrivals   arrivals
	commitment hash.Hash
	wakeUp     func()
	// upcoming holds the streams that ListUpcomingStreams drew ahead of their samples.
	upcoming []designStream
	// trafficGrowth, at least 1, is the factor by which UpdateTarget has raised the loss allowance.
	trafficGrowth float64
	// coverage is the design's coverage of the latest AuditTarget.
	coverage float64

	pendingCount  int
	finishedCount int
	// answeredCount excludes inconclusive samples and unavailable ones without a witness.
	answeredCount    int
	missCount        int
	concealedCount   int
	unavailableCount int
	spentCount       int
	// nominalCount is the nominal cost of the samples that spentCount covers.
	nominalCount float64
	isDone       bool
}

func newAudit(accused protocol.RelayID, plan plan, design samplingDesign, budget messageBudget, now protocol.Timestamp, random *rand.Rand) *Audit {
	audit := &Audit{
		accused: accused, plan: plan, design: design, budget: budget, random: random, startedAt: now, now: now,
		trafficGrowth: 1, coverage: 1, commitment: sha256.New(), isDone: design.isEmpty(),
	}
	audit.update(now)
	return audit
}

// GetAccused returns the relay under examination.
func (a *Audit) GetAccused() protocol.RelayID { return a.accused }

// IsDone reports whether the audit has ended. Results of samples still in flight then only settle their cost.
func (a *Audit) IsDone() bool { return a.isDone }

// GetSpentCount returns the audit messages that the finished samples cost.
func (a *Audit) GetSpentCount() int { return a.spentCount }

// GetNextTime returns when Poll next has work, unless a Record comes first. It is Never once the audit is done.
func (a *Audit) GetNextTime() protocol.Timestamp {
	if a.isDone {
		return Never
	}
	next := min(a.plan.deadline, a.arrivals.getNextTime())
	if endTime := a.plan.policy.getEndTime(); endTime > a.now {
		next = min(next, endTime)
	}
	return next
}

// SetWakeup registers a function that is called, with the driver's lock held, when something other than Poll or
// Record changes the schedule. The driver then calls Poll.
func (a *Audit) SetWakeup(wakeUp func()) { a.wakeUp = wakeUp }

func (a *Audit) reschedule(now protocol.Timestamp) {
	if a.update(now); a.wakeUp != nil {
		a.wakeUp()
	}
}

// Poll advances the audit to now and returns a sample that is due. The caller repeats it until it returns false.
func (a *Audit) Poll(now protocol.Timestamp) (SampleRequest, bool) {
	if a.update(now); a.isDone || a.arrivals.getNextTime() > a.now {
		return SampleRequest{}, false
	}
	request := SampleRequest{OpenedAt: a.now, windowFactor: 1, samplesPerEpoch: a.arrivals.getSamplesPerEpoch(a.plan.epochLength)}
	request.setStream(a.takeStream())
	a.arrivals.advance(a.now, a.random)
	a.plan.policy.prepareSample(a, &request)
	request.Duration = scaleDuration(request.Duration, request.windowFactor)
	request.estimatedCost = a.estimateCost(request)
	a.pendingCount++
	a.budget.spend(request.estimatedCost)
	return request, true
}

func (a *Audit) needsCrossCheck() bool {
	isUndecided := (a.plan.expectsConcealment || a.missCount > 0) && a.missCount < crossCheckMissCount
	return a.concealedCount > 0 || isUndecided || a.random.Float64() < crossCheckedFraction
}

// ListUpcomingStreams returns the AuditTarget indexes of the next count samples' streams, so that the driver can
// fetch their tickets in one batch.
func (a *Audit) ListUpcomingStreams(count int) []int {
	if a.isDone {
		return nil
	}
	indexes := make([]int, count)
	for position := range indexes {
		if position == len(a.upcoming) {
			a.upcoming = append(a.upcoming, a.design.drawStream(a.random))
		}
		indexes[position] = a.upcoming[position].targetIndex
	}
	return indexes
}

func (a *Audit) takeStream() designStream {
	if len(a.upcoming) == 0 {
		return a.design.drawStream(a.random)
	}
	stream := a.upcoming[0]
	a.upcoming = a.upcoming[1:]
	return stream
}

// GetTargetInterval returns how often the driver calls UpdateTarget.
func GetTargetInterval(epochLength time.Duration) time.Duration {
	return max(epochLength/20, time.Second)
}

// NeedsTarget reports whether the driver must call UpdateTarget. An audit without evidence has no use for it.
func (a *Audit) NeedsTarget() bool {
	return a.missCount > 0 || a.unavailableCount > 0
}

// IsExcusedByAbsence reports whether the accused's absence from the ledger ends the audit. It ends only one that has
// gathered nothing else, or a relay could erase the evidence against it by withholding a few keepalives.
func (a *Audit) IsExcusedByAbsence() bool {
	return a.now.Sub(a.startedAt) < a.plan.epochLength/3 && a.missCount < observedLossMissCount
}

// UpdateTarget raises the loss allowance of an accused that has gained streams or subscribers since the audit began.
// It may spend the larger allowance on the streams that the audit samples.
func (a *Audit) UpdateTarget(target *apiv1.AuditTarget) {
	if !a.design.isEmpty() {
		a.trafficGrowth = max(a.trafficGrowth, GetOwedDeliveries(target)/a.design.owedDeliveries/toleratedGrowth)
		a.coverage = a.design.getCoverage(target)
	}
}

// ShortenDeadline ends the audit no later than deadline.
func (a *Audit) ShortenDeadline(deadline protocol.Timestamp) {
	if a.plan.deadline = min(a.plan.deadline, deadline); a.wakeUp != nil {
		a.wakeUp()
	}
}

// getNominalCost is what a sample costs at the reported message rate.
func (a *Audit) getNominalCost(request SampleRequest) float64 {
	cost := SampleOverhead + (request.Age+request.Duration).Seconds()*a.design.getMessageRate(request.StreamIndex)
	if request.Witnessed {
		return 2 * cost
	} else if request.CrossChecked {
		return cost + 1
	}
	return cost
}

// estimateCost is what a sample reserves until its result gives the real cost. The reported rates may be too low, and
// an aged sample shows that long after it opened.
func (a *Audit) estimateCost(request SampleRequest) float64 {
	cost := a.getNominalCost(request)
	if request.Age > 0 {
		cost *= max(1, float64(a.spentCount)/max(1, a.nominalCount))
	}
	return cost
}

// Record takes the result of a request that Poll returned. Each request is recorded exactly once.
func (a *Audit) Record(now protocol.Timestamp, request SampleRequest, result SampleResult) {
	a.pendingCount--
	a.spentCount, a.nominalCount = a.spentCount+result.Cost, a.nominalCount+a.getNominalCost(request)
	a.budget.spend(float64(result.Cost) - request.estimatedCost)
	if a.isDone {
		return
	}
	a.finishedCount++
	a.commitSample(request, result)
	isUnavailable := result.Outcome == OutcomeUnavailable
	if result.Outcome != OutcomeInconclusive && (request.Witnessed || !isUnavailable) {
		a.answeredCount++
	}
	if result.Outcome == OutcomeMissed {
		a.missCount++
	}
	if isUnavailable {
		a.unavailableCount++
	}
	if result.IsConcealed {
		a.concealedCount++
	}
	a.plan.policy.recordSample(a, now, request, result)
	a.update(now)
}

// DiscardUnavailability discards the evidence of unavailability. The driver calls it during a shared outage.
func (a *Audit) DiscardUnavailability() { a.plan.policy.discardFailures() }

// update ends the audit or sets its rate. A Record always follows while samples are pending.
func (a *Audit) update(now protocol.Timestamp) {
	if a.isDone {
		return
	}
	a.now = max(a.now, now)
	policy := a.plan.policy
	if a.isDone = policy.getCharge() != apiv1.Charge_CHARGE_UNSPECIFIED || a.now >= a.plan.deadline; a.isDone {
		return
	}
	isStopped := a.now >= policy.getEndTime() || a.budget.getBalance(a.now) <= 0 || a.pendingCount >= maxPendingSamples
	if !isStopped && a.arrivals.getNextTime() <= a.now {
		return // A sample that is due opens at the rate that caused it.
	}
	rate := 0.0
	if !isStopped {
		rate = policy.getRate()
	}
	a.isDone = rate == 0 && a.pendingCount == 0 && !a.budget.isRenewed()
	a.arrivals.setRate(a.now, a.plan.epochLength, rate, a.random)
}

// commitSample hashes stream ID (4) | opening time (8) | outcome (1), with big-endian integers.
func (a *Audit) commitSample(request SampleRequest, result SampleResult) {
	var entry [13]byte
	binary.BigEndian.PutUint32(entry[:], uint32(request.Stream))
	binary.BigEndian.PutUint64(entry[4:], uint64(request.OpenedAt))
	entry[12] = byte(result.Outcome)
	a.commitment.Write(entry[:])
}

// GetSummary describes the samples so far.
func (a *Audit) GetSummary() *apiv1.SampleSummary {
	summary := &apiv1.SampleSummary{
		StartedAtMs: int64(a.startedAt), EndedAtMs: int64(a.now), SampleCount: uint32(a.finishedCount), ConcealedCount: uint32(a.concealedCount),
		Commitment: a.commitment.Sum(nil), MessageCount: uint32(a.spentCount) + uint32(a.pendingCount*(SampleOverhead+1)),
	}
	a.plan.policy.completeSummary(summary)
	return summary
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// countEpochs returns the time from start to end in epochs.
func countEpochs(start, end protocol.Timestamp, epochLength time.Duration) float64 {
	return float64(end.Sub(start)) / float64(epochLength)
}
