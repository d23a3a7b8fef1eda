// Package failover defines when a subscriber reports, leaves and returns to a relay. Package subscriber and the
// subscriber model of the virtual-time trials both use it, so that the measured guarantees describe the library.
// web/subscriber repeats the scores and the report interval in TypeScript.
package failover

import (
	"time"

	"github.com/streamjury/streamjury/internal/wire"
)

const (
	// GapScore is added to a relay's loss score for each gap, and each delivery removes 1, so the score grows only
	// above one gap in GapScore deliveries. An honest relay's 1% loss stays below that.
	GapScore = 40
	// BanScore is the loss score at which a subscriber leaves and bans a relay. A 10% dropper reaches it in about
	// 50 messages.
	BanScore = 150
	// MaxLateCount is the number of late deliveries after which a subscriber leaves a relay.
	MaxLateCount = 3
	// ReportCopyCount further relays get the report with which a subscriber leaves a relay that claims to be current.
	// It may be the only report about that relay, and its first recipient may collude.
	ReportCopyCount = 3

	// MaxSilentComparisons is the comparison at which a subscriber leaves a silent relay that claims to be current for
	// another current one, even with the same head. An honest relay has sent a heartbeat or declared a stall by then.
	MaxSilentComparisons = 2

	// MaxActiveInterval is the mean message interval below which a stream is active.
	MaxActiveInterval = time.Second
	// PingIntervalFactor mean intervals of silence on an active stream cause a ping.
	PingIntervalFactor = 5
	// MinPingDelay is the shortest silence that causes a ping.
	MinPingDelay = time.Second
)

// GetReportInterval returns the minimum time between a subscriber's reports about one relay. A ban is reported at once.
func GetReportInterval(epochLength time.Duration) time.Duration { return epochLength / 10 }

// GetReturnInterval returns the time, before jitter, between attempts to return to a preferred relay that is not banned.
func GetReturnInterval(epochLength time.Duration) time.Duration { return epochLength / 2 }

// GetComparisonDelay returns the time without a signed frame after which a subscriber asks another relay for its head.
func GetComparisonDelay(epochLength time.Duration) time.Duration {
	return wire.GetHeartbeatInterval(epochLength) * 3 / 2
}
