package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOldDiskOutageContinuesIfAllKnownNodesRestartDuringTheBackoff(t *testing.T) {
	newRestart := func(target string, second int) Fault {
		start := time.Duration(second) * time.Second
		return Fault{Interval: Interval{start, start}, Kind: "ledger old disk", Target: target}
	}
	for name, test := range map[string]struct {
		faults      []Fault
		expectedEnd time.Duration
	}{
		"no restart":              {nil, 12 * time.Second},
		"one of two nodes":        {[]Fault{newRestart("ledger-1", 11), newRestart("ledger-3", 11)}, 12 * time.Second},
		"both before the backoff": {[]Fault{newRestart("ledger-1", 9), newRestart("ledger-2", 9)}, 12 * time.Second},
		"both after the backoff":  {[]Fault{newRestart("ledger-1", 13), newRestart("ledger-2", 13)}, 12 * time.Second},
		"both during the backoff": {[]Fault{newRestart("ledger-1", 11), newRestart("ledger-2", 11)}, 16 * time.Second},
	} {
		h := &History{
			Faults:       test.faults,
			RelayOutages: []RelayOutage{{Interval: newInterval(1, 5), RelayID: 1, HasOldDisk: true, MaxKnownNodeID: 2}},
			NetworkReads: []StatusRead{{Call: newCall(1, 10, 10)}, {Call: newCall(3, 12, 12)}, {Call: newCall(2, 14, 14)}},
		}
		require.Equal(t, test.expectedEnd, h.listOutages(1)[0].End, name)
	}
}
