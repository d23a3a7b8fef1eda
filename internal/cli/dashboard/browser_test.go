//go:build browser

package dashboard_test

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/testsupport/binarytest"
	"github.com/streamjury/streamjury/internal/testsupport/browsertest"
)

var screenshotDirectory = flag.String("screenshots", "", "directory that receives a screenshot of each page")

func saveScreenshot(ctx context.Context, t testing.TB, name string) {
	if *screenshotDirectory != "" {
		image := browsertest.Run(ctx, t, chromedp.FullScreenshot(100))
		require.NoError(t, os.WriteFile(filepath.Join(*screenshotDirectory, url.QueryEscape(name)+".png"), image, 0o644))
	}
}

// waitForLongReason returns the path of a page that gives longStreamName as a reason for lower pay. That stream's deposit runs out.
func (f *fixture) waitForLongReason() (path string) {
	stream, err := f.Client.GetStream(f.NewContext(), 2)
	require.NoError(f.t, err)
	reason := regexp.MustCompile(`<td class="sentence">[^<]*` + longStreamName)
	// One round of requests in each epoch stays within the dashboard's rate limit.
	for range 10 {
		for _, relayID := range stream.RelayIds {
			path = fmt.Sprintf("/relays/%d/epochs", relayID)
			if _, body := fetchPage(f.t, http.MethodGet, f.url+path); reason.MatchString(body) {
				return path
			}
		}
		f.WaitForEpoch(protocol.Epoch(f.GetStatus().Epoch + 1))
	}
	require.FailNow(f.t, "no relay's page names the underfunded stream")
	return ""
}

func TestPagesInBrowser(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, smallScale), browsertest.Start(t)
	paths := append([]string{f.waitForLongReason()}, pagePaths...)
	for _, width := range []int64{320, 390, 1360} {
		browsertest.Run(ctx, t, chromedp.EmulateViewport(width, 900))
		for _, path := range paths {
			require.EqualValues(t, 200, browsertest.Run(ctx, t, chromedp.NavigateResponse(f.url+path)).Status, path)
			layout := browsertest.Run(ctx, t, chromedp.Evaluate[map[string]any](`({
				overflows: [document.documentElement, ...document.querySelectorAll(".scroll:has(.stacked), .figures .card, .title")].some((box) => box.scrollWidth > box.clientWidth),
				isStyled: getComputedStyle(document.querySelector("main")).display === "grid",
				injectedCount: document.querySelectorAll("body script, main img").length,
			})`))
			saveScreenshot(ctx, t, fmt.Sprint(width, path))
			require.Equal(t, map[string]any{"overflows": false, "isStyled": true, "injectedCount": 0.0}, layout, "%s at width %d", path, width)
		}
	}

	// A user searches for a stream, then follows the overview to a conviction.
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(f.url)))
	loadPage(ctx, t, chromedp.SendKeys(chromedp.CSS(`input[name=q]`), "onerror\r"), `input[value=onerror]`)
	loadPage(ctx, t, chromedp.Click(chromedp.CSS(`a[href="/streams/1"]`)), `h1 .badge`)
	require.Equal(t, markupStreamName, evaluateText(ctx, t, `[...document.querySelectorAll("h1 bdi")].find((name) => name.checkVisibility())?.innerText`))
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(f.url)))
	loadPage(ctx, t, chromedp.Click(chromedp.CSS(`a[href="/cases/1"]`)), `.seats`)
	require.Equal(t, 21, browsertest.Run(ctx, t, chromedp.Evaluate[int](`document.querySelector(".seats").children.length`)))
}

// loadPage returns once the page to which action navigates has loaded and shows selector. Chromium invalidates every DOM
// node ID at the end of parsing, so an action on a node that was found earlier can fail.
func loadPage(ctx context.Context, t *testing.T, action chromedp.Action[chromedp.Void], selector string) {
	t.Helper()
	_, err := chromedp.RunResponse(ctx, action)
	require.NoError(t, err)
	require.NoError(t, chromedp.Do(ctx, chromedp.WaitVisible(chromedp.CSS(selector))))
}

// waitForExpression polls until the JavaScript expression is true.
func waitForExpression(ctx context.Context, t *testing.T, expression string) {
	t.Helper()
	for deadline := time.Now().Add(ledgertest.Timeout); evaluateText(ctx, t, expression) != "true"; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting for %s on the page:\n%s", expression, evaluateText(ctx, t, "document.body.innerText"))
		}
	}
}

func evaluateText(ctx context.Context, t *testing.T, expression string) string {
	t.Helper()
	return browsertest.Run(ctx, t, chromedp.Evaluate[string]("String("+expression+")"))
}

// waitForText matches pattern against the visible text, in which each run of white space is one space.
func waitForText(ctx context.Context, t *testing.T, pattern string) {
	t.Helper()
	waitForExpression(ctx, t, fmt.Sprintf(`new RegExp(%q).test(document.body.innerText.replace(/\s+/g, " "))`, pattern))
}

func waitForChange(ctx context.Context, t *testing.T, expression string) {
	t.Helper()
	waitForExpression(ctx, t, fmt.Sprintf("String(%s) !== %q", expression, evaluateText(ctx, t, expression)))
}

func TestInteractionInBrowser(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, smallScale), browsertest.Start(t)
	const pageTime, caption = `document.querySelector("#updated").textContent`, `document.querySelector("figcaption small").textContent`

	t.Run("a refresh keeps typed text", func(t *testing.T) {
		require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(f.url), chromedp.SendKeys(chromedp.CSS(`input[name=q]`), "Relay")))
		waitForChange(ctx, t, pageTime)
		loadPage(ctx, t, chromedp.KeyEvent(" 9\r"), `input[value="Relay 9"]`)
		waitForText(ctx, t, "Relay 9 Active")
	})

	t.Run("focus follows a row that a refresh moves", func(t *testing.T) {
		require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(f.url+"/streams?sort=deposit&order=descending"), chromedp.Focus(chromedp.CSS(`tbody tr:first-child a`))))
		focusedName := evaluateText(ctx, t, "document.activeElement.textContent")
		f.Submit(f.sponsor.Key, transaction.NewBody(&apiv1.TopUpStream{StreamId: 3, Amount: 1_000_000_000}))
		waitForExpression(ctx, t, `document.querySelector("tbody a").pathname === "/streams/3"`)
		require.Equal(t, focusedName, evaluateText(ctx, t, "document.activeElement.textContent"))
	})

	t.Run("keys and touches select an epoch of a chart", func(t *testing.T) {
		require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(390, 800, chromedp.EmulateMobile, chromedp.EmulateTouch),
			chromedp.Navigate(f.url+"/settlements"), chromedp.Focus(chromedp.CSS(`figure:first-child .plot`)), chromedp.KeyEvent(kb.Home+kb.ArrowRight)))
		waitForChange(ctx, t, `document.querySelector(".plot").ariaValueMax`)
		require.Equal(t, "Epoch 2", evaluateText(ctx, t, caption))
		settlement, err := f.Client.GetSettlement(ctx, &apiv1.GetSettlementRequest{Epoch: 1})
		require.NoError(t, err)
		require.NoError(t, chromedp.Do(ctx, chromedp.Tap(chromedp.CSS(`figure:first-child g[data-epoch="1"] .highlight`))))
		waitForExpression(ctx, t, caption+` === "Epoch 1"`)
		require.Equal(t, fmt.Sprint(settlement.TotalPaid), evaluateText(ctx, t, `document.querySelector("figcaption strong").textContent.replaceAll(",", "")`))
	})

	t.Run("a refresh keeps the order of a table", func(t *testing.T) {
		require.NoError(t, chromedp.Do(ctx, chromedp.EmulateReset(), chromedp.Navigate(f.url+"/settlements"), chromedp.Click(chromedp.CSS(`th:first-child button`))))
		waitForChange(ctx, t, pageTime)
		require.Equal(t, "true", evaluateText(ctx, t, `[...document.querySelectorAll("tbody a")].map((a) => Number(a.text.slice(6))).every((epoch, index, all) => epoch === all[0] + index)`))
	})

	t.Run("an open page states its age while the ledger is down", func(t *testing.T) {
		f.StopNode(1)
		f.StopNode(2)
		waitForText(ctx, t, `The ledger does not answer. The figures below are \d+ s old.`)
		saveScreenshot(ctx, t, "stale")
		f.StartNode(1)
		f.StartNode(2)
		waitForExpression(ctx, t, `!document.body.innerText.includes("The figures below")`)
	})
}

func TestCaseCommandsInBrowser(t *testing.T) {
	t.Parallel()
	binaryDirectory, workingDirectory := filepath.Dir(binarytest.Build(t)), t.TempDir()
	f, ctx := startFixture(t, smallScale), browsertest.Start(t)
	copyCommands := func() string {
		require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(f.url+"/cases/1")))
		return evaluateText(ctx, t, `document.querySelector("pre").innerText`)
	}
	// The shell has no configuration, and continues after an error, as an interactive one does.
	runCommands := func(commands string) (string, error) {
		shell := exec.CommandContext(ctx, "sh")
		shell.Stdin, shell.Dir = strings.NewReader(commands), workingDirectory
		shell.Env = []string{"PATH=" + binaryDirectory + ":" + os.Getenv("PATH"), "TMPDIR=" + workingDirectory}
		output, err := shell.CombinedOutput()
		return string(output), err
	}
	requireCurrentAnswer := func(commands string) {
		f.WaitForEpoch(protocol.Epoch(f.GetStatus().Epoch + 1))
		startedAt := time.UnixMilli(f.GetStatus().TimeMs)
		output, err := runCommands(commands)
		require.NoError(t, err, output)
		require.Regexp(t, `source +verified export`, output)
		asOf, err := time.Parse(time.RFC3339, regexp.MustCompile(`as_of +(\S+)`).FindStringSubmatch(output)[1])
		require.NoError(t, err)
		require.Less(t, startedAt.Sub(asOf), smallScale.epochLength/2, "the answer is older than the run")
		total := regexp.MustCompile(`total_forfeited +(\d+)`).FindStringSubmatch(output)[1]
		waitForText(ctx, t, "Cost to the relay "+strings.Join(strings.Split(total, ""), ",?")+" in total")
	}
	commands := copyCommands()
	requireCurrentAnswer(commands)
	requireCurrentAnswer(commands)

	f.ReplaceMember(0)
	commands = copyCommands()
	require.Contains(t, commands, "member-4.json")
	requireCurrentAnswer(commands)

	for _, id := range f.GetRunningIDs() {
		f.StopNode(id)
	}
	failedOutput, err := runCommands("export STREAMJURY_TIMEOUT=1s\n" + commands)
	require.Error(t, err)
	require.NotContains(t, failedOutput, "verified")
	leftFiles, err := os.ReadDir(workingDirectory)
	require.NoError(t, err)
	require.Empty(t, leftFiles)
}

// BenchmarkPageLoad reports the time from navigation to the end of the load event, as Chromium measures it.
func BenchmarkPageLoad(b *testing.B) {
	const loadCount = 5
	for name, size := range map[string]scale{
		"small": smallScale,
		// Both ends of each relay's connection to each node are in this process, so more nodes exceed the file limit.
		"wide": {nodeCount: 1, relayCount: 6000, streamCount: 40_000, epochLength: 10 * time.Second, settledEpochCount: 12},
		"full": {nodeCount: 1, relayCount: 6000, streamCount: 40_000, epochLength: 3 * time.Second, settledEpochCount: 144},
	} {
		b.Run(name, func(b *testing.B) {
			f, ctx := startFixture(b, size), browsertest.Start(b)
			browsertest.Run(ctx, b, chromedp.EmulateViewport(1360, 900))
			for b.Loop() {
				for _, path := range pagePaths {
					var durationsMs []float64
					for range loadCount {
						time.Sleep(50 * time.Millisecond) // Stays under the dashboard's rate limit.
						require.EqualValues(b, 200, browsertest.Run(ctx, b, chromedp.NavigateResponse(f.url+path)).Status, path)
						durationsMs = append(durationsMs, browsertest.Run(ctx, b, chromedp.Poll[float64](`performance.getEntriesByType("navigation")[0].loadEventEnd`)))
					}
					slices.Sort(durationsMs)
					fmt.Printf("%-6s %-52s median %4.0f ms, maximum %4.0f ms\n", name, path, durationsMs[loadCount/2], durationsMs[loadCount-1])
					saveScreenshot(ctx, b, name+path)
				}
			}
		})
	}
}
