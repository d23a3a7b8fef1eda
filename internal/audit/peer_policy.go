package audit

import "github.com/streamjury/streamjury/internal/protocol/rules"

// A flag is no evidence: it needs only what passes a screening, from one more failed sample. A check is slow enough
// that one burst of the allowed loss rarely fails that many. journal/peer-checks.md has the ablations.
var peerPolicy = policy{
	logThreshold: screeningPolicy.logThreshold, minFailures: flagFailureCount, pathScore: 2, baseRate: 1600, ticketCount: flagFailureCount,
	watchedShare: 0.0001, unwatchedShare: 0.003, backgroundShare: 0.05,
}

const (
	flagFailureCount = 3
	// firstStageMessages shows one lost message at the ejected loss, because half of a sample's cost is overhead.
	firstStageMessages = 2 / rules.EjectedLoss
	// laterStageMessages follows each failed sample, and shows as many lost messages as a flag needs.
	laterStageMessages = flagFailureCount * firstStageMessages
	// outageCheckRate spreads such a stage over a third of an epoch.
	outageCheckRate  = 3 * laterStageMessages
	maxCheckMessages = flagFailureCount * laterStageMessages
)
