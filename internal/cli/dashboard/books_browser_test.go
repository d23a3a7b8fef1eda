//go:build browser

package dashboard_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/testsupport/binarytest"
	"github.com/streamjury/streamjury/internal/testsupport/browsertest"
)

// commandRow has the fields of the commands' JSON that the pages show too.
type commandRow struct {
	Epoch        uint64
	AtEndOfEpoch uint64 `json:"at_end_of_epoch"`
	StreamID     uint32 `json:"stream_id"`
	StreamName   string `json:"stream_name"`
	Amount, Pay  int64
	Reasons      string
	PayReleases  []commandRow `json:"pay_releases"`
}

var quotedNamePattern = regexp.MustCompile(`stream "([^"]*)"`)

// readRows returns the text of each cell of the tables under selector, without the commas of numbers.
func readRows(ctx context.Context, t *testing.T, selector string) [][]string {
	return browsertest.Run(ctx, t, chromedp.Evaluate[[][]string](fmt.Sprintf(
		`[...document.querySelectorAll(%q)].map((row) => [...row.cells].map((cell) => cell.innerText.replace(/(\d),(?=\d)/g, "$1").replace(/\s+/g, " ").trim()))`, selector+" tbody tr")))
}

func TestBooksInBrowserEqualTheCommands(t *testing.T) {
	t.Parallel()
	binary, genesisPath := binarytest.Build(t), filepath.Join(t.TempDir(), "genesis.json")
	f, ctx := startFixture(t, smallScale), browsertest.Start(t)
	encoded, err := genesis.Encode(f.Genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(genesisPath, encoded, 0o600))
	runCommand := func(result any, command string, flags ...string) {
		output, err := exec.CommandContext(ctx, binary, slices.Concat(strings.Fields(command), flags, []string{"--json", "--genesis", genesisPath})...).Output()
		require.NoError(t, err, command)
		require.NoError(t, json.Unmarshal(output, result))
	}
	openPage := func(format string, arguments ...any) {
		require.EqualValues(t, 200, browsertest.Run(ctx, t, chromedp.NavigateResponse(f.url+fmt.Sprintf(format, arguments...))).Status)
	}
	clickLink := func(selector string) { loadPage(ctx, t, chromedp.Click(chromedp.CSS(selector)), "h1") }
	browsertest.Run(ctx, t, chromedp.EmulateViewport(1360, 900))

	t.Run("a sponsor's page leads to what each stream paid each relay", func(t *testing.T) {
		openPage("/sponsors/1")
		clickLink(`a[href$="/streams?sponsor=1"][href^="/settlements"]`)
		epoch := evaluateText(ctx, t, `location.pathname.split("/")[2]`)
		var statement, earnings []commandRow
		runCommand(&statement, "sponsor statement", "--sponsor", "Acme Market Data", "--from-epoch", epoch, "--to-epoch", epoch)
		rows := readRows(ctx, t, ".charges")
		require.Len(t, rows, 50)
		require.Equal(t, "0", evaluateText(ctx, t, `document.querySelectorAll(".charges th button").length`), "a subset of a list is sortable")
		for index, row := range rows {
			require.Equal(t, []string{statement[index].StreamName, fmt.Sprint(statement[index].Amount)}, []string{row[0], row[2]})
		}

		clickLink(`tbody tr:first-child .shares span:first-child a`)
		relayID := evaluateText(ctx, t, `location.pathname.split("/")[4]`)
		runCommand(&earnings, "relay earnings --by-stream", "--relay-id", relayID, "--from-epoch", epoch, "--to-epoch", epoch)
		var expected [][]string
		for _, line := range earnings {
			if line.StreamID != 0 {
				expected = append(expected, []string{statement[line.StreamID-1].StreamName, fmt.Sprint(line.Amount)})
			}
		}
		var paidRows [][]string
		streamRows := readRows(ctx, t, "#streams")
		for evaluateText(ctx, t, `document.querySelector('[aria-label="Pages"] a:last-child')?.text`) == "Next page" {
			clickLink(`[aria-label="Pages"] a:last-child`)
			streamRows = append(streamRows, readRows(ctx, t, "#streams")...)
		}
		for _, row := range streamRows {
			if row[1] != "0" { // The page also lists a stream whose deposit is empty.
				paidRows = append(paidRows, row[:2])
			}
		}
		require.Equal(t, expected, paidRows)
		require.Equal(t, markupStreamName, expected[0][0])
		require.Contains(t, rows[0][4], fmt.Sprintf("Relay %s: %s", relayID, expected[0][1]))

		openPage("/streams/1")
		clickLink(`a[href="/streams/1/epochs"]`)
		require.Contains(t, readRows(ctx, t, ".charges"), rows[0])
	})

	t.Run("a relay's page names a closed stream, and dates the held pay", func(t *testing.T) {
		// Reasons name the three largest reductions, so the stream must pay more than any other that its relays may lose.
		f.Submit(f.sponsor.Key, transaction.NewBody(&apiv1.TopUpStream{StreamId: 1, Amount: 1_000_000_000}))
		f.Submit(f.sponsor.Key, transaction.NewBody(&apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{StreamId: 1, PayPerEpoch: new(uint64(1_000_000))}}}))
		f.WaitForEpoch(protocol.Epoch(f.GetStatus().Epoch + 2))
		statement, err := f.Client.ListStatementLines(ctx, &apiv1.ListStatementLinesRequest{StreamId: 1})
		require.NoError(t, err)
		f.Submit(f.sponsor.Key, transaction.NewBody(&apiv1.CloseStream{StreamId: 1}))
		stream, err := f.Client.GetStream(ctx, 1)
		require.NoError(t, err)
		index := slices.IndexFunc(stream.LastRoute.GetRelays(), func(relay *apiv1.RelayEndpoint) bool {
			return slices.Contains(statement.Lines[len(statement.Lines)-1].Charge.RelayIds, relay.RelayId)
		})
		require.GreaterOrEqual(t, index, 0, "the stream's last relays include none that it has paid")
		relayID := stream.LastRoute.Relays[index].RelayId
		f.WaitForEpoch(protocol.Epoch(f.GetStatus().Epoch + 2))
		var shown commandRow
		var pageReleases, commandReleases [][]string
		f.WaitUntil("no settlement falls between the page and the command", func() bool {
			epoch := f.GetStatus().SettledEpoch
			openPage("/relays/%d", relayID)
			pageReleases = readRows(ctx, t, "#releases")
			runCommand(&shown, "relay show --relay-id", fmt.Sprint(relayID))
			return f.GetStatus().SettledEpoch == epoch
		})
		for index, release := range shown.PayReleases {
			commandReleases = append(commandReleases, []string{fmt.Sprint("Epoch ", release.AtEndOfEpoch), fmt.Sprint(release.Amount), pageReleases[index][2]})
		}
		require.NotEmpty(t, commandReleases)
		require.Equal(t, commandReleases, pageReleases)

		var earnings []commandRow
		runCommand(&earnings, "relay earnings --relay-id", fmt.Sprint(relayID))
		openPage("/relays/%d/epochs", relayID)
		saveScreenshot(ctx, t, "closed stream")
		rows, allReasons := readRows(ctx, t, "main > section:first-of-type"), ""
		for index, earning := range earnings {
			row := rows[len(rows)-1-index]
			reasons := strings.ReplaceAll(earning.Reasons, fmt.Sprintf("%q", markupStreamName), "“\u2068"+markupStreamName+"\u2069”")
			reasons = quotedNamePattern.ReplaceAllString(reasons, "stream “\u2068$1\u2069”")
			require.Equal(t, strings.ToLower(fmt.Sprintln(earning.Pay, earning.Amount, reasons)), strings.ToLower(fmt.Sprintln(row[1], row[4], row[5])))
			allReasons += earning.Reasons
		}
		require.Contains(t, allReasons, fmt.Sprintf("less than in the previous epoch from stream %q, which closed", markupStreamName))
		require.NotContains(t, allReasons, "lowered")
		require.Equal(t, "0", evaluateText(ctx, t, `document.querySelectorAll("main img").length`))
	})

	t.Run("an ejected relay's page shows its slash", func(t *testing.T) {
		var record struct {
			SlashedAmount uint64 `json:"slashed_amount"`
		}
		runCommand(&record, "case show 1")
		require.Positive(t, record.SlashedAmount)
		openPage("/relays/%d", ejectedRelayID)
		digits := strings.Join(strings.Split(fmt.Sprint(record.SlashedAmount), ""), ",?")
		waitForText(ctx, t, "after a slash of "+digits+" .* Slashed stake "+digits+" ")
	})

	t.Run("a funding problem hides no other", func(t *testing.T) {
		openPage("/streams/2")
		waitForExpression(ctx, t, `/(Unfunded|Low runway)\s+No publisher/.test(document.querySelector("h1").innerText)`)
	})

	t.Run("the overview has a state, and counts the relays off their streams", func(t *testing.T) {
		f.Submit(f.AdminKey, transaction.NewBody(&apiv1.SetMaintenance{RelayId: 30, Enabled: true}))
		f.stopKeepAlives[31]()
		openPage("/")
		waitForText(ctx, t, `Needs attention\. .*Suspended: 1 relay.* 1 suspended · 1 in maintenance`)
		openPage("/relays/32")
		waitForText(ctx, t, "it returns with its next keepalive")
		var suspended []commandRow
		runCommand(&suspended, "relay list --status suspended")
		require.Len(t, suspended, 1)
	})
}
