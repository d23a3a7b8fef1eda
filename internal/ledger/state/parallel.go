package state

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// A scan of all relays or streams mostly waits for memory, and no transaction can overtake it, so it runs on every core. A visit
// writes only to its own records, and its results are used in their order. So no result depends on the cores or on groupSize.

// groupSize records take about a millisecond. Only tests change it.
var groupSize = 2048

// runInParallel calls run with each index below count.
func runInParallel(count int, run func(index int)) {
	var nextIndex atomic.Int64
	runRemaining := func() {
		for index := nextIndex.Add(1) - 1; index < int64(count); index = nextIndex.Add(1) - 1 {
			run(int(index))
		}
	}
	var workers sync.WaitGroup
	for range min(count, runtime.GOMAXPROCS(0)) - 1 {
		workers.Go(runRemaining)
	}
	runRemaining()
	workers.Wait()
}

// collectInParallel concatenates what visit returns for each group of consecutive elements.
func collectInParallel[Element, Result any](elements []Element, visit func(group []Element) []Result) []Result {
	groups := slices.Collect(slices.Chunk(elements, groupSize))
	results := make([][]Result, len(groups))
	runInParallel(len(groups), func(index int) { results[index] = visit(groups[index]) })
	return slices.Concat(results...)
}

// visitInParallel calls visit for each element.
func visitInParallel[Element any](elements []Element, visit func(index int, element Element)) {
	runInParallel((len(elements)+groupSize-1)/groupSize, func(groupIndex int) {
		for index := groupIndex * groupSize; index < min((groupIndex+1)*groupSize, len(elements)); index++ {
			visit(index, elements[index])
		}
	})
}

// selectInParallel returns the elements for which isSelected is true, in order.
func selectInParallel[Element any](elements []Element, isSelected func(Element) bool) []Element {
	return collectInParallel(elements, func(group []Element) []Element {
		return slices.DeleteFunc(slices.Clone(group), func(element Element) bool { return !isSelected(element) })
	})
}
