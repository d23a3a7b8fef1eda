package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueDelayIgnoresOnePauseAndCountsAProbeThatStillWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter delayMeter
		var pending func()
		sendProbe := func(delay time.Duration) time.Duration {
			meter.sendProbe(time.Now(), func(task func()) { pending = task })
			time.Sleep(delay)
			pending()
			return time.Duration(meter.mean.Load())
		}
		require.Zero(t, sendProbe(time.Minute))
		for range delaySampleCount {
			require.Zero(t, sendProbe(time.Millisecond))
		}

		for range 3 {
			meter.sendProbe(time.Now(), func(task func()) { pending = task })
			time.Sleep(maintenanceInterval)
		}
		require.Greater(t, time.Duration(meter.mean.Load()), maintenanceInterval/delaySampleCount)
		pending()
		for range delaySampleCount {
			require.Greater(t, sendProbe(0), 10*time.Millisecond)
		}
		for range 21 * time.Second / maintenanceInterval {
			sendProbe(0)
		}
		require.Less(t, sendProbe(0), time.Millisecond)
	})
}
