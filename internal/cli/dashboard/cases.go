package dashboard

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/protocol"
)

func (s *server) loadCases(ctx context.Context, request *http.Request, _ *apiv1.Network) (page, error) {
	if query := request.URL.Query(); query.Get("verdict") != "" && query.Get("status") == "" { // Only closed cases have a verdict.
		query.Set("status", "closed")
		request.URL.RawQuery, request.Form = query.Encode(), query
	}
	p := parameters{request: request}
	filter := &apiv1.ListCasesRequest{
		Page: p.parsePage(), AccusedId: p.parseNumber("accused"), Verdict: apiv1.Verdict(p.parseEnum("verdict", "VERDICT_", apiv1.Verdict_value)),
	}
	status := apiv1.CaseStatus(p.parseEnum("status", "CASE_STATUS_", apiv1.CaseStatus_value))
	if filter.Closed = status == apiv1.CaseStatus_CASE_STATUS_CLOSED; !filter.Closed {
		filter.Status = status
	}
	if p.err != nil {
		return page{}, p.err
	}
	cases, err := s.client.ListCases(ctx, filter)
	return page{Template: "cases", Title: "Cases", Section: "/cases", Data: cases}, err
}

type caseData struct {
	*apiv1.Case
	Loss *apiv1.CaseLoss
	// IsLossFinal is true once the epoch of the verdict is settled, or when the verdict has no cost.
	IsLossFinal bool
	Downloads   downloads
}

// panelView is the input of the template panel.
type panelView struct {
	*apiv1.Panel
	AccusedID uint32
}

// DescribePanel takes one of the case's panels.
func (d *caseData) DescribePanel(panel *apiv1.Panel) panelView { return panelView{panel, d.AccusedId} }

// CountAccusedSeats sums over all panels.
func (d *caseData) CountAccusedSeats() (count int) {
	for _, panel := range d.Panels {
		for _, relayID := range panel.Seats {
			if relayID == d.AccusedId {
				count++
			}
		}
	}
	return count
}

func (s *server) loadCase(ctx context.Context, request *http.Request, network *apiv1.Network) (page, error) {
	p := parameters{request: request}
	id := p.parseID()
	if p.err != nil {
		return page{}, p.err
	}
	record, err := s.client.GetCase(ctx, protocol.CaseID(id))
	if err != nil {
		return page{}, err
	}
	data := &caseData{Case: record, Downloads: listDownloads(request.Host, network.Members, s.client.Genesis().Members)}
	isPenalized := court.IsEjection(record.Verdict) || record.Verdict == apiv1.Verdict_VERDICT_UNPAID || record.Verdict == apiv1.Verdict_VERDICT_SUSPENDED
	data.IsLossFinal = !isPenalized || figures.NewCalendar(network).GetEpoch(record.ClosedAtMs) <= network.Status.GetSettledEpoch()
	data.Loss, err = s.client.GetCaseLoss(ctx, protocol.CaseID(id))
	return page{Template: "case", Title: fmt.Sprintf("Case %d", id), Section: "/cases", Data: data}, err
}

// describeStage takes an open case.
func describeStage(record *apiv1.Case) string {
	if record.Status == apiv1.CaseStatus_CASE_STATUS_WAITING {
		return "Waiting for " + strings.ToLower(formatEnum(record.NextPanelKind))
	}
	return formatEnum(court.GetCurrentPanel(record).GetKind()) + " " + strings.ToLower(formatEnum(record.Status))
}

// findLastDrawnPanel returns nil until the case's first draw.
func findLastDrawnPanel(record *apiv1.Case) *apiv1.Panel {
	for _, panel := range slices.Backward(record.Panels) {
		if len(panel.Seats) > 0 {
			return panel
		}
	}
	return nil
}

// describeTask returns "" for a panel of rules 1.
func describeTask(task apiv1.PanelTask) string {
	return map[apiv1.PanelTask]string{
		apiv1.PanelTask_PANEL_TASK_SAMPLE:         "Each juror subscribes to the relay covertly, and votes on its own samples.",
		apiv1.PanelTask_PANEL_TASK_CONFIRM_RECORD: "Each juror votes on the sentinel's record, and samples the relay to see the loss first-hand.",
		apiv1.PanelTask_PANEL_TASK_CONNECT:        "Each juror tries to connect to the relay.",
	}[task]
}

func describeFlagOutcome(parameters *apiv1.CourtParameters, record *apiv1.Case, flag *apiv1.Flag) string {
	deposit := formatNumber(flag.Deposit)
	if record.Status != apiv1.CaseStatus_CASE_STATUS_CLOSED {
		return deposit + " locked"
	}
	switch gain := court.GetFlagGain(parameters, record, flag); {
	case gain < 0:
		return fmt.Sprintf("%s of %s lost", formatNumber(-gain), deposit)
	case gain > 0:
		return fmt.Sprintf("%s returned, reward %s", deposit, formatNumber(gain))
	default:
		return deposit + " returned"
	}
}

// seat is one of a panel's seats with its holder's vote.
type seat struct {
	Number             int
	RelayID            uint32
	Label, StatusClass string
}

func listSeats(panel *apiv1.Panel) []seat {
	seats := make([]seat, len(panel.Seats))
	for index, relayID := range panel.Seats {
		seats[index] = seat{Number: index + 1, RelayID: relayID, Label: "No vote", StatusClass: classNeutral}
		for _, vote := range panel.Votes {
			if finding := vote.Ballot.GetFinding(); vote.JurorId == relayID {
				seats[index].Label, seats[index].StatusClass = formatEnum(finding), getStatusClass(finding)
			}
		}
	}
	return seats
}

// seatCount is the number of a panel's seats with one finding.
type seatCount struct {
	Label, StatusClass string
	Count              int
}

// countSeatsByFinding tallies seats, not votes, largest count first.
func countSeatsByFinding(panel *apiv1.Panel) []seatCount {
	tally := court.CountVotes(panel)
	counts := slices.DeleteFunc([]seatCount{
		{"Guilty", classBad, tally.Guilty},
		{"Unavailable", classWarning, tally.Unavailable + tally.ChronicallyUnavailable},
		{"Innocent", classGood, tally.Innocent},
		{"Abstain", classNeutral, tally.Abstaining},
		{"No vote", classNeutral, tally.Pending},
	}, func(counted seatCount) bool { return counted.Count == 0 })
	slices.SortStableFunc(counts, func(a, b seatCount) int { return b.Count - a.Count })
	return counts
}
