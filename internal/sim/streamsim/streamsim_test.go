package streamsim_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/sim/streamsim"
)

var (
	firstSeed   = flag.Uint64("first-seed", 1, "first seed of each profile")
	seedCount   = flag.Int("seeds", 500, "histories of each profile")
	hasRareBugs = flag.Bool("rare-bugs", false, "also plant the bugs that take thousands of histories to find")
	isTraced    = flag.Bool("trace-history", false, "print each event")
)

var profiles = map[string]streamsim.Profile{
	"all-faults": streamsim.AllFaults, "any-liars": streamsim.AnyLiars, "clean": streamsim.Clean, "overlaps": streamsim.Overlaps,
	"last-values": streamsim.LastValues, "successions": streamsim.Successions,
}

// TestMain collects garbage rarely, because the live heap is tiny. That more than halves the time.
func TestMain(m *testing.M) {
	debug.SetGCPercent(2000)
	m.Run()
}

func TestHistoriesKeepThePromise(t *testing.T) {
	variants := map[string]streamsim.Options{}
	for name, profile := range profiles {
		variants[name], variants["held-"+name] = streamsim.Options{Profile: profile}, streamsim.Options{Profile: profile, LatencyBudget: 100 * time.Millisecond}
	}
	for name, variant := range variants {
		t.Run(name, func(t *testing.T) {
			var total streamsim.Result
			var failures []error
			var mutex sync.Mutex
			var workers sync.WaitGroup
			for worker := range runtime.GOMAXPROCS(0) {
				workers.Go(func() {
					for index := worker; index < *seedCount; index += runtime.GOMAXPROCS(0) {
						options := variant
						if options.Seed = *firstSeed + uint64(index); *isTraced {
							options.Trace = os.Stdout
						}
						result, err := streamsim.Run(options)
						mutex.Lock()
						total.ConfirmedCount, total.OwedCount = total.ConfirmedCount+result.ConfirmedCount, total.OwedCount+result.OwedCount
						total.GapCount, total.GenerationCount = total.GapCount+result.GapCount, total.GenerationCount+result.GenerationCount
						if err != nil {
							failures = append(failures, err)
						}
						mutex.Unlock()
					}
				})
			}
			workers.Wait()
			t.Logf("%d histories, %d failures: %+v", *seedCount, len(failures), total)
			require.NoError(t, errors.Join(failures[:min(len(failures), 12)]...))
			require.Positive(t, total.OwedCount)
		})
	}
}

func TestHistoriesRepeat(t *testing.T) {
	first, _ := streamsim.Run(streamsim.Options{Seed: 7})
	second, _ := streamsim.Run(streamsim.Options{Seed: 7})
	require.Equal(t, first, second)
}

// A rare bug shows in fewer than one history of a thousand.
func TestCheckerFindsEachPlantedBug(t *testing.T) {
	for _, row := range []struct {
		bug      streamsim.Bug
		profile  streamsim.Profile
		expected error
		isRare   bool
	}{
		{streamsim.LongLease, streamsim.Overlaps, streamsim.ErrSilentLoss, false},
		{streamsim.LeaseFromReply, streamsim.Overlaps, streamsim.ErrSilentLoss, false},
		{streamsim.StaleRead, streamsim.Overlaps, streamsim.ErrSilentLoss, false},
		{streamsim.OnlyPredecessor, streamsim.Overlaps, streamsim.ErrSilentLoss, false},
		{streamsim.LeaseEndFromStaleTime, streamsim.Overlaps, streamsim.ErrSilentLoss, true},
		{streamsim.SharedLockID, streamsim.AnyLiars, streamsim.ErrSilentLoss, false},
		{streamsim.CertainEmptyRun, streamsim.AnyLiars, streamsim.ErrSilentLoss, false},
		{streamsim.RestoreAddsNoRun, streamsim.AnyLiars, streamsim.ErrSilentLoss, false},
		{streamsim.RestoreKeepsGeneration, streamsim.AnyLiars, streamsim.ErrSilentLoss, true},
		{streamsim.ShortProvisionalGap, streamsim.AnyLiars, streamsim.ErrSilentLoss, true},
		{streamsim.GapFromProvisionalHead, streamsim.AnyLiars, streamsim.ErrSilentLoss, false},
		{streamsim.NoEndAfterClosure, streamsim.Clean, streamsim.ErrNeedlessGap, false},
		{streamsim.IgnoredOverlap, streamsim.Overlaps, streamsim.ErrSilentLoss, false},
		{streamsim.IgnoredUncertainty, streamsim.AnyLiars, streamsim.ErrSilentLoss, false},
		{streamsim.IgnoredProvisional, streamsim.AnyLiars, streamsim.ErrSilentLoss, false},
		{streamsim.ClosureIgnoresUnended, streamsim.AnyLiars, streamsim.ErrSilentLoss, false},
		{streamsim.FenceMajority, streamsim.AnyLiars, streamsim.ErrSilentLoss, false},
		{streamsim.FenceAllButOne, streamsim.AnyLiars, streamsim.ErrSilentLoss, false},
		{streamsim.FenceAll, streamsim.AnyLiars, streamsim.ErrSilentLoss, false},
		{streamsim.FenceOnlyLastRoute, streamsim.Overlaps, streamsim.ErrSilentLoss, false},
		{streamsim.ContinueFromDirectory, streamsim.AnyLiars, streamsim.ErrSilentLoss, false},
		{streamsim.EndOmitsLastMessage, streamsim.AnyLiars, streamsim.ErrSilentLoss, false},
		{streamsim.DeliverTwice, streamsim.Clean, streamsim.ErrOrder, false},
		{streamsim.ProvisionalAfterKnown, streamsim.AllFaults, streamsim.ErrNoOfflineDelivery, false},
		{streamsim.NoSubscriberCursor, streamsim.AllFaults, streamsim.ErrNoProgress, false},
		{streamsim.NoRenumbering, streamsim.AllFaults, streamsim.ErrNoProgress, false},
		{streamsim.NoEndFromRelays, streamsim.Clean, streamsim.ErrNeedlessGap, false},
		{streamsim.RestoreLeadsClock, streamsim.AllFaults, streamsim.ErrWrongCause, false},
		{streamsim.StaleLatest, streamsim.Clean, streamsim.ErrNeedlessGap, false},
		{streamsim.NoRecordedEnd, streamsim.Clean, streamsim.ErrNeedlessGap, true},
		{streamsim.ReplacedKeyCannotDrain, streamsim.Clean, streamsim.ErrNeedlessGap, false},
		{streamsim.InheritsUpToPrevious, streamsim.LastValues, streamsim.ErrReplacedValue, false},
		{streamsim.InheritsOnlyPrevious, streamsim.LastValues, streamsim.ErrLostValue, false},
		{streamsim.EmptyRelayIsWitness, streamsim.LastValues, streamsim.ErrReplacedValue, false},
		{streamsim.UnsignedRunStaysOpen, streamsim.Successions, streamsim.ErrOpenRun, false},
		{streamsim.ReplacedKeySupersedes, streamsim.Successions, streamsim.ErrNoSuccessor, false},
		{streamsim.OverlapNeverEnds, streamsim.Successions, streamsim.ErrNeedlessGap, false},
		{streamsim.OverlapEndsWithTheRun, streamsim.Overlaps, streamsim.ErrSilentLoss, true},
		{streamsim.RecreatedLogIsEmpty, streamsim.Successions, streamsim.ErrSilentLoss, false},
	} {
		t.Run(string(row.bug), func(t *testing.T) {
			if row.isRare && !*hasRareBugs {
				t.Skip("needs -rare-bugs")
			}
			t.Parallel()
			for seed := range uint64(100_000) {
				if _, err := streamsim.Run(streamsim.Options{Seed: seed, Profile: row.profile, Bug: row.bug}); errors.Is(err, row.expected) {
					t.Log(err)
					return
				}
			}
			require.Fail(t, fmt.Sprintf("no history shows %s", row.bug))
		})
	}
}
