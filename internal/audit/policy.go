package audit

import (
	"math"

	"github.com/streamjury/streamjury/internal/rules"
)

type windowClass struct {
	AgeEpochs, MaxEpochs, MeanMessages float64
	Weights                            [measureCount]float64
}

var X = [...]float64{0.05, 3, 0.04, 32, 0.02, 0.03, 0.04, 200}
var windowClasses = [...]windowClass{{0, 0.12, 6, [2]float64{0.6, 0.2}}, {0.25, 0.12, 24, [2]float64{0.1, 0.1}}}

var penalties = [...]float64{4, 16, 64}

type policy struct {
	LogThreshold                                                   float64
	ReportScore, MaxScore, DowntimeShare                           float64
	BaseRate, ScoreRate, ComplaintRate, LongShare                  float64
	FillExponent, SearchExponent, ScoreExponent, ScoreDecay        float64
	UrgentFill, MinCapacity                                        float64
	MinFailures                                                    uint32
	IsBrief                                                        bool
	FullScore                                                      float64
	TicketCount                                                    int
	TicketMessages                                                 float64
	BudgetShare, WatchedBudgetShare, BucketEpochs, BackgroundShare float64
	Epochs                                                         float64
}

var sentinelPolicy = policy{
	LogThreshold: math.Log(rules.RecordThreshold), ReportScore: 200, ScoreDecay: 6, UrgentFill: 0.16, MaxScore: 20, FullScore: 8, DowntimeShare: 0.08,
	ScoreRate: 70000, ComplaintRate: 500, LongShare: 0.15, FillExponent: 2, SearchExponent: 1.5, ScoreExponent: 3, TicketCount: 1,
	WatchedBudgetShare: 0.0057, BucketEpochs: 1, BackgroundShare: 0.03,
}
var peerPolicy = policy{
	LogThreshold: -3, MinFailures: 4, MinCapacity: 300, SearchExponent: 10, ReportScore: 150, MaxScore: 6, FullScore: 3, DowntimeShare: 0.5,
	ScoreRate: 800, ScoreExponent: 0.3, TicketCount: 8, TicketMessages: 2,
	BudgetShare: 0.002, WatchedBudgetShare: 0.0002, BucketEpochs: 3, BackgroundShare: 0.15,
}
var jurorPolicy = policy{
	LogThreshold: math.Log(250), MaxScore: 6, FullScore: 3, DowntimeShare: 1,
	BaseRate: 1.5, ScoreRate: 0.5, LongShare: 0.15, ScoreExponent: 1, TicketCount: 24, TicketMessages: 2, Epochs: 1,
}
var screeningPolicy = policy{
	LogThreshold: -5, MinFailures: 2, MaxScore: 6, FullScore: 3, DowntimeShare: 1,
	BaseRate: 3, ScoreRate: 0, ScoreExponent: 1, TicketCount: 24, TicketMessages: 2, Epochs: 0.5,
}
var confirmationPolicy = policy{
	BaseRate: 600, MaxScore: 1, FullScore: 1, IsBrief: true, TicketCount: 12, TicketMessages: 2, Epochs: 1.0 / 120,
}
