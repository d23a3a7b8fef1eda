package cli

import (
	"io"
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

func TestDeletedTokenFileLeavesTheLastToken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(path, []byte("first"), 0o600))
	request, err := tokenFileFlag{path}.loadToken(&session{globalFlags: &globalFlags{}, streams: Streams{Error: io.Discard}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte("second"), 0o600))
	for _, changeFile := range []func() error{
		func() error { return nil }, func() error { return os.Truncate(path, 0) }, func() error { return os.Remove(path) },
	} {
		require.NoError(t, changeFile())
		token, err := request.RefreshToken(t.Context())
		require.NoError(t, err)
		require.Equal(t, "second", token)
	}
}
