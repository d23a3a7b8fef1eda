package subscriber

import (
	"time"

	"golang.org/x/time/rate"
)

// A reportAllowance refills at reportsPerEpoch, and holds at most reportBurst.
const (
	reportsPerEpoch = 120
	reportBurst     = 32
)

// reportAllowance bounds one kind of report over all of a client's subscriptions. Reports of missed messages have none.
type reportAllowance struct{ limiter *rate.Limiter }

func newReportAllowance() reportAllowance { return reportAllowance{rate.NewLimiter(1, reportBurst)} }

// spend reports whether one more report may be sent.
func (a reportAllowance) spend(epochLength time.Duration) bool {
	a.limiter.SetLimit(rate.Every(epochLength / reportsPerEpoch))
	return a.limiter.Allow()
}

// isNearlyFull is false once many subscriptions have reported, which makes copies of their reports redundant.
func (a reportAllowance) isNearlyFull() bool { return a.limiter.Tokens() >= reportBurst*3/4 }
