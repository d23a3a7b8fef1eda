package dashboard

import (
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/figures"
)

// reportedFigure rests on a publisher's or an issuer's report. Once that expires, Value is unknown, and Note has the
// last value and its age.
type reportedFigure struct{ Value, Note string }

// streamView is a stream with its standing in words.
type streamView struct {
	*apiv1.Stream
	Health, Runway                    string
	Subscribers, Messages, Deliveries reportedFigure
}

// DescribeStream leaves the runway and the reported figures empty unless the stream is open.
func (v pageView) DescribeStream(stream *apiv1.Stream) streamView {
	view := streamView{Stream: stream, Health: formatName(figures.GetHealthName(stream))}
	standing := stream.Standing
	if standing == nil {
		return view
	}
	view.Runway = formatRunway(standing.RunwayMs)
	view.Subscribers = v.describeReport(formatNumber(standing.SubscriberCount), standing.IsAudienceCurrent, stream.AudienceReportedAtMs)
	view.Messages = v.describeReport(formatRate(stream.MessagesPerEpoch, v.Parameters), standing.IsRateCurrent, stream.RateReportedAtMs)
	view.Deliveries = reportedFigure{Value: formatRate(standing.DeliveriesPerEpoch, v.Parameters)}
	if unconfirmed := standing.UnconfirmedDeliveriesPerEpoch; unconfirmed > 0 {
		view.Deliveries = v.describeReport(formatRate(unconfirmed, v.Parameters), false, stream.AudienceReportedAtMs)
	}
	return view
}

func (v pageView) describeReport(value string, isCurrent bool, reportedAtMs int64) reportedFigure {
	switch {
	case isCurrent:
		return reportedFigure{Value: value}
	case reportedAtMs != 0:
		return reportedFigure{"Unknown", fmt.Sprintf("was %s, %s ago", value, formatDuration(max(0, v.TimeMs-reportedAtMs)))}
	case value != "0":
		return reportedFigure{"Unknown", fmt.Sprintf("was %s, undated", value)}
	default:
		return reportedFigure{"Unknown", "no report"}
	}
}

func formatRunway(runwayMs int64) string {
	const tenYearsMs = 10 * 365 * 86_400_000
	switch {
	case runwayMs == 0:
		return "Empty"
	case runwayMs > tenYearsMs:
		return "Over 10 years"
	default:
		return formatDuration(runwayMs)
	}
}
