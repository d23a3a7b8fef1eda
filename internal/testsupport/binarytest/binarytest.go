// Package binarytest builds the `streamjury` program for tests that run it as a process.
package binarytest

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Build returns the path of this checkout's program, alone in its directory. flags go to `go build`.
func Build(t testing.TB, flags ...string) string { return buildIn(t, "", flags) }

// BuildRelease is Build for a commit. It skips the test if the checkout lacks that.
func BuildRelease(t testing.TB, commit string) string {
	source := t.TempDir()
	archive := exec.Command("sh", "-c", `git -C "$(git rev-parse --show-toplevel)" archive -o "$1/source.tar" "$0"`, commit, source)
	if output, err := archive.CombinedOutput(); err != nil {
		t.Skipf("the checkout lacks commit %s: %s", commit, output)
	}
	require.NoError(t, exec.Command("tar", "-xf", filepath.Join(source, "source.tar"), "-C", source).Run())
	return buildIn(t, source, nil)
}

func buildIn(t testing.TB, sourceDirectory string, flags []string) (path string) {
	path = filepath.Join(t.TempDir(), "streamjury")
	arguments := append([]string{"build", "-trimpath", "-buildvcs=false", "-o", path}, flags...)
	build := exec.CommandContext(t.Context(), "go", append(arguments, "github.com/streamjury/streamjury/cmd/streamjury")...)
	build.Dir, build.Env = sourceDirectory, append(os.Environ(), "CGO_ENABLED=0")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}
