// Package layout_test enforces the import boundaries that docs/architecture.md states.
package layout_test

import (
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const module = "github.com/streamjury/streamjury/"

// listPackages returns the import paths in field, which is Imports or Deps, of the package at path.
func listPackages(t *testing.T, field, path string) []string {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{join .`+field+` " "}}`, module+path).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return strings.Fields(string(output))
}

func findSimulationCode(packages []string) []string {
	return slices.DeleteFunc(packages, func(path string) bool {
		return !strings.HasPrefix(path, module+"internal/sim") && (!strings.HasPrefix(path, module) || !strings.HasSuffix(path, "test"))
	})
}

func TestProductLinksNoSimulationCode(t *testing.T) {
	require.NotEmpty(t, findSimulationCode(listPackages(t, "Deps", "cmd/streamjury-sim")))
	require.Empty(t, findSimulationCode(listPackages(t, "Deps", "cmd/streamjury")))
}

func findDependencies(t *testing.T, path string, forbidden *regexp.Regexp) []string {
	return slices.DeleteFunc(listPackages(t, "Deps", path), func(dependency string) bool { return !forbidden.MatchString(dependency) })
}

func TestHistoryChecksShareOnlyTheSchemasWithTheProduct(t *testing.T) {
	require.Equal(t, []string{module + "api/v1", module + "internal/sim/recount"}, findDependencies(t, "test/robustness/history", regexp.MustCompile(regexp.QuoteMeta(module))))
}

func TestPublicPackagesLeaveOutHeavyDependencies(t *testing.T) {
	for path, forbidden := range map[string]*regexp.Regexp{
		"subscriber": regexp.MustCompile(`ledger/court|internal/ledger/beacon|bls12|pebble|nats-io`),
		"verifier":   regexp.MustCompile(`pebble|raft|nats-io`),
		"publisher":  regexp.MustCompile(`nats-io`),
	} {
		require.NotEmpty(t, findDependencies(t, "cmd/streamjury", forbidden))
		require.Empty(t, findDependencies(t, path, forbidden), path)
	}
}
