package config

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

type testFlags struct {
	Config  Path          `env:"TEST_CONFIG" default:""`
	NodeKey string        `type:"path" env:"TEST_NODE_KEY"`
	Members []string      `type:"path" env:"TEST_MEMBERS"`
	Timeout time.Duration `env:"TEST_TIMEOUT" default:"30s"`
	Limit   uint32        `env:"TEST_LIMIT" default:"1"`
	Public  bool          `env:"TEST_PUBLIC"`
	Amount  uint64
}

func parseWithFile(t *testing.T, content string, arguments ...string) (flags testFlags, directory string, err error) {
	directory = t.TempDir()
	path := filepath.Join(directory, "test.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	t.Setenv("TEST_CONFIG", path)
	_, err = kong.Must(&flags, ListMappers()...).Parse(arguments)
	return flags, directory, err
}

func TestFlagOverridesEnvironmentOverridesFile(t *testing.T) {
	requireLimit := func(expected uint32, content string, arguments ...string) {
		flags, _, err := parseWithFile(t, content, arguments...)
		require.NoError(t, err)
		require.Equal(t, expected, flags.Limit)
	}
	requireLimit(1, "")
	requireLimit(2, "limit = 2")
	t.Setenv("TEST_LIMIT", "3")
	requireLimit(3, "limit = 2")
	requireLimit(4, "limit = 2", "--limit=4")
}

func TestFileAsEditorsSaveIt(t *testing.T) {
	const clean = "node_key = 'keys/node.key'\r\nmembers = ['a,b.json', '/c.json']\r\nTimeout = \"5s\"\r\npublic = true"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	for _, content := range []string{clean, "\ufeff" + clean, utf16} {
		flags, directory, err := parseWithFile(t, content)
		require.NoError(t, err)
		require.Equal(t, filepath.Join(directory, "keys/node.key"), flags.NodeKey)
		require.Equal(t, []string{filepath.Join(directory, "a,b.json"), "/c.json"}, flags.Members)
		require.Equal(t, 5*time.Second, flags.Timeout)
		require.True(t, flags.Public)
	}
}

func TestErrorNamesLineAndCause(t *testing.T) {
	for content, expected := range map[string]string{
		"\nnode-key = 'a'":              `line 2: unknown key "node-key", expected node_key`,
		"amount = 5":                    `line 1: unknown key "amount"`,
		"[relay]\nlimit = 1":            `line 1: unknown key "relay"`,
		"\n\npublic = 'false'":          `line 3, "public = 'false'": public expects true or false`,
		"timeout = 30":                  `line 1, "timeout = 30": timeout expects a duration`,
		"timeout = '30'":                `--timeout: expected a duration with the unit ms, s, m or h, such as 30s or 24h, but got "30"`,
		"limit = -1":                    `line 1, "limit = -1": limit expects a whole number from 0 to 4294967295`,
		"node_key = node.key":           `line 1, "node_key = node.key": node_key expects a path in quotes`,
		"limit: 5":                      `line 1, "limit: 5": expected '=' after key; expected key = value`,
		"limit = 1\nlimit = 2":          `line 2, "limit = 2": key limit is already defined`,
		"public = false\nPublic = true": `public is set twice`,
	} {
		_, _, err := parseWithFile(t, content)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzDecodeValues(f *testing.F) {
	settings := ListSettings(kong.Must(new(testFlags)).Model)
	f.Add([]byte("node_key = 'a'\nmembers = ['b']\ntimeout = '1s'\nlimit = 2\npublic = true"))
	f.Fuzz(func(_ *testing.T, content []byte) { _, _ = decodeValues(content, "/etc", settings) })
}
