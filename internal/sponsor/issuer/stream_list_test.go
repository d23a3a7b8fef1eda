package issuer

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

func TestListingHasExactlyTheAdmittedNames(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawTexts := func(count int) (texts []string) {
		for range count {
			text := ""
			for range random.IntN(4) {
				text += string("ab*!"[random.IntN(4)])
			}
			texts = append(texts, text)
		}
		return texts
	}
	for range 5000 {
		sorted, prefix, admitted := slices.Compact(slices.Sorted(slices.Values(drawTexts(30)))), drawTexts(1)[0], drawTexts(5)
		var expected []string
		for _, name := range sorted {
			if strings.HasPrefix(name, prefix) && protocol.MatchesAnyName(admitted, name) {
				expected = append(expected, name)
			}
		}
		require.Equal(t, expected, listAdmittedNames(sorted, prefix, admitted), "prefix %q, claim %q", prefix, admitted)
	}
}

func TestListingDelayGrowsWithTheWatchlists(t *testing.T) {
	schedule := newListingSchedule()
	now := protocol.NewTimestamp(time.Now())
	for index := range time.Duration(20_000) {
		require.Equal(t, min(issuerclient.MinListingDelay+index*listingInterval, time.Minute), schedule.reserveDelay(index.String(), now, time.Minute))
		require.Equal(t, issuerclient.MinListingDelay, schedule.reserveDelay("0s", now, time.Minute), "an early request takes no further time")
	}
	require.Equal(t, issuerclient.MinListingDelay, schedule.reserveDelay("0s", now.Add(time.Minute), time.Minute))
}
