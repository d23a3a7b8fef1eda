package dashboard

import (
	"errors"
	"sort"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
)

// queryRetained returns the result of query for those of epochs that the nodes' retention has not passed. firstRetainedEpoch is
// 0 if that is all of them. The error is client.ErrOutOfRange if it is none.
func queryRetained[Result any](
	epochs *apiv1.EpochRange, query func(*apiv1.EpochRange) (Result, error),
) (result Result, firstRetainedEpoch uint64, err error) {
	if result, err = query(epochs); !errors.Is(err, client.ErrOutOfRange) {
		return result, 0, err
	}
	// Each node has its own retention, and only a refusal's text names it.
	firstRetainedEpoch = epochs.FirstEpoch + uint64(sort.Search(int(epochs.LastEpoch-epochs.FirstEpoch), func(offset int) bool {
		epoch := epochs.FirstEpoch + uint64(offset)
		_, err := query(&apiv1.EpochRange{FirstEpoch: epoch, LastEpoch: epoch})
		return !errors.Is(err, client.ErrOutOfRange)
	}))
	result, err = query(&apiv1.EpochRange{FirstEpoch: firstRetainedEpoch, LastEpoch: epochs.LastEpoch})
	return result, firstRetainedEpoch, err
}
