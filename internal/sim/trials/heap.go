package trials

import "runtime/debug"

const (
	// runHeapSize is about the peak heap of one full-scale run at gcPercent.
	runHeapSize = 3 << 29
	gcPercent   = 300
)

// TuneHeap trades memory for processor time in the whole process. A run mostly waits for cache and TLB misses.
func TuneHeap(workerCount int) {
	debug.SetGCPercent(gcPercent)
	adviseHugePages(1+workerCount, runHeapSize) // One region holds the shared traffic.
}
