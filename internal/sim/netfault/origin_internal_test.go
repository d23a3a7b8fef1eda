package netfault

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuditPortsAvoidTheEphemeralRange(t *testing.T) {
	for portRange, expected := range map[string]int{"32768\t60999\n": 16384, "16384\t32767\n": 32768, "": 16384} {
		require.Equal(t, expected, chooseFirstAuditPort(portRange), "range %q", portRange)
	}
}
