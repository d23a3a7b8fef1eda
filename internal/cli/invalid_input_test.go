package cli_test

import (
	"path/filepath"
	"strings"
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

func TestInvalidIssuerSettingsAreUsageErrors(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	command := "sponsor run --issuer-listen-address 127.0.0.1:0 --monitor-address 127.0.0.1:0 --service-key " + f.getPath("sponsor.key") + " --data-directory " + f.getPath("data")
	for _, flags := range []string{" --public --ticket-lifetime 48h", " --token-secret " + f.writeFile("short.secret", "short"), " --token-jwks-url https://127.0.0.1:1/keys"} {
		refused := f.run(strings.Fields(command + flags)...)
		assert.Equal(t, 2, refused.exitCode, flags)
		assert.Contains(t, refused.error, "invalid setting")
	}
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
