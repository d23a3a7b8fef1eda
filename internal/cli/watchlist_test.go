//go:build linux

package cli_test

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneProcessPublishesAndResumesManyStreams(t *testing.T) {
	configFlag := startDevnet(t)
	run := func(input string, arguments ...string) result {
		return runCommand(t, input, append(arguments, configFlag)...)
	}
	mustRun := func(input string, arguments ...string) []string {
		outcome := run(input, arguments...)
		require.Zero(t, outcome.exitCode, outcome.error)
		return strings.Split(strings.TrimSuffix(outcome.output, "\n"), "\n")
	}
	for _, name := range []string{"scores/1", "scores/a b", "quotes"} {
		mustRun("", "stream", "create", name, "--pay-per-epoch", "5", "--funding", "500")
	}
	mustRun("\uFEFFscores/1 0-0\tx\r\n\nscores/a b\t1-1\nquotes 189.5\n", "publish", "scores/*", "quotes")
	require.Equal(t, 2, run("quotes 1\n", "publish", "scores/*").exitCode, "a stream outside the arguments")
	subscribe := []string{"subscribe", "scores/*", "--since", "1h", "--cursor-file", filepath.Join(t.TempDir(), "cursors"), "--count", "1"}
	require.ElementsMatch(t, []string{"scores/1\t0-0\tx", "scores/a b\t1-1"}, append(mustRun("", subscribe...), mustRun("", subscribe...)...))

	lines := []string{
		`{"stream": "scores/1", "subject": "goal", "payload_base64": "/wAK"}`, `{"stream": "scores/1", "payload_b64": ""}`, `{"stream": "scores/1", "subject": "a..b", "payload": ""}`,
		strings.Repeat("x", 200_000), `{"stream": "scores/absent", "payload": ""}`, `{"payload": "x"}`, ``, `{"stream": "scores/1", "payload": {"home": 1}}`,
	}
	outcome := run(strings.Join(lines, "\n"), "publish", "scores/*", "--json")
	require.Equal(t, 2, outcome.exitCode, outcome.error)
	var confirmed []int
	results := strings.Split(strings.TrimSpace(outcome.output), "\n")
	require.Len(t, results, len(lines)-1)
	for _, text := range results {
		var result struct {
			Line, Sequence int
			Error          string
		}
		require.NoError(t, json.Unmarshal([]byte(text), &result))
		if require.Equal(t, result.Sequence == 0, result.Error != "", text); result.Error == "" {
			confirmed = append(confirmed, result.Line)
		}
	}
	require.Equal(t, []int{1, 8}, confirmed)
	printed := mustRun("", append(subscribe, "--json")...)[0]
	require.Contains(t, printed, `"subject":"goal","payload_base64":"/wAK"`)
	require.Equal(t, []string{`scores/1	{"home": 1}`}, mustRun("", subscribe...))
	mustRun(printed, "publish", "scores/1", "--json")
	require.Equal(t, []string{"scores/1\t\xff\x00", ""}, mustRun("", subscribe...), "subscribe's output is input for publish")

	require.ElementsMatch(t, []string{"quotes\t189.5", "scores/a b\t1-1"}, mustRun("", "subscribe", "quotes", "scores/a*", "--latest", "--count", "2"))
	mustRun("eq.AAPL 1\neq.IBM 2\n", "publish", "quotes", "--with-subjects", "--retain")
	mustRun(`{"subject": "eq.MSFT", "payload": 3, "retain": true}`+"\n"+`{"payload": "4"}`, "publish", "quotes", "--json")
	require.Equal(t, []string{"1", "2", "3"}, mustRun("", "subscribe", "quotes", "--latest", "--subject", "eq.*", "--count", "3"))
	latest := []string{"subscribe", "quotes", "--latest", "--cursor-file", filepath.Join(t.TempDir(), "cursors"), "--count", "2"}
	require.Equal(t, []string{"1", "2"}, mustRun("", latest...))
	mustRun("eq.AAPL 5\neq.MSFT 6\n", "publish", "quotes", "--with-subjects", "--retain")
	require.Equal(t, []string{"3", "4"}, mustRun("", latest...), "a cursor file resumes among the last values")
	require.Equal(t, []string{"5", "6"}, mustRun("", latest...))
	wildcardURL := mustRun("", "stream", "url", "scores/a*")[0]
	require.Equal(t, []string{"scores/a b\t1-1"}, mustRun("", "subscribe", wildcardURL, "--latest", "--count", "1"))
	require.Equal(t, 2, run("", "subscribe", "scores/*", "--after", "5").exitCode)
}
