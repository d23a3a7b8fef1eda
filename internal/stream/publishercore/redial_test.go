package publishercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateReboot returns the start of the service period of a relay whose host drops every packet from time 0 to downtime.
func simulateReboot(downtime, livenessTimeout time.Duration) time.Duration {
	const dialTimeout, roundTrip = 2900 * time.Millisecond, time.Millisecond
	redial := Redial{ProbeInterval: time.Second}
	var now time.Duration
	for interval := 200 * time.Millisecond; now < downtime; interval *= 2 {
		now += interval
	}
	now = min(now, livenessTimeout)
	redial.RecordDisconnect(now)
	for backoff := 100 * time.Millisecond; ; backoff = min(2*backoff, 2*time.Second) {
		redial.RecordBackoff(backoff)
		now += backoff
		for dialTime := roundTrip; dialTime < dialTimeout; dialTime += redial.ProbeInterval {
			if now+dialTime-roundTrip >= downtime {
				return now + dialTime - redial.GetDelay(dialTime)
			}
		}
		redial.RecordFailedDial(dialTimeout)
		now += dialTimeout
	}
}

func TestRebootCostsAtMostItsDowntime(t *testing.T) {
	for _, livenessTimeout := range []time.Duration{ProgressTimeout, ProgressTimeout + LivenessInterval} {
		for downtime := 50 * time.Millisecond; downtime < time.Minute; downtime += 50 * time.Millisecond {
			unpaidTime := simulateReboot(downtime, livenessTimeout)
			require.LessOrEqual(t, unpaidTime, downtime)
			require.GreaterOrEqual(t, unpaidTime, downtime-3200*time.Millisecond)
		}
	}
}
