package report

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMedianKeptPayIsHeldToItsTarget(t *testing.T) {
	for _, test := range []struct {
		dropFraction         string
		lossPercent, keptPay int64
		isMissed             bool
	}{{"0.1", 10, 140, false}, {"0.1", 10, 142, true}, {"1.0", 100, 40, false}, {"1.0", 100, 42, true}} {
		planted := newResult(t, `"random"`, `"random", recognizes_auditors = true, drop_fraction = `+test.dropFraction)
		planted.setLossPercent(planted.dropperIndex, test.lossPercent)
		planted.keepDropper(test.keptPay)
		report := planted.judge(t)
		require.Empty(t, report.Violations, "the criterion for each dropper accepts %v", test)
		require.Equal(t, test.isMissed, strings.Contains(strings.Join(report.Unjudged, "\n"), "kept a median"), test)

		var violations []string
		(&run{plan: planted.plan}).checkKeptPay(slices.Repeat(report.Droppers, minMedianSampleSize), findings{&violations}, findings{new([]string)})
		require.Equal(t, test.isMissed, len(violations) > 0, test)
	}
}
