package cli_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
)

func TestExplainedOpenCaseHasItsLaterFlags(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{EpochLength: time.Hour})
	nodeKeys := f.launchStreamWithRelay("5")
	for _, nodeKey := range nodeKeys[:2] {
		f.submit(nodeKey, &apiv1.FlagRelay{AccusedId: 5, Charge: apiv1.Charge_CHARGE_DROPPING})
	}
	require.Len(t, f.queryObject("case", "show", "1")["evidence"], 2)

	exportCount := 0
	f.WaitUntil("an export has the second flag", func() bool {
		exportCount++
		exportPath := f.getPath(fmt.Sprint(exportCount, ".export"))
		f.mustRun("export", "--out", exportPath)
		return strings.Contains(f.run("case", "explain", "1", "--export", exportPath, "--json").output, `"relay 2"`)
	})
}
