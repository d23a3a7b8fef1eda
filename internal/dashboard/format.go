package dashboard

import (
	"encoding/hex"
	"fmt"
	"html/template"
	"strings"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// lowRunwayEpochs is the runway below which a stream is highlighted: one hour of 600 s epochs.
const lowRunwayEpochs = 6

var numberPrinter = message.NewPrinter(language.English)

func newFormatFunctions(parameters *apiv1.Parameters) template.FuncMap {
	return template.FuncMap{
		"formatNumber":   formatNumber,
		"formatTime":     formatTime,
		"formatDuration": formatDuration,
		"formatElapsed":  func(startMs, endMs int64) string { return formatDuration(endMs - startMs) },
		"formatEnum":     formatEnum,
		"formatHex":      hex.EncodeToString,
		"formatRate": func(countPerEpoch uint64) string {
			return formatCompact(float64(countPerEpoch) * 1000 / float64(parameters.EpochMs))
		},
		"getStatusClass":      getStatusClass,
		"countSubscribers":    countSubscribers,
		"computeRunway":       func(stream *apiv1.Stream) runway { return computeRunway(stream, parameters.EpochMs) },
		"countSeatsByFinding": countSeatsByFinding,
		"listSeats":           listSeats,
	}
}

// formatNumber groups the digits of any integer.
func formatNumber(number any) string { return numberPrinter.Sprintf("%d", number) }

// formatCompact rounds to three significant digits with an SI suffix, as in 12.3k.
func formatCompact(value float64) string {
	suffixes := []string{"", "k", "M", "G", "T", "P", "E"}
	for ; value >= 999.5 && len(suffixes) > 1; suffixes = suffixes[1:] {
		value /= 1000
	}
	return fmt.Sprintf("%.3g%s", value, suffixes[0])
}

func formatTime(timeMs int64) string {
	return protocol.Timestamp(timeMs).Time().Format(time.DateTime) + " UTC"
}

func formatDuration(durationMs int64) string {
	seconds := durationMs / 1000
	switch {
	case durationMs < 1000:
		return fmt.Sprintf("%d ms", durationMs)
	case seconds < 120:
		return fmt.Sprintf("%.3g s", float64(durationMs)/1000)
	case seconds < 2*3600:
		return fmt.Sprintf("%.3g min", float64(seconds)/60)
	case seconds < 2*86400:
		return fmt.Sprintf("%.3g h", float64(seconds)/3600)
	default:
		return formatNumber(seconds/86400) + " days"
	}
}

// formatEnum turns, for example, VERDICT_EJECTED_AND_SLASHED into "Ejected and slashed".
func formatEnum(value protoreflect.Enum) string {
	prefix := strings.TrimSuffix(string(value.Descriptor().Values().ByNumber(0).Name()), "UNSPECIFIED")
	words := strings.ReplaceAll(strings.TrimPrefix(fmt.Sprint(value), prefix), "_", " ")
	return words[:1] + strings.ToLower(words[1:])
}

// A status class is the CSS class that colors a status.
const (
	classGood    = "good"
	classWarning = "warning"
	classBad     = "bad"
	classActive  = "active"
	classNeutral = "neutral"
)

func getStatusClass(value protoreflect.Enum) string {
	switch value {
	case apiv1.RelayStatus_RELAY_STATUS_ACTIVE, apiv1.StreamStatus_STREAM_STATUS_OPEN, apiv1.Finding_FINDING_INNOCENT,
		apiv1.Verdict_VERDICT_ACQUITTED, apiv1.Verdict_VERDICT_DISMISSED:
		return classGood
	case apiv1.RelayStatus_RELAY_STATUS_MAINTENANCE, apiv1.RelayStatus_RELAY_STATUS_SUSPENDED, apiv1.StreamStatus_STREAM_STATUS_CLOSING,
		apiv1.Finding_FINDING_UNAVAILABLE, apiv1.Finding_FINDING_CHRONICALLY_UNAVAILABLE, apiv1.Verdict_VERDICT_SUSPENDED:
		return classWarning
	case apiv1.RelayStatus_RELAY_STATUS_EJECTED, apiv1.Finding_FINDING_GUILTY,
		apiv1.Verdict_VERDICT_EJECTED, apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED:
		return classBad
	case apiv1.CaseStatus_CASE_STATUS_DRAWING, apiv1.CaseStatus_CASE_STATUS_VOTING:
		return classActive
	default:
		return classNeutral
	}
}

func countSubscribers(stream *apiv1.Stream) (count uint64) {
	for _, positionCount := range stream.SubscriberCounts {
		count += uint64(positionCount)
	}
	return count
}

// runway says how long a stream's deposit lasts at its full pay.
type runway struct{ Label, StatusClass string }

func computeRunway(stream *apiv1.Stream, epochMs int64) runway {
	const tenYearsMs = 10 * 365 * 86_400_000
	pay := stream.Settings.GetPayPerEpoch()
	if stream.Status != apiv1.StreamStatus_STREAM_STATUS_OPEN || pay == 0 {
		return runway{Label: "Not applicable", StatusClass: classNeutral}
	}
	epochCount := stream.Deposit / pay
	switch {
	case stream.Deposit == 0:
		return runway{Label: "Empty", StatusClass: classBad}
	case epochCount == 0:
		return runway{Label: "Under 1 epoch", StatusClass: classBad}
	case epochCount > uint64(tenYearsMs/epochMs):
		return runway{Label: "Over 10 years", StatusClass: classGood}
	case epochCount < lowRunwayEpochs:
		return runway{Label: formatDuration(int64(epochCount) * epochMs), StatusClass: classWarning}
	default:
		return runway{Label: formatDuration(int64(epochCount) * epochMs), StatusClass: classGood}
	}
}
