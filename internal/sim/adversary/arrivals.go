package adversary

import (
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/sim/workload"
)

// alarmDeviations is the excess of arrivals, in standard deviations, from which sample_aware assumes an audit.
const alarmDeviations = 3

// arrivalDetector tells from the rate of new subscriptions whether auditors are sampling the relay. A short decay
// time detects a burst of samples, and a long one a slow series.
type arrivalDetector struct {
	// The usual rate is the mean of the arrivals from traffic start to learningEnd, before any drop, and of the planned
	// rate with the weight of priorDuration.
	learningEnd   time.Duration
	learnedCount  float64
	plannedPerS   float64
	priorDuration time.Duration

	counters      [2]decayingCounter
	lastArrivalAt time.Duration
	alarmEnd      time.Duration
}

type decayingCounter struct{ decayS, count float64 }

func newArrivalDetector(learningEnd, epochLength time.Duration) arrivalDetector {
	return arrivalDetector{
		learningEnd: max(0, learningEnd), priorDuration: epochLength / 10, alarmEnd: -workload.Never,
		counters: [2]decayingCounter{{decayS: epochLength.Seconds() / 30}, {decayS: epochLength.Seconds() / 4}},
	}
}

func (a *arrivalDetector) setStreams(streams []StreamLoad) {
	a.plannedPerS = 0
	for _, stream := range streams {
		a.plannedPerS += stream.ArrivalsPerS
	}
}

func (a *arrivalDetector) recordArrival(now time.Duration) {
	if now < 0 {
		return // The whole audience arrives during set-up.
	}
	if now < a.learningEnd {
		a.learnedCount++
	}
	usualPerS := (a.learnedCount + a.plannedPerS*a.priorDuration.Seconds()) / (min(now, a.learningEnd) + a.priorDuration).Seconds()
	now = max(now, a.lastArrivalAt)
	for index := range a.counters {
		counter := &a.counters[index]
		counter.count = 1 + counter.count*math.Exp(-(now-a.lastArrivalAt).Seconds()/counter.decayS)
		// Poisson arrivals give the counter a variance of half its mean. One arrival alone never raises the alarm.
		mean := usualPerS * counter.decayS
		if threshold := 1 + mean + alarmDeviations*math.Sqrt(mean/2); counter.count > threshold {
			a.alarmEnd = max(a.alarmEnd, now+time.Duration(counter.decayS*math.Log(counter.count/threshold)*float64(time.Second)))
		}
	}
	a.lastArrivalAt = now
}

func (a *arrivalDetector) isSampled(now time.Duration) bool { return now < a.alarmEnd }
