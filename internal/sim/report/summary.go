package report

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/streamjury/streamjury/internal/sim/plan"
)

// maxSummaryDroppers is the most droppers that the summary lists one by one.
const maxSummaryDroppers = 20

// WriteSummary prints the main figures and every warning and violation.
func (r *Report) WriteSummary(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeRow := func(name, format string, arguments ...any) {
		fmt.Fprintf(table, "%s\t%s\n", name, fmt.Sprintf(format, arguments...))
	}
	writeRow("network", "%d relays, %d streams, %d subscribers; %d processes; machines: %d",
		r.RelayCount, r.StreamCount, r.SubscriberCount, r.ProcessCount, r.MachineCount)
	writeRow("traffic", "%.0f published/s, %.0f deliveries/s, %.0f deliveries per CPU-second", r.PublishedPerS, r.DeliveriesPerS, r.DeliveriesPerCPUSecond)
	writeRow("joins", "%d of %d in the set-up, p50 %.0f ms, p99 %.0f ms; %d later, p50 %.0f ms, p99 %.0f ms", r.ConnectedSubscriptionCount, r.SubscriptionCount,
		r.SetupJoin.P50Ms, r.SetupJoin.P99Ms, r.LaterJoin.Count, r.LaterJoin.P50Ms, r.LaterJoin.P99Ms)
	writeRow("delivery", "p50 %.1f ms, p99 %.1f ms; %d of %d owed messages received", r.DeliveryP50Ms, r.DeliveryP99Ms, r.ReceivedCount, r.OwedCount)
	if len(r.Phases) > 1 {
		for _, phase := range r.Phases {
			writeRow("  "+phase.Name, "%.0f published/s, %.0f deliveries/s, p99 %.1f ms, delivery ratio %.6f, goodput %.0f%%",
				phase.PublishedPerS, phase.DeliveriesPerS, phase.DeliveryP99Ms, phase.DeliveryRatio, 100*phase.GoodputShare)
		}
		writeRow("  late", "99.9%% of the late deliveries had arrived at %.1f s, and the last at %.1f s", r.BacklogEndS, r.LastLateDeliveryS)
	}
	if r.KillStall.Count+r.PauseStall.Count > 0 {
		writeRow("stall", "p99 %.0f ms after a kill (%d subscriptions), %.0f ms after a pause (%d)",
			r.KillStall.P99Ms, r.KillStall.Count, r.PauseStall.P99Ms, r.PauseStall.Count)
	}
	writeRow("audit", "%.3f%% of messages (worst three epochs %.3f%%), %.2f%% of bytes", 100*r.AuditMessageShare, 100*r.AuditWindowShareMax, 100*r.AuditByteShare)
	if r.FloodSubscriptions > 0 {
		writeRow("flood", "%d subscriptions; its worst target failed %.1f%%; %.3f%% of audit messages without its deliveries",
			r.FloodSubscriptions, 100*r.FlagTargetLossMax, 100*r.AuditShareWithoutFlood)
	}
	writeRow("other traffic", "%.0f heartbeats/s, %.0f repair messages/s, %.0f kB/s of ledger synchronization", r.HeartbeatsPerS, r.RepairMessagesPerS, r.LedgerSyncBytesPerS/1000)
	writeRow("cases", "%d flags submitted, %d recorded; %d screenings, %d juries; cartel net gain %d",
		r.FlagsSubmitted, r.FlagsRecorded, r.ScreeningsDrawn, r.JuriesDrawn, r.CartelNetGain)
	writeRow("droppers", "%d of %d ejected; p50 %.1f s, p99 %.1f s after the first drop",
		r.EjectionDelay.EjectedCount, len(r.Droppers), r.EjectionDelay.P50, r.EjectionDelay.P99)
	if len(r.Droppers) <= maxSummaryDroppers {
		for _, dropper := range r.Droppers {
			outcome := string(dropper.Outcome)
			if dropper.Outcome == OutcomePaid {
				outcome = "not ejected"
			}
			if dropper.EjectionDelayS != nil {
				outcome = fmt.Sprintf("ejected after %.1f s, slashed %d", *dropper.EjectionDelayS, dropper.SlashedAmount)
			} else if dropper.KeptPayEpochs > 0 {
				outcome += fmt.Sprintf(", keeps %.0f%% of the pay of %d whole epochs", 100*dropper.KeptPayRatio, dropper.KeptPayEpochs)
			}
			writeRow(fmt.Sprintf("  relay %d", dropper.RelayID), "%s: %s", dropper.describeBehavior(), outcome)
		}
	}
	writeRow("honest relays", "%d ejected, %d slashed; lowest pay ratio %.4f", r.HonestEjections, r.HonestSlashes, r.HonestPayRatioMin)
	writeRow("settlement", "%d epochs settled, %d unsettled; slowest %.0f ms", r.EpochsSettled, r.EpochsUnsettled, r.SettlementMaxMs)
	for _, role := range plan.ListRoles() {
		if usage, exists := r.Roles[role]; exists {
			writeRow("  "+string(role), "%d x %.3f cores, %.0f MiB", usage.ProcessCount, usage.CoresPerProcess, usage.PeakMemoryMeanMiB)
		}
	}
	if r.Export != "" {
		writeRow("export", "%s", r.Export)
	}
	for _, warning := range r.Warnings {
		writeRow("warning", "%s", warning)
	}
	for _, promise := range r.Unjudged {
		writeRow("NOT JUDGED", "%s", promise)
	}
	for _, violation := range r.Violations {
		writeRow("VIOLATION", "%s", violation)
	}
	if len(r.Violations) == 0 {
		writeRow("violations", "none")
	}
	_ = table.Flush()
}
