package audit

import (
	"math"

	"github.com/streamjury/streamjury/internal/rules"
)

type windowClass struct {
	MaxEpochs, MeanMessages float64
}

var windowClasses = [...]windowClass{{0.05, 6}, {0.35, 1024}}

var penalties = [...]float64{3, 12, 48}

type policy struct {
	LogThreshold                                                   float64
	ReportScore, MaxScore, MaxDowntimeScore                        float64
	BaseRate, ScoreRate, ComplaintRate, LongShare                  float64
	FillExponent                                                   float64
	TicketCount                                                    int
	TicketMessages                                                 float64
	BudgetShare, WatchedBudgetShare, BucketEpochs, BackgroundShare float64
	Epochs                                                         float64
}

var sentinelPolicy = policy{
	LogThreshold: math.Log(rules.RecordThreshold), ReportScore: 15, MaxScore: 20, MaxDowntimeScore: 2,
	ScoreRate: 4000, ComplaintRate: 15000, LongShare: 1, FillExponent: 2, TicketCount: 1,
	WatchedBudgetShare: 0.0057, BucketEpochs: 0.5, BackgroundShare: 0.03,
}
var peerPolicy = policy{
	LogThreshold: 0, ReportScore: 50, MaxScore: 4, MaxDowntimeScore: 1,
	ScoreRate: 600, FillExponent: 2, TicketCount: 8, TicketMessages: 2,
	BudgetShare: 0.0025, WatchedBudgetShare: 0.0012, BucketEpochs: 3, BackgroundShare: 0.15,
}
var jurorPolicy = policy{
	LogThreshold: math.Log(250), MaxScore: 4, MaxDowntimeScore: 1,
	BaseRate: 1, ScoreRate: 0.5, LongShare: 0.25, FillExponent: 1, TicketCount: 24, TicketMessages: 2, Epochs: 1,
}
var screeningPolicy = policy{
	LogThreshold: -3, MaxScore: 4, MaxDowntimeScore: 1,
	BaseRate: 4, ScoreRate: 1, FillExponent: 1, TicketCount: 24, TicketMessages: 2, Epochs: 0.5,
}
var confirmationPolicy = policy{
	BaseRate: 600, FillExponent: 1, TicketCount: 12, TicketMessages: 2, Epochs: 1.0 / 60,
}
