package auditnode

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/audit"
)

type reportCountingCore struct{ reportCount atomic.Int64 }

func (*reportCountingCore) GetWakeTime() time.Time { return time.Time{} }

func (c *reportCountingCore) Step(_ time.Time, event audit.Event) []audit.Action {
	if _, isReport := event.(audit.LossReported); isReport {
		c.reportCount.Add(1)
	}
	return nil
}

func TestReportsWaitUntilTheCoreHasABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		core := new(reportCountingCore)
		loop := &coreLoop{advanceTime: time.Now, events: make(chan audit.Event), reports: make(chan audit.LossReported, maxQueuedReports)}
		loop.sendReport(audit.LossReported{})
		go loop.runCore(t.Context(), core)
		loop.sendEvent(t.Context(), audit.NetworkUpdated{})
		for range 2 * maxQueuedReports {
			loop.sendReport(audit.LossReported{})
		}
		synctest.Wait()
		require.Zero(t, core.reportCount.Load())

		loop.sendEvent(t.Context(), audit.NetworkUpdated{WatchedDeliveries: 1})
		synctest.Wait()
		require.EqualValues(t, maxQueuedReports, core.reportCount.Load())
	})
}
