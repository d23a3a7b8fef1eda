// Package layout_test enforces the import boundaries that docs/architecture.md states.
package layout_test

import (
	"os/exec"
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

func findSystemAccess(packages []string) []string {
	return slices.DeleteFunc(packages, func(path string) bool {
		return !slices.Contains([]string{"net", "net/http", "crypto/tls", "os", "syscall", module + "client", module + "internal/transport"}, path)
	})
}

func TestProductLinksNoSimulationCode(t *testing.T) {
	require.NotEmpty(t, findSimulationCode(listPackages(t, "Deps", "cmd/streamjury-sim")))
	require.Empty(t, findSimulationCode(listPackages(t, "Deps", "cmd/streamjury")))
}

func TestCoresImportNoNetworkOrDisk(t *testing.T) {
	require.NotEmpty(t, findSystemAccess(listPackages(t, "Imports", "internal/relay")))
	for _, core := range []string{
		"protocol", "identity", "wire", "ticket", "audit", "beacon", "failover", "ledger/genesis", "ledger/transaction",
		"ledger/state", "ledger/court", "ledger/sortition", "ledger/machine", "ledger/replica/consensus",
	} {
		require.Empty(t, findSystemAccess(listPackages(t, "Imports", "internal/"+core)), core)
	}
}
