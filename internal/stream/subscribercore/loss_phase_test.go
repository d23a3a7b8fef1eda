package subscribercore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

// Each epoch's claim ends with the last request that the primary left unanswered. Wherever an epoch's end falls, that
// leaves out at most one dial besides the deadline.
func TestEpochEndShortensAnOutageByAtMostOneDial(t *testing.T) {
	const batchInterval = 100 * time.Millisecond
	// The first dial takes one timeout, and later ones up to maxTimeoutFactor and a backoff.
	for downtime, maxHiddenTime := range map[time.Duration]time.Duration{9 * time.Second: DefaultConnectTimeout / 2, 45 * time.Second: maxTimeoutFactor*DefaultConnectTimeout + maxRedialDelay} {
		for firstPart := time.Duration(0); firstPart <= downtime; firstPart += downtime / 9 {
			claimed := claimOutage(t, behavior{isFrozen: true}, deadline, epochLength-firstPart, epochLength-firstPart+downtime)
			require.LessOrEqual(t, claimed[0], firstPart)
			require.LessOrEqual(t, claimed[1], downtime-firstPart)
			expected := downtime - deadline - maxHiddenTime
			if downtime < 2*DefaultConnectTimeout && (firstPart == 0 || firstPart == downtime) {
				expected = downtime - deadline - batchInterval
			}
			require.GreaterOrEqual(t, claimed[0]+claimed[1], expected, "downtime %v, firstPart %v", downtime, firstPart)
		}
	}
}

func TestEpochEndShortensNoOutage(t *testing.T) {
	const downtime = 9 * time.Second
	sumClaims := func(firstPart time.Duration) time.Duration {
		claimed := claimOutage(t, behavior{isFrozen: true}, deadline, epochLength-firstPart, epochLength-firstPart+downtime)
		return claimed[0] + claimed[1]
	}
	var violation error
	if claimed, expected := sumClaims(6*time.Second), min(sumClaims(0), sumClaims(downtime)); claimed < expected {
		violation = fmt.Errorf("the claims across an epoch's end add up to %v, expected %v as within one epoch", claimed, expected)
	}
	expectedfailure.Require(t, "epoch-end-shortens-claimed-outage", violation, "the claims across an epoch's end")
}
