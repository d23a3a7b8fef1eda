package dashboard

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

var testRenderer = newRenderer(&apiv1.Genesis{Parameters: genesis.NewParameters(10 * time.Minute)})

// renderCase returns the case's own page, and a list that holds it.
func renderCase(t *testing.T, record *apiv1.Case) (bodies []string) {
	for _, loaded := range []page{{Template: "case", Data: &caseData{Case: record, Loss: &apiv1.CaseLoss{}}}, {Template: "cases", Data: &apiv1.ListCasesResponse{Cases: []*apiv1.Case{record}}}} {
		body, err := testRenderer.renderPage(loaded, &url.URL{})
		require.NoError(t, err)
		bodies = append(bodies, string(body))
	}
	return bodies
}

func TestOpenCaseShowsItsStageAndTally(t *testing.T) {
	downtime := &apiv1.DowntimePeriod{EndedAtMs: 90_000, DownMs: 45_000}
	screening := &apiv1.Panel{Kind: apiv1.PanelKind_PANEL_KIND_SCREENING, Task: apiv1.PanelTask_PANEL_TASK_SAMPLE, IsInterrupted: true, Downtime: downtime, Seats: []uint32{4, 9, 4}}
	screening.Votes = []*apiv1.Vote{{JurorId: 4, SeatCount: 2, Ballot: &apiv1.CastVote{Finding: apiv1.Finding_FINDING_UNAVAILABLE, Samples: &apiv1.SampleSummary{Downtime: downtime}}}}
	for expectedStage, record := range map[string]*apiv1.Case{
		"Screening voting":       {Status: apiv1.CaseStatus_CASE_STATUS_VOTING},
		"Waiting for first jury": {Status: apiv1.CaseStatus_CASE_STATUS_WAITING, NextPanelKind: apiv1.PanelKind_PANEL_KIND_FIRST_JURY},
		"First jury drawing":     {Status: apiv1.CaseStatus_CASE_STATUS_DRAWING, Panels: []*apiv1.Panel{{Kind: apiv1.PanelKind_PANEL_KIND_FIRST_JURY}}},
	} {
		record.Panels, record.PreviousCaseId, record.PriorDowntime = append([]*apiv1.Panel{screening}, record.Panels...), 8, []*apiv1.DowntimePeriod{downtime}
		for _, body := range renderCase(t, record) {
			for _, expected := range []string{expectedStage, "Unavailable: 2", "No vote: 1", `href="/cases/8"`} {
				require.Contains(t, body, expected)
			}
		}
	}
}

func TestCaseExplainsTheSeatsOfTheAccused(t *testing.T) {
	record := &apiv1.Case{AccusedId: 4, Status: apiv1.CaseStatus_CASE_STATUS_VOTING, Panels: []*apiv1.Panel{{Seats: []uint32{4, 9, 4}}}}
	body := renderCase(t, record)[0]
	require.Contains(t, body, "The accused stays in the draw, and holds <b>2 of the seats</b>")
	require.Equal(t, 2, strings.Count(body, "· accused"))
}

func TestOverviewStateFollowsItsWorstCause(t *testing.T) {
	addProblem := func(problem apiv1.StreamProblem) *apiv1.NetworkStanding {
		return &apiv1.NetworkStanding{Problems: []*apiv1.ProblemCount{{Problem: problem, StreamCount: 1200}}}
	}
	status := &apiv1.NetworkStatus{}
	for expected, data := range map[string]*overviewData{
		"Healthy []":                                             {Status: status, MaintenanceCount: 3},
		"Needs attention [Open: 1 case]":                         {Status: &apiv1.NetworkStatus{OpenCaseCount: 1}},
		"Needs attention [Suspended: 1 relay]":                   {Status: status, SuspendedCount: 1},
		"Needs attention [Only 0 of 1 ledger nodes are serving]": {Status: status, Nodes: ledgerNodes{{}}},
		"Needs attention [No publisher: 1,200 streams]":          {Status: status, Standing: addProblem(apiv1.StreamProblem_STREAM_PROBLEM_NO_PUBLISHER)},
		"Degraded [No relay: 1,200 streams Suspended: 2 relays]": {Status: status, Standing: addProblem(apiv1.StreamProblem_STREAM_PROBLEM_NO_RELAY), SuspendedCount: 2},
	} {
		state, labels := data.GetState(), []string{}
		for _, cause := range state.Causes {
			labels = append(labels, cause.Label)
		}
		require.Equal(t, expected, fmt.Sprint(state.Label, " ", labels))
	}
}

func TestEveryVerdictHasItsSentence(t *testing.T) {
	for verdict := apiv1.Verdict(1); int(verdict) < len(apiv1.Verdict_name); verdict++ {
		record := &apiv1.Case{Status: apiv1.CaseStatus_CASE_STATUS_CLOSED, Verdict: verdict}
		for _, body := range renderCase(t, record) {
			require.Contains(t, body, court.ExplainCase(record))
			require.NotContains(t, body, "The case is open", verdict)
		}
	}
}

func TestFlagShowsWhatItsFlaggerLost(t *testing.T) {
	record := &apiv1.Case{Status: apiv1.CaseStatus_CASE_STATUS_CLOSED, Verdict: apiv1.Verdict_VERDICT_EXPIRED, RulesVersion: 2, Flags: []*apiv1.Flag{{Deposit: 50}}}
	require.Contains(t, renderCase(t, record)[0], "5 of 50 lost")
}

func TestDeductionForDowntimeNamesItsCase(t *testing.T) {
	history := relayHistory{Deductions: []*apiv1.PayDeduction{{Epoch: 3, Amount: 20, CaseId: 8, DownMs: 45_000}}}
	body, err := testRenderer.renderPage(page{Template: "relay_epochs", Data: &relayEpochsData{relayHistory: history}}, &url.URL{})
	require.NoError(t, err)
	require.Contains(t, string(body), `Downtime of 45 s, proved in <a href="/cases/8">`)
}

func TestHostHeaderCannotAddToACommand(t *testing.T) {
	require.Equal(t, "http://[::1]:7400", listDownloads("[::1]:7400", nil, nil).Origin)
	require.Equal(t, "http://aid", listDownloads("a';$(id)'", nil, nil).Origin)
}

func TestRefreshesLeaveHalfOfTheBurstToNavigation(t *testing.T) {
	s := &server{limiter: rate.NewLimiter(0, maxPageBurst), renderer: testRenderer}
	countAdmitted := func(refresh string) (count int) {
		for range maxPageBurst {
			request, recorder := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
			request.Header.Set(refreshHeader, refresh)
			if s.servePage(recorder, request, refuseUnknownPath); recorder.Code != http.StatusTooManyRequests {
				count++
			}
		}
		return count
	}
	require.Equal(t, maxPageBurst/2, countAdmitted("1"))
	require.Equal(t, maxPageBurst/2, countAdmitted(""))
}

func TestReasonGroupsDigitsAndKeepsTheName(t *testing.T) {
	reduction := &apiv1.PayReduction{StreamId: 1, StreamName: "a\u200cb\\", Amount: 12_500, Cause: apiv1.ReductionCause_REDUCTION_CAUSE_CLOSED}
	history := relayHistory{Earnings: []*apiv1.Earning{{Reductions: []*apiv1.PayReduction{reduction}}}}
	body, err := testRenderer.renderPage(page{Template: "relay_epochs", Data: &relayEpochsData{relayHistory: history}}, &url.URL{})
	require.NoError(t, err)
	require.Contains(t, string(body), "12,500 less than in the previous epoch from stream “\u2068"+reduction.StreamName+"\u2069”, which closed")
}

func TestCutListOfVerdictsStatesItsTotal(t *testing.T) {
	// A node leaves total_count out of a page of closed cases.
	cases := &apiv1.ListCasesResponse{Cases: []*apiv1.Case{{Id: 2, Verdict: apiv1.Verdict_VERDICT_ACQUITTED}}, NextPageToken: "1"}
	body, err := testRenderer.renderPage(page{Template: "cases", Data: cases}, &url.URL{RawQuery: "status=closed"})
	require.NoError(t, err)
	require.Contains(t, string(body), `class="legend subset"`)
	var violation error
	if !strings.Contains(string(body), "1 of 2 cases are shown") {
		violation = errors.New("the list states no total")
	}
	expectedfailure.Require(t, "verdict-lists-state-no-total", violation, "states no total")
}
