package cli_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
)

func TestMissingExportAndZeroRunwayAreUsageErrors(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	assert.Equal(t, 2, f.run("verify", filepath.Join(t.TempDir(), "missing")).exitCode)
	assert.Equal(t, 2, f.run("stream", "list", "--runway-below", "0").exitCode)
}

func TestEarningsRefuseAnOwnerWithARelayID(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	assert.Equal(t, 2, f.run("relay", "earnings", "--owner", f.sponsor.Public().String(), "--relay-id", "1").exitCode)
}

func TestQualityRefusesAllWithARelayID(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	assert.Equal(t, 2, f.run("relay", "quality", "--all", "--relay-id", "1").exitCode)
}

func TestEpochWaitRefusesACountThatOverflows(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	f.Launch()
	f.mustRun("epoch", "wait")
	assert.Equal(t, 2, f.run("epoch", "wait", "--count", "18446744073709551615").exitCode)
}
