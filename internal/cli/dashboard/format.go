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
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/protocol"
)

var numberPrinter = message.NewPrinter(language.English)

// pageNotation isolates a name's writing direction from the sentence, as a bdi element does.
var pageNotation = figures.Notation{FormatAmount: formatNumber, QuoteName: func(name string) string { return "“\u2068" + name + "\u2069”" }}

func newFormatFunctions(parameters *apiv1.Parameters) template.FuncMap {
	return template.FuncMap{
		"formatNumber":        formatWrappableNumber,
		"formatCount":         formatCount,
		"describeSubset":      describeSubset,
		"getChartEpochCount":  func() int { return chartEpochCount },
		"formatTime":          formatTime,
		"formatDuration":      formatDuration,
		"formatElapsed":       func(startMs, endMs int64) string { return formatDuration(endMs - startMs) },
		"getElapsedMs":        func(startMs, endMs int64) int64 { return endMs - startMs },
		"formatReportAge":     formatReportAge,
		"formatEnum":          formatEnum,
		"formatHex":           hex.EncodeToString,
		"formatRate":          func(countPerEpoch uint64) string { return formatRate(countPerEpoch, parameters) },
		"getStatusClass":      getStatusClass,
		"listSeats":           listSeats,
		"countSeatsByFinding": countSeatsByFinding,
		"describeStage":       describeStage,
		"describeTask":        describeTask,
		"explainCase":         court.ExplainCase,
		"findLastDrawnPanel":  findLastDrawnPanel,
		"describeFlagOutcome": func(record *apiv1.Case, flag *apiv1.Flag) string {
			return describeFlagOutcome(parameters.Court, record, flag)
		},
		"explainProblem": figures.ExplainProblem,
		"explainEarning": func(earning *apiv1.Earning) string {
			return capitalize(strings.Join(pageNotation.ExplainEarning(earning), "; "))
		},
		"getSampleDefinition": func() string { return figures.SampleDefinition },
		"getCoveredPercent":   figures.GetCoveredPercent,
		"hasTooLittleTraffic": figures.HasTooLittleTraffic,
	}
}

// formatNumber groups the digits of any integer.
func formatNumber(number any) string { return numberPrinter.Sprintf("%d", number) }

// formatWrappableNumber lets a number that can exceed a narrow cell wrap between its groups of digits.
func formatWrappableNumber(number any) template.HTML {
	text := template.HTMLEscapeString(formatNumber(number))
	if len(text) > len("999,999,999") {
		text = strings.ReplaceAll(text, ",", ",<wbr>")
	}
	return template.HTML(text) //nolint:gosec // text is escaped.
}

// describeSubset takes an integer of any type as totalCount. It returns "" for a complete list.
func describeSubset(shownCount int, totalCount any, pluralNoun string) string {
	if shown, total := formatNumber(shownCount), formatNumber(totalCount); shown != total {
		return fmt.Sprintf("%s of %s %s are shown.", shown, total, pluralNoun)
	}
	return ""
}

// formatCount takes a noun with a regular plural.
func formatCount(count uint32, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return formatNumber(count) + " " + noun
}

// formatCompact rounds to three significant digits with an SI suffix, as in 12.3k.
func formatCompact(value float64) string {
	suffixes := []string{"", "k", "M", "G", "T", "P", "E"}
	for ; value >= 999.5 && len(suffixes) > 1; suffixes = suffixes[1:] {
		value /= 1000
	}
	return fmt.Sprintf("%.3g%s", value, suffixes[0])
}

func formatRate(countPerEpoch uint64, parameters *apiv1.Parameters) string {
	return formatCompact(float64(countPerEpoch) * 1000 / float64(parameters.EpochMs))
}

func formatTime(timeMs int64) string {
	return protocol.Timestamp(timeMs).Time().Format(time.DateTime) + " UTC"
}

// formatReportAge states the age of a sum of reports. oldestAtMs is 0 when a report has no time.
func formatReportAge(oldestAtMs, nowMs int64) string {
	if oldestAtMs == 0 {
		return "undated"
	}
	return "up to " + formatDuration(nowMs-oldestAtMs) + " old"
}

// formatDuration rounds down, so that it never overstates a runway.
func formatDuration(durationMs int64) string {
	seconds := durationMs / 1000
	switch {
	case durationMs < 1000:
		return fmt.Sprintf("%d ms", durationMs)
	case seconds < 120:
		return fmt.Sprintf("%v s", float64(durationMs/100)/10)
	case seconds < 2*3600:
		return fmt.Sprintf("%v min", float64(seconds/6)/10)
	case seconds < 2*86400:
		return fmt.Sprintf("%v h", float64(seconds/360)/10)
	default:
		return formatNumber(seconds/86400) + " days"
	}
}

// formatEnum turns, for example, VERDICT_EJECTED_AND_SLASHED into "Ejected and slashed".
func formatEnum(value protoreflect.Enum) string {
	prefix := strings.TrimSuffix(string(value.Descriptor().Values().ByNumber(0).Name()), "UNSPECIFIED")
	return formatName(strings.TrimPrefix(fmt.Sprint(value), prefix))
}

// formatName turns, for example, no_relay into "No relay".
func formatName(name string) string {
	return capitalize(strings.ToLower(strings.ReplaceAll(name, "_", " ")))
}

// capitalize takes ASCII text.
func capitalize(text string) string {
	length := min(1, len(text))
	return strings.ToUpper(text[:length]) + text[length:]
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
		apiv1.Verdict_VERDICT_ACQUITTED, apiv1.Verdict_VERDICT_DISMISSED, apiv1.QualityAssessment_QUALITY_ASSESSMENT_CLEAN:
		return classGood
	case apiv1.RelayStatus_RELAY_STATUS_MAINTENANCE, apiv1.RelayStatus_RELAY_STATUS_SUSPENDED, apiv1.StreamStatus_STREAM_STATUS_CLOSING,
		apiv1.Finding_FINDING_UNAVAILABLE, apiv1.Finding_FINDING_CHRONICALLY_UNAVAILABLE, apiv1.Verdict_VERDICT_SUSPENDED,
		apiv1.Verdict_VERDICT_UNPAID, apiv1.QualityAssessment_QUALITY_ASSESSMENT_COMPLAINTS,
		apiv1.StreamProblem_STREAM_PROBLEM_LOW_RUNWAY, apiv1.StreamProblem_STREAM_PROBLEM_NO_PUBLISHER,
		apiv1.StreamProblem_STREAM_PROBLEM_NO_ISSUER, apiv1.StreamProblem_STREAM_PROBLEM_MISSING_RELAYS:
		return classWarning
	case apiv1.RelayStatus_RELAY_STATUS_EJECTED, apiv1.Finding_FINDING_GUILTY,
		apiv1.Verdict_VERDICT_EJECTED, apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED,
		apiv1.QualityAssessment_QUALITY_ASSESSMENT_DISPUTED, apiv1.QualityAssessment_QUALITY_ASSESSMENT_FAILING,
		apiv1.StreamProblem_STREAM_PROBLEM_NO_RELAY, apiv1.StreamProblem_STREAM_PROBLEM_UNFUNDED:
		return classBad
	case apiv1.CaseStatus_CASE_STATUS_DRAWING, apiv1.CaseStatus_CASE_STATUS_VOTING:
		return classActive
	default:
		return classNeutral
	}
}
