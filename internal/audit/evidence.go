package audit

import (
	"cmp"
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// A test starts in each period of half an epoch and lasts rules.WindowEpochs. One of them is always younger than an
// epoch, and so is charged one allowance, and one always covers the whole time in which P3 promises an ejection.
const (
	periodsPerEpoch = 2
	testCount       = periodsPerEpoch * rules.WindowEpochs
)

// allowances holds, for each recent period, the most deliveries that an honest relay may lose in a window of one epoch
// that ends in the period.
type allowances struct {
	startedAt    time.Time
	periodLength time.Duration
	lastPeriod   int
	counts       [testCount]float64
	// largest holds, for each period, the largest count since its start, at the current message rates.
	largest [testCount]float64
	// unreported is the allowance for the deliveries that the latest report may lack.
	unreported float64
}

func (a *allowances) getPeriod(at time.Time) int { return int(at.Sub(a.startedAt) / a.periodLength) }

// recordDeliveries takes an upper bound on the deliveries of the last epoch. Periods without one inherit it.
func (a *allowances) recordDeliveries(now time.Time, deliveries float64) {
	count, period := max(1, rules.AllowedLoss*deliveries), a.getPeriod(now)
	for skipped := max(a.lastPeriod, period-testCount) + 1; skipped <= period; skipped++ {
		a.counts[skipped%testCount], a.largest[skipped%testCount] = count, count
	}
	a.lastPeriod, a.counts[period%testCount] = period, max(a.counts[period%testCount], count)
	for index := range a.largest {
		a.largest[index] = max(a.largest[index], count)
	}
}

// clearPeriod forgets the deliveries that the current period has recorded so far.
func (a *allowances) clearPeriod(now time.Time) {
	if period := a.getPeriod(now); period == a.lastPeriod {
		a.counts[period%testCount], a.largest[period%testCount] = 0, 0
	}
}

// followRates takes a change of the deliveries that message rates explain. A rate counts the last epoch's messages, so
// its fall lowers the allowance of the window that ends now. A fall of the audience does not.
func (a *allowances) followRates(change float64) {
	for index := range a.largest {
		a.largest[index] += rules.AllowedLoss * change
	}
}

// sumSince covers the time from the start of firstPeriod with whole epochs, and with one that ends now. The last
// deliveries of a whole epoch are reported in the period after it.
func (a *allowances) sumSince(firstPeriod int) float64 {
	sum := a.largest[(a.lastPeriod-(a.lastPeriod-firstPeriod)%periodsPerEpoch)%testCount] + a.unreported
	for next := firstPeriod + periodsPerEpoch; next <= a.lastPeriod; next += periodsPerEpoch {
		sum += max(a.counts[(next-2)%testCount], a.counts[(next-1)%testCount], a.counts[next%testCount])
	}
	return sum
}

// evidence is the e-process of one sampler.
//
// A sample that lost x messages multiplies a product by 1 + x k / (allowance × exposure). Samples open at Poisson
// times, so each delivery that the relay loses adds at most k / allowance to the logarithm of the product's expectation,
// whatever the pattern of loss and however the sampling rate changes. For a relay within its allowance, the product
// divided by exp(k) for each epoch is then bounded by a supermartingale. docs/guarantees.md has the derivation.
type evidence struct {
	// weights are the shares of the measures in the e-value. isBrief halves the share of each later test, for an audit
	// that is expected to end within the first.
	weights [measureCount]float64
	isBrief bool
	// singlePenalty, when set, replaces penalties.
	singlePenalty float64
	tests         [testCount]test
	// restartedAt excludes the samples that an earlier accusation of the class has used.
	restartedAt [classCount]time.Time
}

type test struct {
	period int
	// allowance only scales the bets. It is 0 until the test has a sample with loss.
	allowance float64
	// logProducts of a class count the faults of the classes before it too.
	logProducts [classCount][measureCount][len(penalties)]float64
}

func (e *evidence) getPenalty(index int) float64 { return cmp.Or(e.singlePenalty, penalties[index]) }

// addSample multiplies the products of every running test that started before the sample.
func (e *evidence) addSample(sample *Sample, allowed *allowances) {
	for period := max(0, allowed.lastPeriod-testCount+1); period <= allowed.getPeriod(sample.openedAt); period++ {
		current := &e.tests[period%testCount]
		if current.period != period || current.allowance == 0 {
			*current = test{period: period, allowance: allowed.counts[period%testCount]}
		}
		for measure, losses := range sample.loss {
			var lostCount, countedCount float64
			for class, count := range losses {
				lostCount, countedCount = lostCount+count, countedCount+sample.counted.loss[measure][class]
				if lostCount == countedCount || sample.openedAt.Before(e.restartedAt[class]) {
					continue
				}
				for index := range penalties {
					bet := e.getPenalty(index) / (current.allowance * sample.exposure)
					current.logProducts[class][measure][index] += math.Log((1 + lostCount*bet) / (1 + countedCount*bet))
				}
			}
		}
	}
}

// getLogValue returns the logarithm of this sampler's part of the e-value that faults up to class exceed the allowance.
func (e *evidence) getLogValue(class faultClass, allowed *allowances) float64 {
	// maxLogTerm keeps the sum finite. It is far above every threshold.
	const maxLogTerm = 100
	sum := 0.0
	for index := range e.tests {
		current := &e.tests[index]
		if current.allowance == 0 || current.period <= allowed.lastPeriod-testCount {
			continue
		}
		allowanceCount := allowed.sumSince(current.period) / current.allowance
		testWeight := 1.0 / testCount
		if e.isBrief {
			testWeight = math.Ldexp(1, -1-current.period)
		}
		for measure, logProducts := range current.logProducts[class] {
			for index, logProduct := range logProducts {
				if logProduct > 0 {
					sum += testWeight * e.weights[measure] * math.Exp(min(maxLogTerm, logProduct-e.getPenalty(index)*allowanceCount))
				}
			}
		}
	}
	return math.Log(sum / float64(len(penalties)))
}

// restartClasses discards the evidence of firstClass and of the classes that include it.
func (e *evidence) restartClasses(now time.Time, firstClass faultClass) {
	for class := firstClass; class < classCount; class++ {
		e.restartedAt[class] = now
		for index := range e.tests {
			clear(e.tests[index].logProducts[class][:])
		}
	}
}
