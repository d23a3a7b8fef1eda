package audit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSeveralSeatsTightenTheTail(t *testing.T) {
	require.InEpsilon(t, JurorTail*JurorTail, GetJurorTail(2), 1e-9)
	require.Less(t, GetJurorTail(21), 1e-8)
}
