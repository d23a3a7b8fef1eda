package protocol_test

import (
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func FuzzParseText(f *testing.F) {
	for _, seed := range []string{"relay.example.com:7200", "[::1]:1", "quotes/eur", strings.Repeat("aB", 32)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if protocol.ValidateAddress(text) == nil {
			_, _, err := net.SplitHostPort(text)
			require.NoError(t, err)
		}
		if protocol.ValidateName(text) == nil {
			require.False(t, strings.ContainsAny(text, "\x00\n\r\x1b"))
		}
		if hash, err := protocol.ParseHash(text); err == nil {
			require.Equal(t, strings.ToLower(text), hash.String())
		}
		if key, err := identity.ParsePublicKey(text); err == nil {
			require.Equal(t, strings.ToLower(text), key.String())
		}
	})
}
