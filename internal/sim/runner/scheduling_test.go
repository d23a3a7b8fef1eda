package runner

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRelaysYieldOnlyWhereTheyOutnumberSubscriberThreads(t *testing.T) {
	require.Equal(t, 9, getRelayNiceIncrement(182, 24))
	require.Zero(t, getRelayNiceIncrement(6, 8))
	require.Zero(t, getRelayNiceIncrement(6, 0))
}
