package wire

import "time"

// After BurstBatchCount consecutive batches that are each less than BurstInterval apart, a publisher sends its next
// signed frame within BurstInterval. A subscriber can then tell the end of a burst from a relay that has gone silent.
const (
	BurstBatchCount = 16
	BurstInterval   = 250 * time.Millisecond
)
