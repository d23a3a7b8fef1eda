package subscribercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each epoch's claim ends with the last request that the primary left unanswered. Wherever an epoch's end falls, that
// leaves out at most one dial besides the deadline.
func TestEpochEndShortensAnOutageByAtMostOneDial(t *testing.T) {
	const maxDialInterval = maxTimeoutFactor*DefaultConnectTimeout + maxRedialDelay
	for _, downtime := range []time.Duration{9 * time.Second, 45 * time.Second} {
		for firstPart := time.Duration(0); firstPart <= downtime; firstPart += downtime / 9 {
			claimed := claimOutage(t, behavior{isFrozen: true}, deadline, epochLength-firstPart, epochLength-firstPart+downtime)
			require.LessOrEqual(t, claimed[0], firstPart)
			require.LessOrEqual(t, claimed[1], downtime-firstPart)
			require.GreaterOrEqual(t, claimed[0]+claimed[1], max(time.Second, downtime-deadline-maxDialInterval), "downtime %v, firstPart %v", downtime, firstPart)
		}
	}
}
