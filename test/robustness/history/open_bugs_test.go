package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateRoundExplainsAPaidStopOnlyByItsDelay(t *testing.T) {
	h := newValidHistory()
	h.RelayOutages[0].End, h.RelayOutages[0].StoppedUntil = 11*time.Second, 11*time.Second
	h.Export = append([]Record{{SealTimeMs: 2000}, {SealTimeMs: 4249}}, h.Export...)
	require.Empty(t, h.FindOpenBug("stopped_time"))
	h.Export[1].SealTimeMs++
	require.Equal(t, "late-round-lengthens-paid-stop", h.FindOpenBug("stopped_time"))
}
