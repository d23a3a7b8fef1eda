package role

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPublisherThatLearnsOfTheLaunchLateSkipsNothing(t *testing.T) {
	require.Equal(t, -3, getFirstSecond(-3500*time.Millisecond, false))
	require.Equal(t, 0, getFirstSecond(1500*time.Millisecond, false))
	require.Equal(t, 2, getFirstSecond(1500*time.Millisecond, true))
}
