package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokenFileIsReadAsEditorsSaveItAndIsBounded(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	for _, content := range []string{"a.b", " a.b\r\n", "\xef\xbb\xbfa.b\n", "\xff\xfea\x00.\x00b\x00"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		token, err := readTokenFile(path)
		require.NoError(t, err)
		require.Equal(t, "a.b", token)
	}
	require.NoError(t, os.Truncate(path, 8<<30))
	_, err := readTokenFile(path)
	require.ErrorContains(t, err, "limit of 65536 bytes")
}
