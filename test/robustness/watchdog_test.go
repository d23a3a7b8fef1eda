package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStallReportHasTheStacksBeforeItAsksTheSubscription(t *testing.T) {
	directory := t.TempDir()
	readReport := func() string {
		content, err := os.ReadFile(filepath.Join(directory, stallFileName))
		require.NoError(t, err)
		return string(content)
	}
	require.NoError(t, writeStallReport(directory, func() string {
		require.Contains(t, readReport(), t.Name())
		return "stream quotes"
	}))
	require.Contains(t, readReport(), "stream quotes")
}
