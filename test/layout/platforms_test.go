package layout_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPublicPackagesAndCommandCompileForWindows(t *testing.T) {
	t.Parallel()
	command := exec.CommandContext(t.Context(), "go", "build")
	for _, path := range []string{"api", "client", "publisher", "subscriber", "verifier", "cmd/streamjury"} {
		command.Args = append(command.Args, module+path+"/...")
	}
	command.Env = append(command.Environ(), "GOOS=windows", "GOARCH=amd64", "CGO_ENABLED=0")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
