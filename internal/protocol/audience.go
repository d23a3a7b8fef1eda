package protocol

import (
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// SplitAudience returns the last report of the stream's home issuer, which has homeIndex, and those of the other issuers.
// The results share memory with stream.
func SplitAudience(stream *apiv1.Stream, homeIndex uint32) (home *apiv1.IssuerAudience, others []*apiv1.IssuerAudience) {
	reports := stream.GetIssuerAudiences()
	if len(reports) == 0 {
		return &apiv1.IssuerAudience{
			IssuerIndex: homeIndex, ReportedAtMs: stream.GetAudienceReportedAtMs(), SubscriberCounts: stream.GetSubscriberCounts(),
			UnweightedCount: stream.GetUnweightedSubscriberCount(), WebsocketPercent: stream.GetWebsocketPercent(), CoveredPercent: stream.GetCoveredPercent(),
		}, nil
	}
	index := slices.IndexFunc(reports, func(report *apiv1.IssuerAudience) bool { return report.GetIssuerIndex() == homeIndex })
	if index < 0 { // The sponsor has changed its issuers.
		return &apiv1.IssuerAudience{IssuerIndex: homeIndex}, slices.Clone(reports)
	}
	return reports[index], slices.Concat(reports[:index], reports[index+1:])
}

// SpreadCounts divides the sum of counts equally among positionCount positions. It returns nil for no counts.
func SpreadCounts(counts []uint32, positionCount uint32) []uint32 {
	if len(counts) == 0 {
		return nil
	}
	spread, totalCount := make([]uint32, positionCount), uint64(0)
	for _, count := range counts {
		totalCount += uint64(count)
	}
	for position := range spread {
		spread[position] = uint32(min((totalCount+uint64(position))/uint64(positionCount), math.MaxUint32))
	}
	return spread
}

// GetPositionCount returns the element of counts for position, or 0 if there is none.
func GetPositionCount(counts []uint32, position int) uint32 {
	if position >= len(counts) {
		return 0
	}
	return counts[position]
}
