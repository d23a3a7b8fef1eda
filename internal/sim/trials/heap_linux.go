package trials

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// adviseHugePages marks address space and frees it, untouched, for the heap to reuse. The mark is only a hint, so a
// kernel without transparent huge pages is no error.
func adviseHugePages(regionCount, regionSize int) {
	regions := make([][]byte, regionCount)
	for index := range regions {
		regions[index] = make([]byte, regionSize)
		_ = unix.Madvise(regions[index], unix.MADV_HUGEPAGE)
	}
	runtime.KeepAlive(regions)
	runtime.GC()
}
