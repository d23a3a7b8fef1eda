package layout_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// groups lists the directories of internal/. Each may import the earlier ones.
var groups = []string{"protocol", "platform", "ledger", "stream", "audit", "sponsor", "daemon", "cli", "testsupport", "sim"}

// getGroupIndex returns -1 for a package that is in no group.
func getGroupIndex(importPath string) int {
	group, _, _ := strings.Cut(strings.TrimPrefix(importPath, module+"internal/"), "/")
	return slices.Index(groups, group)
}

// findUpwardImports takes a line for each package of internal/, with its path and then its imports.
func findUpwardImports(listing string) (problems []string) {
	for line := range strings.Lines(listing) {
		paths := strings.Fields(line)
		index := getGroupIndex(paths[0])
		if index < 0 {
			problems = append(problems, paths[0]+" is in no group")
			continue
		}
		for _, imported := range paths[1:] {
			if getGroupIndex(imported) > index && !strings.HasSuffix(paths[0], "test") {
				problems = append(problems, paths[0]+" imports "+imported)
			}
		}
	}
	return problems
}

func TestGroupsImportOnlyEarlierGroups(t *testing.T) {
	listing, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"internal/...").Output()
	require.NoError(t, err)
	require.NotEmpty(t, listing)
	require.Empty(t, findUpwardImports(string(listing)))
}

func TestUpwardImportsAreFound(t *testing.T) {
	const ledger, audit = module + "internal/ledger/state", module + "internal/audit"
	require.Empty(t, findUpwardImports(audit+" fmt "+ledger))
	require.Len(t, findUpwardImports(ledger+" fmt "+audit+"\n"+module+"internal/other"), 2)
}
