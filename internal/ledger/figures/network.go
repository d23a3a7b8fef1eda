package figures

import (
	"cmp"
	"iter"
	"math"
	"math/bits"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// AssessNetwork sums the standing of the open streams among ids.
func AssessNetwork(ledger *state.State, ids iter.Seq[protocol.StreamID]) *apiv1.NetworkStanding {
	relayCount := ledger.GetStatus().ActiveRelayCount
	sum := &apiv1.NetworkStanding{TimeMs: int64(ledger.GetTime()), MinAuditedDeliveriesPerEpoch: rules.GetMinAuditedDeliveries(true, relayCount)}
	problemCounts, hasDeliveries := make([]uint32, len(apiv1.StreamProblem_name)), make([]bool, ledger.GetSponsorCount()+1)
	var coveredPay float64
	for id := range ids {
		stream := AssessStream(ledger, id)
		if !stream.IsOpen() {
			continue
		}
		addStream(sum, &stream)
		for set := stream.problems; set != 0; set &= set - 1 {
			problemCounts[bits.TrailingZeros64(set)]++
		}
		if stream.IsAudienceCurrent {
			coveredPay += float64(stream.Record.Settings.PayPerEpoch) * float64(stream.Record.CoveredPercent) / 100
		}
		if stream.Deliveries+stream.UnconfirmedDeliveries > 0 {
			hasDeliveries[stream.Record.SponsorId] = true
		}
	}
	sum.CoveredPayPerEpoch = min(sum.PayPerEpoch, uint64(min(math.Round(coveredPay), math.MaxInt64)))
	for problem, count := range problemCounts {
		if count > 0 {
			sum.Problems = append(sum.Problems, &apiv1.ProblemCount{Problem: apiv1.StreamProblem(problem), StreamCount: count})
		}
	}
	for id, isDelivering := range hasDeliveries {
		if !isDelivering {
			continue
		}
		if sponsor := ledger.GetSponsor(protocol.SponsorID(id)); sponsor.Restricted || len(sponsor.Services.GetSentinelAddresses()) == 0 {
			sum.MinAuditedDeliveriesPerEpoch = rules.GetMinAuditedDeliveries(false, relayCount)
		}
	}
	return sum
}

func addStream(sum *apiv1.NetworkStanding, stream *Stream) {
	sum.OpenStreamCount++
	if !stream.HasProblem() {
		sum.HealthyStreamCount++
	}
	sum.PayPerEpoch += min(stream.Record.Settings.PayPerEpoch, math.MaxUint64-sum.PayPerEpoch)
	sum.DeliveriesPerEpoch += stream.Deliveries
	addReport(&sum.UnconfirmedDeliveriesPerEpoch, &sum.UnconfirmedDeliveriesReportedAtMs, stream.UnconfirmedDeliveries, stream.AudienceReportedAtMs)
	if stream.Deliveries > 0 {
		sum.DeliveriesReportedAtMs = min(cmp.Or(sum.DeliveriesReportedAtMs, sum.TimeMs), stream.RateReportedAtMs, stream.AudienceReportedAtMs)
	}
	if stream.IsAudienceCurrent {
		sum.SubscriberCount += stream.SubscriberCount
	} else {
		addReport(&sum.UnconfirmedSubscriberCount, &sum.UnconfirmedSubscribersReportedAtMs, stream.SubscriberCount, stream.AudienceReportedAtMs)
	}
}

// addReport adds count to total, and keeps oldestAtMs at the least reportedAtMs of the nonzero counts.
func addReport(total *uint64, oldestAtMs *int64, count uint64, reportedAtMs int64) {
	if count > 0 && (*total == 0 || reportedAtMs < *oldestAtMs) {
		*oldestAtMs = reportedAtMs
	}
	*total += count
}

// HasTooLittleTraffic reports whether a whole network's audit budget is too small for P3.
func HasTooLittleTraffic(standing *apiv1.NetworkStanding) bool {
	return standing.GetDeliveriesPerEpoch()+standing.GetUnconfirmedDeliveriesPerEpoch() < standing.GetMinAuditedDeliveriesPerEpoch()
}

// IsTooSmallForPathFaults reports whether a whole network cannot pay in time for a jury on path faults.
func IsTooSmallForPathFaults(standing *apiv1.NetworkStanding, relayCount uint32) bool {
	return standing.GetDeliveriesPerEpoch()+standing.GetUnconfirmedDeliveriesPerEpoch() < rules.MinPathFaultDeliveries || relayCount < rules.MinPathFaultRelayCount
}

// GetCoveredPercent returns the share of the pay that tokens with a withholding limit cover, rounded down.
func GetCoveredPercent(standing *apiv1.NetworkStanding) uint64 {
	return uint64(protocol.Amount(100).Scale(standing.GetCoveredPayPerEpoch(), max(1, standing.GetPayPerEpoch())))
}
