package cli

import (
	"errors"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConcatenatedSourcesOverlapAndKeepTheirOrder(t *testing.T) {
	errSource := errors.New("source 0 failed")
	listSource := func(source int) iter.Seq2[int, error] {
		return func(yield func(int, error) bool) {
			if time.Sleep(time.Duration(source) * time.Second); source == 0 {
				yield(0, errSource)
			} else if yield(source, nil) {
				yield(-source, nil)
			}
		}
	}
	synctest.Test(t, func(t *testing.T) {
		var items []int
		var lastErr error
		start := time.Now()
		for item, err := range concatenateItems([]int{5, 3, 4, 0, 1}, listSource) {
			items, lastErr = append(items, item), err
		}
		require.Equal(t, []int{5, -5, 3, -3, 4, -4, 0}, items)
		require.ErrorIs(t, lastErr, errSource)
		require.Equal(t, 5*time.Second, time.Since(start))
	})
}
