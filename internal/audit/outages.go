package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// An honest relay is permitted one outage in outageIntervalEpochs.
	outageIntervalEpochs = 3
	// excusedOutageCount is one more than an honest relay is permitted in three epochs.
	excusedOutageCount = 2
	// An outage ends once recoverySampleCount samples were served, on streams that had failed, at least
	// recoveryEpochFraction of an epoch after its last failure.
	recoverySampleCount   = 3
	recoveryEpochFraction = 0.02
)

// GetOutageAllowance returns the longest unavailability that one permitted outage explains: one epoch, plus time
// to restart, reconnect and catch up.
func GetOutageAllowance(epochLength time.Duration) time.Duration {
	return epochLength + epochLength/4 + 5*time.Second
}

// outageSeries groups witnessed failures into outages. An outage may affect only some streams, so only samples of
// the streams that failed can end it.
type outageSeries struct {
	epochLength time.Duration
	// The fields describe the last outage.
	startAt, lastFailureAt protocol.Timestamp
	failureCount           int
	failedStreams          map[protocol.StreamID]*streamFailures
	successes              []success
	// hasRefusal is true once a failure was a refusal, silence or a declared stall. Late messages then add no stream to
	// failedStreams, because successes on a healthy stream would split an outage of the others.
	hasRefusal bool
	// busiestFailure has the shortest window, and is the sample that a recheck repeats.
	busiestFailure SampleRequest
}

// streamFailures summarizes one stream's failures in an outage by their opening times.
type streamFailures struct {
	count           int
	firstAt, lastAt protocol.Timestamp
}

// success is a sample in which the accused delivered, or stated a head above, a message.
type success struct {
	stream   protocol.StreamID
	openedAt protocol.Timestamp
}

// addFailure reports whether the failure starts an outage.
func (o *outageSeries) addFailure(request SampleRequest, result SampleResult) bool {
	isLate, compared := result.BehindCount > 0 && !result.IsDeclared, request
	if isLate && o.hasRefusal {
		compared = SampleRequest{OpenedAt: request.OpenedAt}
	}
	isStart := o.failureCount == 0 || o.hasEndedBefore(compared)
	if isStart {
		o.startAt, o.failureCount, o.hasRefusal = request.OpenedAt, 0, false
		o.successes = slices.DeleteFunc(o.successes, func(served success) bool { return served.openedAt < o.startAt })
	}
	if isStart || (!isLate && !o.hasRefusal) {
		o.failedStreams, o.busiestFailure, o.hasRefusal = map[protocol.StreamID]*streamFailures{}, request, !isLate
	}
	if !isLate || !o.hasRefusal {
		failures := cmp.Or(o.failedStreams[request.Stream], &streamFailures{firstAt: request.OpenedAt})
		failures.count, failures.firstAt, failures.lastAt = failures.count+1, min(failures.firstAt, request.OpenedAt), max(failures.lastAt, request.OpenedAt)
		if o.failedStreams[request.Stream] = failures; request.Duration < o.busiestFailure.Duration {
			o.busiestFailure = request
		}
	}
	o.failureCount, o.lastFailureAt = o.failureCount+1, max(o.lastFailureAt, request.OpenedAt)
	return isStart
}

// hasEndedBefore reports whether the outage's streams recovered before the failure, or were mostly served during it.
func (o *outageSeries) hasEndedBefore(failure SampleRequest) bool {
	margin := scaleDuration(o.epochLength, recoveryEpochFraction)
	var recoveryCount, contradictionCount int
	for _, served := range o.successes {
		if served.openedAt.Sub(o.startAt) < margin || served.openedAt >= failure.OpenedAt {
			continue
		}
		if o.failedStreams[served.stream] != nil && served.openedAt.Sub(o.lastFailureAt) >= margin {
			recoveryCount++
		}
		if o.failedStreams[served.stream] != nil || (served.stream == failure.Stream && failure.OpenedAt.Sub(served.openedAt) >= margin) {
			contradictionCount++
		}
	}
	hasEnded := recoveryCount >= recoverySampleCount || contradictionCount >= max(recoverySampleCount, o.failureCount*2/3)
	return hasEnded && !o.isPartialOutage()
}

// isPartialOutage reports whether half of the failures are on streams that were never served, and kept failing while
// others were. Successes on streams that failed only briefly then do not end the outage.
func (o *outageSeries) isPartialOutage() bool {
	margin, isServed := scaleDuration(o.epochLength, recoveryEpochFraction), map[protocol.StreamID]bool{}
	for _, served := range o.successes {
		if served.openedAt.Sub(o.startAt) >= margin {
			isServed[served.stream] = true
		}
	}
	var totalCount, unservedCount int
	for stream, failures := range o.failedStreams {
		totalCount += failures.count
		isBetweenFailures := func(served success) bool {
			return failures.firstAt < served.openedAt && served.openedAt < failures.lastAt
		}
		if failures.count > 1 && !isServed[stream] && slices.ContainsFunc(o.successes, isBetweenFailures) {
			unservedCount += failures.count
		}
	}
	return 2*unservedCount >= totalCount
}

func (o *outageSeries) addSuccess(request SampleRequest) {
	if o.failureCount > 0 {
		o.successes = append(o.successes, success{stream: request.Stream, openedAt: request.OpenedAt})
	}
}

// isExcused reports whether the last outage could still be a permitted one at instant.
func (o *outageSeries) isExcused(instant protocol.Timestamp) bool {
	return instant.Sub(o.startAt) <= GetOutageAllowance(o.epochLength)
}

// needsRecheck reports whether successes could end the last outage, and have not yet.
func (o *outageSeries) needsRecheck(now protocol.Timestamp) bool {
	return now.Sub(o.startAt) >= scaleDuration(o.epochLength, recoveryEpochFraction) && !o.hasEndedBefore(SampleRequest{OpenedAt: now})
}
