package trials

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/sim/trials/world"
)

// maxHistoryLines bounds the history that is printed for one dropper.
const maxHistoryLines = 14

// writeDetails explains one run: where its audit traffic went, and the history of each row's slowest dropper.
func writeDetails(output io.Writer, name string, result *world.Result) {
	var deliveryCount float64
	for _, second := range result.Seconds {
		deliveryCount += second.Deliveries
	}
	fmt.Fprintf(output, "== %s: %.0f deliveries/s, %d false flags, %d honest flags, %d screenings, %d juries, %d ignored reports, %d wrong sentinel records\n",
		name, deliveryCount/float64(len(result.Seconds)), result.FalseFlagCount, result.HonestFlagCount,
		result.ScreeningCount, result.JuryCount, result.IgnoredReportCount, result.WrongRecordCount)
	fmt.Fprintf(output, "audit messages: %v\naudits: %v\nverdicts on honest relays: %v\n", result.AuditMessages, result.Audits, result.Verdicts)

	var unaccusedCount, unheardCount, unejectedCount int
	for _, dropper := range result.Droppers {
		switch {
		case !dropper.HasDropped || dropper.IsEjected():
		case dropper.AccusationDelay == 0:
			unaccusedCount++
		case dropper.JuryDelay == 0:
			unheardCount++
		default:
			unejectedCount++
		}
	}
	fmt.Fprintf(output, "droppers never ejected: %d not accused, %d without a jury, %d after a jury\n", unaccusedCount, unheardCount, unejectedCount)

	rows := map[string][]*world.DropperResult{}
	for _, dropper := range result.Droppers {
		if label := getDropperLabel(dropper.Table); dropper.HasDropped && dropper.GetDropFraction() >= audit.HonestLossFraction {
			rows[label] = append(rows[label], dropper)
		}
	}
	for _, label := range slices.Sorted(maps.Keys(rows)) {
		droppers, delays := rows[label], listDelays(rows[label])
		getMedian := func(getDelay func(*world.DropperResult) time.Duration) float64 {
			sorted := slices.SortedFunc(slices.Values(droppers), func(a, b *world.DropperResult) int { return cmp.Compare(getDelay(a), getDelay(b)) })
			return getDelay(sorted[len(sorted)/2]).Seconds()
		}
		slowest := droppers[slices.Index(delays, slices.Max(delays))]
		fmt.Fprintf(output, "-- %s: median seconds to audit %.0f, accusation %.0f, jury %.0f, ejection %.0f; slowest is relay %d, %.0f s, first drop at %.0f s, owes %.1f/s, lost %.1f%%, bursts %.1f%%, gained %d\n   %s\n", label,
			getMedian(func(dropper *world.DropperResult) time.Duration { return dropper.AuditDelay }),
			getMedian(func(dropper *world.DropperResult) time.Duration { return dropper.AccusationDelay }),
			getMedian(func(dropper *world.DropperResult) time.Duration { return dropper.JuryDelay }),
			estimateQuantile(delays, 0.5).Value, slowest.RelayID, slices.Max(delays), slowest.FirstDropAt.Seconds(), slowest.OwedPerS, 100*slowest.GetDropFraction(), 100*slowest.BurstShare, slowest.NetGain,
			strings.Join(slowest.History[max(0, len(slowest.History)-maxHistoryLines):], "\n   "))
	}
}
