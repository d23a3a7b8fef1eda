package keyfile

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The fixture holds the key of RFC 8032's first test vector.
const fixturePath, fixturePublicKey = "testdata/key-v1.json", "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"

func TestGenerateWritesPrivateFileAndNeverReplacesOne(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "node.key")
	key, err := Generate(path)
	require.NoError(t, err)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode().Perm())

	_, err = Generate(path)
	require.ErrorIs(t, err, fs.ErrExist)
	require.ErrorIs(t, GenerateSecret(path), fs.ErrExist)
	loaded, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, key.Seed(), loaded.Seed())
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1, "no temporary copy of the key may remain")

	for _, mode := range []fs.FileMode{0o400, 0o440, 0o660} {
		require.NoError(t, os.Chmod(path, mode))
		_, err = Load(path)
		require.NoError(t, err, "mode %#o", mode)
	}
	for _, mode := range []fs.FileMode{0o644, 0o602} {
		require.NoError(t, os.Chmod(path, mode))
		_, err = Load(path)
		require.ErrorContains(t, err, "chmod 600", "mode %#o", mode)
	}
}

func TestVersion1FileOpensAndDamageIsNamed(t *testing.T) {
	content, err := os.ReadFile(fixturePath)
	require.NoError(t, err)
	key, err := decodeKey(content)
	require.NoError(t, err)
	require.Equal(t, fixturePublicKey, key.Public().String())

	for expected, change := range map[string][2]string{
		"the file is damaged":  {"9d61", "9d62"},
		"seed is not 64":       {"9d61", ""},
		"format_version is 2":  {": 1", ": 2"},
		"content is not a key": {"{", ""},
	} {
		_, err := decodeKey([]byte(strings.Replace(string(content), change[0], change[1], 1)))
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "b19deffd", "an error must not reveal the seed")
	}
}

func FuzzDecodeKey(f *testing.F) {
	content, err := os.ReadFile(fixturePath)
	require.NoError(f, err)
	f.Add(content)
	f.Fuzz(func(_ *testing.T, content []byte) { _, _ = decodeKey(content) })
}

func TestSecretWithAByteOrderMarkIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	for _, content := range []string{"\xef\xbb\xbfab\r\n", "\xff\xfea\x00b\x00", "\xfe\xff\x00a\x00b"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := LoadSecret(path)
		require.ErrorContains(t, err, "byte order mark")
	}
}
