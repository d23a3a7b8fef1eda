package dashboard_test

import (
	"fmt"
	"html"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/cli/dashboard"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol"
)

func requirePage(t *testing.T, url string, expectedStatus int, expectedTexts ...string) string {
	t.Helper()
	status, body := fetchPage(t, http.MethodGet, url)
	if status == http.StatusTooManyRequests {
		time.Sleep(time.Second) // As Retry-After requests.
		status, body = fetchPage(t, http.MethodGet, url)
	}
	require.Equal(t, expectedStatus, status, "%s: %s", url, body)
	for _, expectedText := range expectedTexts {
		require.Contains(t, body, expectedText, url)
	}
	return body
}

// findNumbers returns the first group of each match of pattern.
func findNumbers(body, pattern string) (numbers []int) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(body, -1) {
		number, _ := strconv.Atoi(strings.ReplaceAll(match[1], ",", ""))
		numbers = append(numbers, number)
	}
	return numbers
}

func TestPages(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallScale)

	t.Run("every page renders and names stay text", func(t *testing.T) {
		for _, path := range append(pagePaths, `/search?q="><script>`) {
			body := requirePage(t, f.url+path, http.StatusOK, "</html>")
			require.Equal(t, 1, strings.Count(body, "<script"), path)
			require.NotContains(t, body, "<img src=x", path)
			require.NotContains(t, body, "%!", "formatting error in %s", path)
		}
		requirePage(t, f.url+"/streams/1", http.StatusOK, html.EscapeString(markupStreamName))
		requirePage(t, f.url+"/sponsors/2", http.StatusOK, html.EscapeString(markupSponsorName))
	})

	t.Run("case page shows evidence, seats and the command", func(t *testing.T) {
		body := requirePage(t, f.url+"/cases/1", http.StatusOK, "Ejected and slashed", "Sentinel of", "1,050", "With misses",
			"do not give the share of messages lost", "Randomness", "Guilty: ", "<b>Saw loss:</b>", "case explain 1")
		require.Equal(t, strings.Count(body, `<ol class="seats">`)*21, strings.Count(body, "<small>Seat "))
	})

	t.Run("lists are filtered and paged", func(t *testing.T) {
		requirePage(t, f.url+"/relays?status=ejected", http.StatusOK, "1 matching", `href="/relays/7"`)
		body := requirePage(t, f.url+"/streams?status=open&sort=id", http.StatusOK, "120 matching", `href="?page=51.120&amp;sort=id&amp;status=open"`, "venue-50<")
		require.NotContains(t, body, "venue-51<")
		body = requirePage(t, f.url+"/streams?status=open&sort=id&page=101", http.StatusOK, "venue-120<", "First page", `href="?sort=id&amp;status=closed"`)
		require.NotContains(t, body, "Next page")
		requirePage(t, f.url+"/streams?status=open&unhealthy=false", http.StatusOK, "120 matching")
		requirePage(t, f.url+"/streams?unhealthy=perhaps", http.StatusBadRequest, "expected true or false")
		requirePage(t, f.url+"/cases?verdict=ejected", http.StatusOK, `href="/cases/1"`, "Any verdict", `href="?status=waiting"`)
		requirePage(t, f.url+"/search?q=VENUE-77", http.StatusOK, `href="/streams/77"`)
	})

	t.Run("a cut list states its total", func(t *testing.T) {
		var settlement *apiv1.Settlement
		f.WaitUntil("a settlement charges every stream", func() bool {
			var err error
			settlement, err = f.Client.GetSettlement(t.Context(), &apiv1.GetSettlementRequest{Epoch: f.GetStatus().SettledEpoch, IncludeCharges: true})
			require.NoError(t, err)
			return len(settlement.Charges) == smallScale.streamCount
		})
		url := fmt.Sprint(f.url, "/settlements/", settlement.Epoch)
		requirePage(t, url, http.StatusOK, "10 of 120 streams are shown.")
		requirePage(t, url+"/streams?sponsor=1", http.StatusOK, "50 of 120 streams are shown.")
		requirePage(t, fmt.Sprint(f.url, "/quality?assessment=failing&page=60&epoch=", f.disputedEpoch), http.StatusOK, "0 of 1 relays are shown.")
		requirePage(t, f.url+"/sponsors?page=2", http.StatusOK, "1 of 2 sponsors are shown.")
		requirePage(t, f.url+"/sponsors/1", http.StatusOK, "10 of 120 streams are shown.")
		require.NotContains(t, requirePage(t, url+"/streams?sponsor=2", http.StatusOK), "are shown")
	})

	t.Run("a relay's payment lists a stream whose deposit is empty", func(t *testing.T) {
		var unpaid *apiv1.StatementLine
		f.WaitUntil("stream 2 pays a relay nothing", func() bool {
			statement, err := f.Client.ListStatementLines(t.Context(), &apiv1.ListStatementLinesRequest{StreamId: 2})
			require.NoError(t, err)
			index := slices.IndexFunc(statement.Lines, func(line *apiv1.StatementLine) bool { return len(line.Charge.UnpaidRelayIds) > 0 })
			if index >= 0 {
				unpaid = statement.Lines[index]
			}
			return index >= 0
		})
		requirePage(t, fmt.Sprintf("%s/settlements/%d/relays/%d", f.url, unpaid.Epoch, unpaid.Charge.UnpaidRelayIds[0]), http.StatusOK,
			longStreamName+`</bdi></a></td><td class="number">0</td><td>Underfunded`)
	})

	t.Run("case page shows the whole loss", func(t *testing.T) {
		requirePage(t, f.url+"/cases?status=closed&verdict=ejected", http.StatusOK, `href="/cases/1"`, "The jury ejected the relay for dropping.")
		f.WaitForEpoch(protocol.Epoch(f.GetStatus().Epoch + 1))
		loss, err := f.Client.GetCaseLoss(t.Context(), 1)
		require.NoError(t, err)
		require.Positive(t, loss.ForfeitedPay)
		body := strings.ReplaceAll(requirePage(t, f.url+"/cases/1", http.StatusOK), ",", "")
		require.Contains(t, body, fmt.Sprintf("<strong>%d</strong><small>in total", loss.Total))
		require.Contains(t, body, fmt.Sprintf("Forfeited pay</dt><dd>%d<", loss.ForfeitedPay))
		requirePage(t, f.url+"/relays/7/epochs", http.StatusOK, "forfeited by the ejection")
	})

	t.Run("complaints with clean samples, and their deduction", func(t *testing.T) {
		for assessment, expectedID := range map[string]int{"clean": 1, "disputed": disputedRelayID, "complaints": 3, "failing": ejectedRelayID} {
			body := requirePage(t, fmt.Sprintf("%s/quality?epoch=%d&assessment=%s", f.url, f.disputedEpoch, assessment), http.StatusOK)
			require.Equal(t, []int{expectedID}, findNumbers(body, `href="/relays/(\d+)"`), assessment)
		}
		requirePage(t, f.url+"/relays/2/epochs", http.StatusOK, "Disputed</span>", `Withheld by <a href="/sponsors/1">sponsor 1</a>. Receipts: 34.`)
	})

	t.Run("the server sorts whole lists", func(t *testing.T) {
		body := requirePage(t, f.url+"/streams", http.StatusOK)
		require.Equal(t, 2, findNumbers(body, `href="/streams/(\d+)"`)[0], "stream 2 has the shortest runway")
		for path, pattern := range map[string]string{
			"/streams?sort=pay":          `"Pay per epoch" class="number">([\d,]+)`,
			"/relays?sort=stake":         `"Stake" class="number">([\d,]+)`,
			"/settlements/1?sort=amount": `title="By stream">([\d,]+)`,
		} {
			lowest := findNumbers(requirePage(t, f.url+path, http.StatusOK, `aria-sort="ascending"><a href="?order=descending`), pattern)
			highest := findNumbers(requirePage(t, f.url+path+"&order=descending", http.StatusOK), pattern)
			slices.Reverse(highest)
			require.IsNonDecreasing(t, lowest, path)
			require.IsNonDecreasing(t, highest, path)
			require.Greater(t, slices.Max(highest), slices.Max(lowest), path)
		}
	})

	t.Run("search finds labels", func(t *testing.T) {
		for query, expectedPath := range map[string]string{
			"Relay+9": "/relays/9", "relay%239": "/relays/9", "STREAM+77": "/streams/77", "Case+1": "/cases/1", "sponsor+2": "/sponsors/2",
			"Epoch+1": "/settlements/1", "ejected": "/relays?status=ejected",
		} {
			requirePage(t, f.url+"/search?q="+query, http.StatusOK, `href="`+expectedPath+`"`)
		}
		require.NotContains(t, requirePage(t, f.url+"/search?q=Relay+9", http.StatusOK), `href="/streams/9"`)
		for _, query := range []string{"Relay+61", "Relay+4294967305", "Case+99999999999999999999", "Epoch+0"} {
			requirePage(t, f.url+"/search?q="+query, http.StatusOK, "No match")
		}
	})

	t.Run("bad requests name their cause", func(t *testing.T) {
		requirePage(t, f.url+"/relays/61", http.StatusNotFound, "relay")
		requirePage(t, f.url+"/relays/0", http.StatusNotFound)
		requirePage(t, f.url+"/streams/0", http.StatusNotFound)
		requirePage(t, f.url+"/settlements/9999", http.StatusNotFound, "epoch 9999")
		requirePage(t, f.url+"/missing", http.StatusNotFound, "/missing")
		requirePage(t, f.url+"/streams/4294967297", http.StatusBadRequest, "expected a whole number")
		requirePage(t, f.url+"/relays?status=happy", http.StatusBadRequest, "happy")
		requirePage(t, f.url+"/streams?page=x", http.StatusBadRequest, "page")
		requirePage(t, f.url+"/streams?page=%ff", http.StatusBadRequest, "page")
		requirePage(t, f.url+"/streams?sort=color", http.StatusBadRequest, "not a sortable column")
		requirePage(t, f.url+"/relays/0/epochs", http.StatusNotFound)
		for _, path := range []string{"/settlements/0/streams?sponsor=1", "/settlements/9999/relays/2", "/settlements/1/streams?sponsor=9", "/settlements/1/relays/61", "/streams/999/epochs"} {
			requirePage(t, f.url+path, http.StatusNotFound)
		}
		requirePage(t, f.url+"/settlements/1/streams", http.StatusBadRequest, "sponsor is")
		status, _ := fetchPage(t, http.MethodPost, f.url+"/streams")
		require.Equal(t, http.StatusMethodNotAllowed, status)
	})

	t.Run("ledger page works without a majority", func(t *testing.T) {
		f.StopNode(1)
		f.StopNode(2)
		url := startDashboard(t, dashboard.Config{Client: f.Client, QueryTimeout: time.Second})
		requirePage(t, url+"/", http.StatusServiceUnavailable, "The ledger does not answer", "cannot tell whether streams are being delivered")
		requirePage(t, url+"/ledger", http.StatusOK, "Unreachable", "cannot tell whether streams are being delivered")
	})
}

func TestEmptyLedger(t *testing.T) {
	t.Parallel()
	url := startDashboard(t, dashboard.Config{Client: ledgertest.Start(t, ledgertest.Config{}).Client})
	requirePage(t, url+"/", http.StatusOK, "Not launched", "No settled epoch")
	for _, path := range []string{"/streams", "/relays", "/sponsors", "/quality", "/cases", "/settlements", "/ledger", "/static/style.css"} {
		requirePage(t, url+path, http.StatusOK)
	}
}
