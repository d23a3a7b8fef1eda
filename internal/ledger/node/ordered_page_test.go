package node

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
)

// maxTokenLength leaves room for a dashboard URL's other parameters in the 8 KiB request line that proxies accept.
const maxTokenLength = 7 << 10

func countDown(keys map[uint32]sortKey, _ uint32) {
	for id, key := range keys {
		keys[id] = sortKey{Number: key.Number - 100, Revision: key.Revision}
	}
}

// listAcrossChange returns six elements as one page, and as two pages between which changeKeys gets the last listed ID.
func listAcrossChange(t *testing.T, isDescending bool, changeKeys func(keys map[uint32]sortKey, listedID uint32)) (expected, actual []uint32) {
	keys := map[uint32]sortKey{}
	for id := range uint32(6) {
		keys[id+1] = sortKey{Number: 1000 + uint64(id/3), Revision: 1}
	}
	listPage := func(page *apiv1.Page) ([]uint32, string) {
		selected, err := parseOrderedPage(page, apiv1.StreamSort_STREAM_SORT_RUNWAY, isDescending)
		require.NoError(t, err)
		ids, nextToken, _ := cutOrderedPage(selected, maps.Keys(keys), func(id uint32) sortKey { return keys[id] })
		return ids, nextToken
	}
	expected, _ = listPage(nil)
	first, token := listPage(&apiv1.Page{Size: 2})
	changeKeys(keys, first[1])
	second, _ := listPage(&apiv1.Page{Size: 4, Token: token})
	return expected, slices.Concat(first, second)
}

func TestSortedPagesHoldAnElementThatCountsDownPastTheirBoundary(t *testing.T) {
	_, listedIDs := listAcrossChange(t, false, func(keys map[uint32]sortKey, _ uint32) { keys[6] = sortKey{Number: 900, Revision: 1} })
	require.ElementsMatch(t, []uint32{1, 2, 3, 4, 5, 6}, listedIDs)
}

func TestLongListHoldsEachElementOnceWhileKeysCountDownAtDifferentRates(t *testing.T) {
	const idStride = 400_000 // Sparse IDs give the longest tokens.
	for _, isDescending := range []bool{false, true} {
		for _, pageSize := range []uint32{300, rpc.MaxPageSize} {
			keys := map[uint32]sortKey{}
			for index := range uint32(10_000) {
				keys[(index+1)*idStride] = sortKey{Number: 1_000_000 + uint64(index)*7919%10_000, Revision: 1}
			}
			var listedIDs []uint32
			for token := ""; token != "" || listedIDs == nil; {
				selected, err := parseOrderedPage(&apiv1.Page{Size: pageSize, Token: token}, apiv1.StreamSort_STREAM_SORT_RUNWAY, isDescending)
				require.NoError(t, err)
				var ids []uint32
				ids, token, _ = cutOrderedPage(selected, maps.Keys(keys), func(id uint32) sortKey { return keys[id] })
				require.Less(t, len(token), maxTokenLength)
				listedIDs = append(listedIDs, ids...)
				for id, key := range keys {
					keys[id] = sortKey{Number: key.Number - uint64(id/idStride%3*4), Revision: 1}
				}
			}
			slices.Sort(listedIDs)
			require.True(t, slices.Equal(slices.Sorted(maps.Keys(keys)), listedIDs), "page size %d, descending %v", pageSize, isDescending)
		}
	}
}

// Streams with nearly equal runways can change their whole order within a round, and a settlement changes every deposit.
func TestLongListHoldsEachElementOnceWhateverTheChangeOfOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for elementCount, pageSize := range map[int]uint32{700: 100, 40_000: rpc.MaxPageSize} {
		for revision := range uint64(2) {
			var listedIDs []uint32
			for token := ""; token != "" || listedIDs == nil; {
				selected, err := parseOrderedPage(&apiv1.Page{Size: pageSize, Token: token}, apiv1.StreamSort_STREAM_SORT_RUNWAY, false)
				require.NoError(t, err)
				var ids []uint32
				keys := random.Perm(elementCount + 1)
				ids, token, _ = cutOrderedPage(selected, iterateIDs[uint32](0, elementCount), func(id uint32) sortKey {
					return sortKey{Number: uint64(keys[id]), Revision: revision}
				})
				require.Less(t, len(token), maxTokenLength)
				listedIDs = append(listedIDs, ids...)
			}
			slices.Sort(listedIDs)
			require.True(t, slices.Equal(slices.Collect(iterateIDs[uint32](0, elementCount)), listedIDs), "%d elements, revision %d", elementCount, revision)
		}
	}
}

func TestSortedPagesHoldEachUnchangedElementOnce(t *testing.T) {
	for name, changeKeys := range map[string]func(keys map[uint32]sortKey, listedID uint32){
		"a listed element leaves": func(keys map[uint32]sortKey, listedID uint32) { delete(keys, listedID) },
		"every key counts down":   countDown,
		"a listed element moves to the other end": func(keys map[uint32]sortKey, listedID uint32) {
			keys[listedID] = sortKey{Number: 5000, Revision: 3}
		},
		"a listed element leaves while the others count down": func(keys map[uint32]sortKey, listedID uint32) {
			delete(keys, listedID)
			countDown(keys, listedID)
		},
	} {
		for _, isDescending := range []bool{false, true} {
			expected, actual := listAcrossChange(t, isDescending, changeKeys)
			require.Equal(t, expected, actual, "%s, descending %v", name, isDescending)
		}
	}
}

func TestListedElementThatReturnsToTheFilterIsNotRepeated(t *testing.T) {
	const idStride = 400_000
	for _, leadingPageCount := range []int{1, 9} { // Nine pages of sparse IDs overflow the token.
		var allIDs, listedIDs []uint32
		for index := range uint32(10_000) {
			allIDs = append(allIDs, (index+1)*idStride)
		}
		var token string
		listPage := func(size uint32, matchingIDs []uint32) {
			selected, err := parseOrderedPage(&apiv1.Page{Size: size, Token: token}, apiv1.StreamSort_STREAM_SORT_DEPOSIT, false)
			require.NoError(t, err)
			var ids []uint32
			ids, token, _ = cutOrderedPage(selected, slices.Values(matchingIDs), func(id uint32) sortKey { return sortKey{Number: uint64(id)} })
			listedIDs = append(listedIDs, ids...)
		}
		for range leadingPageCount {
			listPage(1000, allIDs)
		}
		otherIDs := slices.Delete(slices.Clone(allIDs), len(listedIDs)-1, len(listedIDs))
		listPage(10, otherIDs)
		listPage(10, otherIDs)
		for token != "" {
			listPage(1000, allIDs)
		}
		require.True(t, slices.Equal(allIDs, listedIDs), "%d leading pages", leadingPageCount)
	}
}

func FuzzParseOrderedPage(f *testing.F) {
	for _, token := range []string{"2", "bnVsbA", "e30.AP8", "e30._wE", "e30.IP____8B", "eyJsYXN0Ijp7ImlkIjo5OSwicmV2aXNpb24iOjF9fQ"} {
		f.Add(token)
	}
	f.Fuzz(func(t *testing.T, token string) {
		if selected, err := parseOrderedPage(&apiv1.Page{Size: 1, Token: token}, apiv1.StreamSort_STREAM_SORT_NAME, false); err == nil {
			_, _, totalCount := cutOrderedPage(selected, iterateIDs[uint32](0, 3), func(uint32) sortKey { return sortKey{} })
			require.EqualValues(t, 3, totalCount)
		}
	})
}

func TestUnsortedListVisitsEachElementAboutTwice(t *testing.T) {
	const elementCount, pageSize = 10_000, 10
	var listedIDs []uint32
	var visitCount int
	lock := new(sync.Mutex)
	lock.Lock()
	for token := ""; listedIDs == nil || token != ""; {
		selected, err := parseOrderedPage(&apiv1.Page{Size: pageSize, Token: token}, apiv1.StreamSort_STREAM_SORT_UNSPECIFIED, false)
		require.NoError(t, err)
		ids, nextToken, totalCount := listMatches(lock, selected, iterateIDs[uint32](selected.getFirstID(), elementCount), func(id uint32) bool {
			visitCount++
			return id%2 == 0
		}, nil)
		require.EqualValues(t, elementCount/2, totalCount)
		listedIDs, token = append(listedIDs, ids...), nextToken
	}
	require.Len(t, slices.Compact(listedIDs), elementCount/2)
	require.True(t, slices.IsSorted(listedIDs))
	require.Less(t, visitCount, 3*elementCount)
}

func TestTokenOfAnOlderReleaseContinuesAList(t *testing.T) {
	selected, err := parseIDPage(&apiv1.Page{Size: 2, Token: "3"})
	require.NoError(t, err)
	ids, nextToken, totalCount := cutPage(selected, iterateIDs[uint32](selected.getFirstID(), 9))
	require.Equal(t, []any{[]uint32{3, 4}, "5.9", uint32(9)}, []any{ids, nextToken, totalCount})
}

func TestLiveAndRemovedRecordsMergeIntoOneList(t *testing.T) {
	liveIDs, removedIDs := []uint32{2, 3, 4, 5, 9, 12}, []uint32{1, 6, 7, 8, 10, 11, 13}
	newRelay := func(id uint32) *apiv1.Relay { return &apiv1.Relay{Id: id} }
	for size := uint32(1); size <= 14; size++ {
		var listedIDs []uint32
		for token := ""; listedIDs == nil || token != ""; {
			selected, err := parseIDPage(&apiv1.Page{Size: size, Token: token})
			require.NoError(t, err)
			ids, nextToken, totalCount := cutPage(selected, seekID(selected.getFirstID(), liveIDs))
			laterIDs := slices.Collect(seekID(selected.Cursor, removedIDs))
			removed := recordPage[*apiv1.Relay]{records: getRecords(laterIDs[:min(len(laterIDs), selected.Size+1)], newRelay), totalCount: uint32(len(laterIDs))}
			page := mergePages(selected, recordPage[*apiv1.Relay]{getRecords(ids, newRelay), nextToken, totalCount}, removed)
			require.EqualValues(t, 13, page.totalCount)
			listedIDs, token = append(listedIDs, getRecords(page.records, (*apiv1.Relay).GetId)...), page.nextToken
		}
		require.Equal(t, slices.Collect(iterateIDs[uint32](0, 13)), listedIDs)
	}
}
