package audit

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// witnessedFraction of the loss test's samples have a witness, which exposes a relay that states a stale head.
	witnessedFraction = 0.04
	// crossCheckedFraction of them are cross-checked. All are once the accused has concealed a miss, and from its
	// first miss until crossCheckMissCount misses show that it does not.
	crossCheckedFraction = 0.08
	crossCheckMissCount  = 4
	// emptyRunLimit is the number of consecutive empty windows after which every fourth sample has a witness.
	emptyRunLimit = 8
	// unconfirmedFailureLimit is the number of unwitnessed unavailable samples that starts the availability test.
	unconfirmedFailureLimit = 2
	// toleratedGrowth is the part of weightMargin that covers a change in the reported traffic.
	toleratedGrowth = 1.1
	// maxPendingSamples bounds the connections that one audit holds.
	maxPendingSamples = 1024
	// budgetRetryEpochFraction is the pause of an audit whose shared budget is empty.
	budgetRetryEpochFraction = 0.005
)

// plan is everything that distinguishes one role's audit from another's.
type plan struct {
	epochLength  time.Duration
	loss         lossRule
	availability availabilityRule
	// expectsConcealment cross-checks every sample from the start.
	expectsConcealment bool
	// deadline ends the audit whatever its tests' state.
	deadline protocol.Timestamp
	// policy, when set, replaces the loss and availability tests.
	policy samplingPolicy
}

// Audit is one examination of one relay. The driver calls Poll at GetNextTime and after each Record, opens the
// samples that it returns, and passes every result to Record, until IsDone.
type Audit struct {
	accused      protocol.RelayID
	plan         plan
	design       samplingDesign
	budget       messageBudget
	random       *rand.Rand
	startedAt    protocol.Timestamp
	now          protocol.Timestamp
	loss         lossTest
	availability availabilityTest
	commitment   hash.Hash
	// lossTests holds loss, and then the tests of aged subscriptions.
	lossTests []*lossTest
	wakeUp    func()
	// getReserve, when set, returns the part of a shared budget that this audit must leave to others.
	getReserve func() float64
	// upcoming holds the streams that ListUpcomingStreams drew ahead of their samples.
	upcoming []designStream
	// policyArrivals times the samples of plan.policy.
	policyArrivals arrivals

	pendingCount  int
	finishedCount int
	// answeredCount excludes inconclusive samples and unavailable ones without a witness.
	answeredCount int
	// missCount includes the misses of availability samples, which no threshold counts.
	missCount               int
	concealedCount          int
	unavailableCount        int
	unconfirmedFailureCount int
	spentCount              int
	pausedUntil             protocol.Timestamp
	isDone                  bool
}

func newAudit(accused protocol.RelayID, plan plan, design samplingDesign, budget messageBudget, now protocol.Timestamp, random *rand.Rand) *Audit {
	audit := &Audit{
		accused: accused, plan: plan, design: design, budget: budget, random: random, startedAt: now, now: now,
		availability: availabilityTest{rule: plan.availability, epochLength: plan.epochLength},
		commitment:   sha256.New(), isDone: design.isEmpty(),
	}
	audit.loss = newLossTest(plan.loss, plan.epochLength, &audit.design, now)
	audit.lossTests, audit.availability.design = []*lossTest{&audit.loss}, &audit.design
	if plan.availability.startsAtOnce {
		audit.availability.start(now)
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
	if a.plan.policy != nil {
		return a.getNextPolicyTime()
	}
	next := min(a.plan.deadline, a.availability.arrivals.getNextTime())
	if a.pausedUntil > a.now {
		next = min(next, a.pausedUntil)
	}
	for _, test := range a.lossTests {
		if test.isRunning(a.now) {
			next = min(next, test.arrivals.getNextTime(), test.getEndTime())
		}
	}
	if a.availability.isRunning(a.now) {
		next = min(next, a.availability.getEndTime())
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
	a.update(now)
	if a.isDone {
		return SampleRequest{}, false
	}
	request := SampleRequest{OpenedAt: a.now}
	var due *arrivals
	if a.plan.policy != nil {
		return a.pollPolicy()
	} else if index := slices.IndexFunc(a.lossTests, func(test *lossTest) bool { return test.arrivals.getNextTime() <= a.now }); index >= 0 {
		test, fraction := a.lossTests[index], witnessedFraction
		if test.emptyRun >= emptyRunLimit {
			fraction = 0.25
		}
		test.pendingCount++
		due, request.lossTest, request.Age = &test.arrivals, test, test.rule.age
		request.Witnessed = request.Age == 0 && a.random.Float64() < fraction
		request.CrossChecked = !request.Witnessed && (request.Age > 0 || a.needsCrossCheck())
	} else if a.availability.arrivals.getNextTime() <= a.now {
		due, request.Witnessed = &a.availability.arrivals, true
	} else {
		return SampleRequest{}, false
	}
	request.samplesPerEpoch = due.getSamplesPerEpoch(a.plan.epochLength)
	due.advance(a.now, a.random)
	stream := a.takeStream(request)
	request.Stream, request.StreamIndex, request.Duration = stream.id, stream.targetIndex, stream.window
	request.estimatedCost = a.estimateCost(request, stream)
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

func (a *Audit) takeStream(request SampleRequest) designStream {
	if request.Age > 0 {
		return request.lossTest.design.drawStream(a.random)
	}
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
	if a.design.isEmpty() {
		return
	}
	growth := GetOwedDeliveries(target) / a.design.owedDeliveries / toleratedGrowth
	for _, test := range a.lossTests {
		test.trafficGrowth = max(test.trafficGrowth, growth)
	}
}

// addLossTest starts a further loss test, whose design covers the same AuditTarget.
func (a *Audit) addLossTest(now protocol.Timestamp, rule lossRule, design *samplingDesign) {
	test := newLossTest(rule, a.plan.epochLength, design, now)
	test.trafficGrowth = a.loss.trafficGrowth
	a.lossTests = append(a.lossTests, &test)
	a.reschedule(now)
}

// getStrongestLossTest returns the loss test with the most evidence.
func (a *Audit) getStrongestLossTest() *lossTest {
	return slices.MaxFunc(a.lossTests, func(first, second *lossTest) int { return cmp.Compare(first.logEvidence, second.logEvidence) })
}

// ShortenDeadline ends the audit no later than deadline.
func (a *Audit) ShortenDeadline(deadline protocol.Timestamp) {
	if a.plan.deadline = min(a.plan.deadline, deadline); a.wakeUp != nil {
		a.wakeUp()
	}
}

// estimateCost is what a sample reserves until its result gives the real cost.
func (a *Audit) estimateCost(request SampleRequest, stream designStream) float64 {
	cost := SampleOverhead + (request.Age+request.Duration).Seconds()*stream.messageRate
	if request.Witnessed {
		return 2 * cost
	} else if request.CrossChecked {
		return cost + 1
	}
	return cost
}

// Record takes the result of a request that Poll returned. Each request is recorded exactly once.
func (a *Audit) Record(now protocol.Timestamp, request SampleRequest, result SampleResult) {
	a.pendingCount--
	a.spentCount += result.Cost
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
	if a.plan.policy != nil {
		a.plan.policy.recordSample(a, now, request, result)
	} else if request.lossTest == nil {
		a.availability.record(now, request, result)
	} else {
		request.lossTest.record(now, request, result)
		if result.Outcome == OutcomeServed && a.availability.failedStreams[request.Stream] {
			a.availability.recordSuccess(request, result)
		}
		if isUnavailable {
			if a.unconfirmedFailureCount++; request.Witnessed || a.unconfirmedFailureCount >= unconfirmedFailureLimit {
				a.availability.start(now)
			}
		}
	}
	a.update(now)
}

// DiscardUnavailability discards the evidence of unavailability. The driver calls it during a shared outage.
func (a *Audit) DiscardUnavailability() {
	if a.plan.policy != nil {
		a.plan.policy.discardFailures()
	}
	a.availability.discardFailures()
}

// update decides whether the audit has ended, and sets the sampling rates.
func (a *Audit) update(now protocol.Timestamp) {
	if a.isDone {
		return
	}
	a.now = max(a.now, now)
	now = a.now
	if a.plan.policy != nil {
		a.updatePolicy()
		return
	}
	balance := a.budget.getBalance(now)
	isBudgetEmpty := balance <= 0 || (a.getReserve != nil && balance <= a.getReserve())
	isRunning, isPositive := a.availability.isRunning(now), a.availability.isPositive
	for _, test := range a.lossTests {
		isRunning, isPositive = isRunning || test.isRunning(now), isPositive || test.isPositive
	}
	canSample := isRunning && (!isBudgetEmpty || a.budget.isRenewed())
	if isPositive || now >= a.plan.deadline || (!canSample && a.pendingCount == 0) {
		a.isDone = true
		return
	}
	factor := 1.0
	if isBudgetEmpty || a.pendingCount >= maxPendingSamples {
		factor, a.pausedUntil = 0, now.Add(scaleDuration(a.plan.epochLength, budgetRetryEpochFraction))
	}
	for _, test := range a.lossTests {
		test.arrivals.setRate(now, a.plan.epochLength, factor*test.getRate(now), a.random)
	}
	a.availability.arrivals.setRate(now, a.plan.epochLength, factor*a.availability.getRate(now), a.random)
}

// commitSample hashes stream ID (4) | opening time (8) | outcome (1), with big-endian integers.
func (a *Audit) commitSample(request SampleRequest, result SampleResult) {
	var entry [13]byte
	binary.BigEndian.PutUint32(entry[:], uint32(request.Stream))
	binary.BigEndian.PutUint64(entry[4:], uint64(request.OpenedAt))
	entry[12] = byte(result.Outcome)
	a.commitment.Write(entry[:])
}

// GetSummary describes the samples so far. When a statistical availability test is positive, unavailable_count
// holds only the failures that no permitted outage explains, and honest_mean_millis is their bound.
func (a *Audit) GetSummary() *apiv1.SampleSummary {
	loss := a.getStrongestLossTest()
	honestMean, unavailableCount, logEvidence := loss.honestMean, a.availability.failureCount, loss.logEvidence
	if a.availability.isPositive && a.availability.rule.tail > 0 {
		honestMean, unavailableCount = a.availability.getHonestMean(), a.availability.getUnexcusedCount()
		logEvidence = max(logEvidence, a.availability.logEvidence)
	}
	summary := &apiv1.SampleSummary{
		StartedAtMs: int64(a.startedAt), EndedAtMs: int64(a.now), SampleCount: uint32(a.finishedCount),
		MissCount: uint32(loss.missCount), UnavailableCount: uint32(unavailableCount),
		ConcealedCount: uint32(a.concealedCount), LogEvidenceMillis: uint32(math.Ceil(1000 * min(max(0, logEvidence), 1000))),
		HonestMeanMillis: uint64(honestMean * 1000), Commitment: a.commitment.Sum(nil), MessageCount: uint32(a.spentCount) + uint32(a.pendingCount*(SampleOverhead+1)),
	}
	if a.plan.policy != nil {
		a.plan.policy.completeSummary(summary)
	}
	return summary
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
