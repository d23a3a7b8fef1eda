package cli

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/cli/config"
)

var updateReferences = flag.Bool("update", false, "rewrite the generated parts of the references in docs/")

const generatedMarker = "<!-- The rest is generated: go test ./internal/cli -run Reference -update -->\n"

func checkReference(t *testing.T, name, generated string) {
	path := filepath.Join("../../docs", name)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	introduction, _, found := strings.Cut(string(content), generatedMarker)
	require.True(t, found)
	expected := introduction + generatedMarker + generated
	if *updateReferences {
		require.NoError(t, os.WriteFile(path, []byte(expected), 0o644))
		return
	}
	require.Equal(t, expected, string(content), "run go test ./internal/cli -run Reference -update")
}

func describeFlag(value *kong.Value) string {
	if value.Default != "" {
		return fmt.Sprintf("%s The default is `%s`.", value.Help, value.Default)
	}
	return value.Help
}

func TestCommandReferenceIsCurrent(t *testing.T) {
	var text strings.Builder
	for _, command := range newParser(new(rootCommand), Streams{}).Model.Leaves(true) {
		fmt.Fprintf(&text, "\n## %s\n\n%s\n\n```text\nstreamjury %s\n```\n", command.Path(), command.Help, command.Summary())
		var rows, settings []string
		for _, argument := range command.Positional {
			rows = append(rows, fmt.Sprintf("| `%s` | %s |\n", argument.Summary(), argument.Help))
		}
		for _, option := range command.Flags {
			if len(option.Envs) > 0 {
				settings = append(settings, "`"+config.GetKey(option)+"`")
			} else {
				rows = append(rows, fmt.Sprintf("| `--%s` | %s |\n", option.Name, describeFlag(option.Value)))
			}
		}
		if len(rows) > 0 {
			fmt.Fprintf(&text, "\n| Argument | Meaning |\n|---|---|\n%s", strings.Join(rows, ""))
		}
		if len(settings) > 0 {
			fmt.Fprintf(&text, "\nSettings: %s.\n", strings.Join(settings, ", "))
		}
	}
	checkReference(t, "cli.md", text.String())
}

func TestConfigurationReferenceIsCurrent(t *testing.T) {
	model := newParser(new(rootCommand), Streams{}).Model
	settings := config.ListSettings(model)
	var text strings.Builder
	text.WriteString("\n| Key | Commands | Meaning |\n|---|---|---|\n")
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		var groups []string
		for _, command := range model.Leaves(true) {
			for _, option := range command.Flags {
				if len(option.Envs) > 0 && config.GetKey(option) == key {
					require.Equal(t, settings[key].Help, option.Help, "one key must have one meaning")
					groups = append(groups, strings.Fields(command.Path())[0])
				}
			}
		}
		if len(groups) == 0 {
			groups = []string{"all"}
		}
		require.Equal(t, []string{"STREAMJURY_" + strings.ToUpper(key)}, settings[key].Envs)
		fmt.Fprintf(&text, "| `%s` | %s | %s |\n", key, strings.Join(slices.Compact(groups), ", "), describeFlag(settings[key].Value))
	}
	checkReference(t, "configuration.md", text.String())
}

func TestExampleConfigurationsParse(t *testing.T) {
	for _, command := range [][]string{{"ledger", "run"}, {"relay", "run"}, {"sponsor", "run"}, {"gateway"}} {
		content, err := os.ReadFile("../../deploy/config/" + command[0] + ".toml")
		require.NoError(t, err)
		uncommented := regexp.MustCompile(`(?m)^# (\w+ = )`).ReplaceAll(content, []byte("$1"))
		path := filepath.Join(t.TempDir(), "example.toml")
		require.NoError(t, os.WriteFile(path, uncommented, 0o600))
		_, err = newParser(new(rootCommand), Streams{}).Parse(append(command, "--config", path))
		require.NoError(t, err)
	}
}
