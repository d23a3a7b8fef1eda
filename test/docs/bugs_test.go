package docs_test

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

// knownIssuesHeading starts the last section of the README.
const knownIssuesHeading = "## Known issues\n"

const knownIssuesPreamble = knownIssuesHeading + `
Each link gives the cause, what was tried, and the test that runs as an expected failure, or why none exists. For those marked †, an
independent check upheld an argument that no fix can keep every other promise.
`

var (
	updateKnownIssues = flag.Bool("update", false, "rewrite the known issues of README.md")

	statusPattern     = regexp.MustCompile(`(?m)^Status: (fixed|open|not reproduced)$`)
	knownIssuePattern = regexp.MustCompile(`(?m)^Known issue \((.+?)\): (.+)$`)
	// issueGroups lists the worst first.
	issueGroups = []string{"Lost messages", "Honest relays", "Droppers", "Ledger and access", "Congestion", "Stalls and wrong reports"}
)

// readKnownIssue returns the group and text of an open bug, and empty strings for any other.
func readKnownIssue(files fs.FS, page string) (group, text string, err error) {
	content, err := fs.ReadFile(files, page)
	if err != nil {
		return "", "", err
	}
	status, issue := statusPattern.FindSubmatch(content), knownIssuePattern.FindSubmatch(content)
	switch {
	case status == nil:
		return "", "", fmt.Errorf("%s has no line that matches %s", page, statusPattern)
	case (string(status[1]) == "fixed") != (path.Dir(page) == "journal/bugs/fixed"):
		return "", "", fmt.Errorf("%s has the status %q; expected exactly the fixed bugs in journal/bugs/fixed", page, status[1])
	case (string(status[1]) == "open") != (issue != nil):
		return "", "", fmt.Errorf("%s has the status %q; expected a line that matches %s in exactly the open bugs", page, status[1], knownIssuePattern)
	case issue == nil:
		return "", "", nil
	case !slices.Contains(issueGroups, string(issue[1])):
		return "", "", fmt.Errorf("%s has the group %q, expected one of %q", page, issue[1], issueGroups)
	}
	return string(issue[1]), string(issue[2]), nil
}

// renderKnownIssues returns the README's last section for the files of journal/bugs.
func renderKnownIssues(files fs.FS) (string, error) {
	linesByGroup := map[string][]string{}
	err := fs.WalkDir(files, "journal/bugs", func(page string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		group, text, err := readKnownIssue(files, page)
		linesByGroup[group] = append(linesByGroup[group], fmt.Sprintf("- %s [Details](%s)\n", text, page))
		return err
	})
	rendered := knownIssuesPreamble
	for _, group := range issueGroups {
		if lines := linesByGroup[group]; lines != nil {
			rendered += "\n### " + group + "\n\n" + strings.Join(lines, "")
		}
	}
	return rendered, err
}

func TestKnownIssuesListEveryOpenBug(t *testing.T) {
	expected, err := renderKnownIssues(repository)
	require.NoError(t, err)
	readme, err := fs.ReadFile(repository, "README.md")
	require.NoError(t, err)
	introduction, _, _ := strings.Cut(string(readme), knownIssuesHeading)
	if *updateKnownIssues {
		readme = []byte(introduction + expected)
		require.NoError(t, os.WriteFile("../../README.md", readme, 0o644))
	}
	require.Equal(t, introduction+expected, string(readme), "run: go test ./test/docs -update")
}

// The runner takes a script without a file for that of a fixed bug, and would skip it.
func TestEachReproductionHasItsBugFile(t *testing.T) {
	scripts, err := fs.Glob(repository, "test/reproductions/*/*.sh")
	require.NoError(t, err)
	require.NotEmpty(t, scripts)
	for _, script := range scripts {
		if name := strings.TrimSuffix(path.Base(script), ".sh"); !strings.HasSuffix(name, "lib") {
			_, openErr := fs.Stat(repository, "journal/bugs/"+name+".md")
			_, fixedErr := fs.Stat(repository, "journal/bugs/fixed/"+name+".md")
			require.True(t, openErr == nil != (fixedErr == nil), "%s needs exactly one file %s.md in journal/bugs or journal/bugs/fixed", script, name)
		}
	}
}

func TestInconsistentBugFilesAreFound(t *testing.T) {
	const issue = "Known issue (Droppers): It stays.\n"
	for _, test := range []struct{ page, content, expected string }{
		{"a.md", "Status: open\n" + issue, "### Droppers\n\n- It stays. [Details](journal/bugs/a.md)"},
		{"a.md", "Status: open\n", "exactly the open bugs"},
		{"fixed/a.md", "Status: fixed\n" + issue, "exactly the open bugs"},
		{"a.md", "Status: fixed\n", "exactly the fixed bugs"},
		{"fixed/a.md", "Status: open\n" + issue, "exactly the fixed bugs"},
		{"a.md", "Status: open\nKnown issue (Other): It stays.\n", `has the group "Other"`},
		{"a.md", "Status: unknown\n", "has no line"},
	} {
		rendered, err := renderKnownIssues(fstest.MapFS{"journal/bugs/" + test.page: {Data: []byte(test.content)}})
		require.Contains(t, fmt.Sprint(rendered, err), test.expected)
	}
}
