package ledgersim

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	firstSeedFlag = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	seedCountFlag = flag.Int("seed-count", 120, "number of seeds of TestSeeds")
	traceFlag     = flag.Bool("trace-seed", false, "print the faults and the replicas' logs; use with -seed-count=1")
)

const maxCoverageSeedCount = 240

func TestSeeds(t *testing.T) {
	var options Options
	if *traceFlag {
		options.Trace = t.Output()
	}
	counts, nextSeed := map[string]int{}, *firstSeedFlag
	runNextSeeds := func(seedCount int) {
		result, err := RunSeeds(t.Context(), nextSeed, seedCount, options, nil)
		require.NoError(t, err, "replay with: go test ./internal/sim/ledgersim -run TestSeeds -trace-seed -seed-count=1 -first-seed=SEED")
		for name, count := range result.Counts {
			counts[name] += count
		}
		nextSeed += uint64(seedCount)
	}
	runNextSeeds(*seedCountFlag)
	if *seedCountFlag < 40 {
		return
	}
	for _, name := range []string{
		"acknowledgement", "read", "settlement", "exhausted deposit", "budget funding", "exhausted budget", "repeated transaction", "round", "ejection", "election",
		"kill", "power loss on all nodes", "disk wiped", "disk rolled back", "disk corrupted", "torn write",
		"stop after disk failure", "partition", "pause", "clock jump", "snapshot installed", "transfer interrupted", "key rotation completed",
		"restore", "lossless restore", "start on an abandoned lineage", "clone", "process superseded", "latent damage",
		"record repaired", "step of all clocks", "rules activation", "node downgraded", "forgery", "accusation",
		"ejection for downtime", "vote forgotten in an open election", "read errors", "read error in a cold directory",
	} {
		// Any change to the ledger redraws every seed's faults, so a rare one may first occur in a later seed.
		for counts[name] == 0 && nextSeed < *firstSeedFlag+maxCoverageSeedCount {
			runNextSeeds(20)
		}
		assert.Positive(t, counts[name], "count of %q", name)
	}
	t.Log(counts)
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	options := Options{FaultDuration: 15 * time.Second}
	first, err := RunSeeds(t.Context(), 100, 3, options, nil)
	require.NoError(t, err)
	second, err := RunSeeds(t.Context(), 100, 3, options, nil)
	require.NoError(t, err)
	require.Equal(t, first, second)
}

func TestSeedWithRealCurve(t *testing.T) {
	t.Parallel()
	result, err := Run(1, Options{FaultDuration: 4 * time.Second, UseRealCurve: true})
	require.NoError(t, err)
	require.Positive(t, result.Counts["round"])
}
