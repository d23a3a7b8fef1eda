package docs_test

import (
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var statusPattern = regexp.MustCompile(`(?m)^Status: (fixed|open|not reproduced)$`)

// findUnlistedBugs requires each file of journal/bugs in the journal's index, and exactly the open ones in the known issues.
func findUnlistedBugs(t *testing.T, files fs.FS) (problems []string) {
	readPage := func(name string) string {
		prose, err := readProse(files, name)
		require.NoError(t, err)
		return prose
	}
	index := readPage("journal/README.md")
	_, knownIssues, _ := strings.Cut(readPage("README.md"), "\n## Known issues\n")
	knownIssues, _, _ = strings.Cut(knownIssues, "\n## ")
	pages, err := fs.Glob(files, "journal/bugs/*.md")
	require.NoError(t, err)
	require.NotEmpty(t, pages)
	for _, page := range pages {
		if !strings.Contains(index, "(bugs/"+path.Base(page)+")") {
			problems = append(problems, "journal/README.md does not link to "+page)
		}
		status := statusPattern.FindStringSubmatch(readPage(page))
		if status == nil {
			problems = append(problems, fmt.Sprintf("%s has no line that matches %s", page, statusPattern))
		} else if isListed := strings.Contains(knownIssues, "("+page+")"); isListed != (status[1] == "open") {
			problems = append(problems, fmt.Sprintf("%s has the status %q; linked from the known issues of README.md: %t", page, status[1], isListed))
		}
	}
	return problems
}

func TestEveryBugIsListed(t *testing.T) {
	require.Empty(t, findUnlistedBugs(t, repository))
}

func TestUnlistedBugsAreFound(t *testing.T) {
	const indexLink, issueLink = "[a](bugs/a.md)", "[a](journal/bugs/a.md)"
	for _, test := range []struct {
		status, index, knownIssues string
		expectedCount              int
	}{
		{"open", indexLink, issueLink, 0},
		{"fixed", indexLink, "\n## Other\n" + issueLink, 0},
		{"open", indexLink, "", 1},
		{"fixed", indexLink, issueLink, 1},
		{"fixed", "", "", 1},
		{"unknown", indexLink, "", 1},
	} {
		files := fstest.MapFS{
			"README.md":         {Data: []byte("# Title\n## Known issues\n" + test.knownIssues)},
			"journal/README.md": {Data: []byte(test.index)},
			"journal/bugs/a.md": {Data: []byte("# Title\nStatus: " + test.status + "\n")},
		}
		require.Len(t, findUnlistedBugs(t, files), test.expectedCount, "%+v", test)
	}
}
