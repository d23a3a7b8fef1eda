package trials

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/streamjury/streamjury/internal/sim/trials/world"
)

// maxHistoryLines bounds the history that is printed for one dropper.
const maxHistoryLines = 24

// writeDetails explains one run: where its audit traffic went, and the history of each row's slowest dropper.
func writeDetails(output io.Writer, name string, result *world.Result) {
	var deliveryCount float64
	for _, second := range result.Seconds {
		deliveryCount += second.Deliveries
	}
	fmt.Fprintf(output, "== %s: %.0f deliveries/s, %d false flags, %d honest flags (%d of honest relays), %d screenings, %d juries\naudit messages:",
		name, deliveryCount/float64(len(result.Seconds)), result.FalseFlagCount, result.HonestFlagCount, result.WrongFlagCount, result.ScreeningCount, result.JuryCount)
	for spender, count := range result.AuditMessages {
		fmt.Fprintf(output, " %s %.3f%%,", world.Spender(spender), 100*float64(count)/deliveryCount)
	}
	fmt.Fprintf(output, "\nhonest relays: panels %v, verdicts %v\n", result.HonestPanelCounts, result.Verdicts)

	rows := map[string][]*world.DropperResult{}
	for _, dropper := range result.Droppers {
		label := strings.TrimSpace(getDropperLabel(dropper) + " " + string(dropper.Table.Variant))
		rows[label] = append(rows[label], dropper)
	}
	for _, label := range slices.Sorted(maps.Keys(rows)) {
		droppers, delays := rows[label], listDelays(rows[label])
		slowest := droppers[slices.Index(delays, slices.Max(delays))]
		costs := mapDroppers(droppers, func(dropper *world.DropperResult) float64 { return float64(dropper.SampleMessages) })
		fmt.Fprintf(output, "%s: %d droppers, median %.0f s, mean cost %.0f; slowest: relay %d, %.0f s, cost %d (search %d, panels %d), %.1f deliveries/s, loss %.1f%%, pay %.0f kept, %.0f earned, %.0f assigned\n  %s\n",
			label, len(droppers), estimateQuantile(delays, 0.5).Value, sumValues(costs)/float64(len(costs)), slowest.RelayID, slices.Max(delays),
			slowest.SampleMessages, slowest.SearchMessages, slowest.JuryMessages, slowest.OwedPerS, 100*slowest.MaxLoss, slowest.KeptPay, slowest.EarnedPay, slowest.AssignedPay,
			cmp.Or(strings.Join(slowest.History[:min(len(slowest.History), maxHistoryLines)], "; "), "no accusation"))
	}
}
