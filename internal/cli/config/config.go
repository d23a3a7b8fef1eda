// Package config reads the TOML configuration file of the streamjury command.
//
// A setting is a command-line flag with an environment variable. Its key in the file is the flag's name with
// underscores, so each setting is declared and documented once. A flag overrides the variable, and the variable
// overrides the file.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/pelletier/go-toml/v2"

	"github.com/streamjury/streamjury/internal/platform/inputfile"
)

const maxFileSize = 1 << 20

// Path is the type of the flag that names the configuration file.
type Path string

// BeforeResolve is the kong hook that makes the file a source of flag values.
func (Path) BeforeResolve(parser *kong.Kong, context *kong.Context, trace *kong.Path) error {
	path := string(context.FlagValue(trace.Flag).(Path))
	if path == "" {
		return nil
	}
	values, err := readFile(path, ListSettings(parser.Model))
	if err != nil {
		return fmt.Errorf("configuration file %s: %w", path, err)
	}
	context.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		if !isSetting(flag) {
			return nil, nil
		}
		if _, isOverridden := os.LookupEnv(flag.Envs[0]); isOverridden {
			return nil, nil
		}
		return values[GetKey(flag)], nil
	}))
	return nil
}

func isSetting(flag *kong.Flag) bool {
	return len(flag.Envs) > 0 && flag.Target.Type() != reflect.TypeFor[Path]()
}

// GetKey returns a setting's key in the file.
func GetKey(flag *kong.Flag) string { return strings.ReplaceAll(flag.Name, "-", "_") }

// ListSettings returns the settings of every command, by key. One file may serve several commands.
func ListSettings(application *kong.Application) map[string]*kong.Flag {
	settings := make(map[string]*kong.Flag)
	_ = kong.Visit(application, func(node kong.Visitable, next kong.Next) error {
		if flag, isFlag := node.(*kong.Flag); isFlag && isSetting(flag) {
			settings[GetKey(flag)] = flag
		}
		return next(nil)
	})
	return settings
}

// KeepEmptyPaths makes an empty path setting unset. kong expands one to the working directory unless its flag has a default.
func KeepEmptyPaths(parser *kong.Kong) error {
	return kong.Visit(parser.Model, func(node kong.Visitable, next kong.Next) error {
		if flag, isFlag := node.(*kong.Flag); isFlag && isSetting(flag) && flag.Tag.Type == "path" {
			flag.HasDefault = true
		}
		return next(nil)
	})
}

func readFile(path string, settings map[string]*kong.Flag) (map[string]any, error) {
	content, err := inputfile.Read(path, maxFileSize)
	if err != nil {
		return nil, err
	}
	return decodeValues(content, filepath.Dir(path), settings)
}

// decodeValues decodes into a struct with a field for each setting, so that an unknown key or a wrong type is
// reported with its line. A relative path in a value is taken from directory.
func decodeValues(content []byte, directory string, settings map[string]*kong.Flag) (map[string]any, error) {
	keys := slices.Sorted(maps.Keys(settings))
	fields := make([]reflect.StructField, len(keys))
	for index, key := range keys {
		fieldType := settings[key].Target.Type()
		if fieldType == durationType {
			fieldType = reflect.TypeFor[string]() // A bare number would be taken as nanoseconds.
		}
		fields[index] = reflect.StructField{
			Name: fmt.Sprint("Setting", index), Type: reflect.PointerTo(fieldType), Tag: reflect.StructTag(fmt.Sprintf("toml:%q", key)),
		}
	}
	decoded := reflect.New(reflect.StructOf(fields))
	if err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(decoded.Interface()); err != nil {
		return nil, describeError(err, content, settings)
	}
	if err := checkLetterCase(content); err != nil {
		return nil, err
	}
	values := make(map[string]any)
	for index, key := range keys {
		if field := decoded.Elem().Field(index); !field.IsNil() {
			values[key] = convertValue(field.Elem().Interface(), settings[key], directory)
		}
	}
	return values, nil
}

// checkLetterCase refuses keys that differ only in letter case, of which the decoder would silently keep the last.
func checkLetterCase(content []byte) error {
	var document map[string]any
	if err := toml.Unmarshal(content, &document); err != nil {
		return err
	}
	seen := make(map[string]bool, len(document))
	for key := range document {
		if key = strings.ToLower(key); seen[key] {
			return fmt.Errorf("%s is set twice, in different letter cases", key)
		}
		seen[key] = true
	}
	return nil
}

// convertValue returns value in a form that kong's mappers accept.
func convertValue(value any, flag *kong.Flag, directory string) any {
	if list := reflect.ValueOf(value); list.Kind() == reflect.Slice {
		elements := make([]any, list.Len())
		for index := range elements {
			if elements[index] = list.Index(index).Interface(); list.Index(index).Kind() == reflect.String {
				elements[index] = convertValue(elements[index], flag, directory)
			}
		}
		return elements
	}
	switch value := value.(type) {
	case string:
		if flag.Tag.Type == "path" && value != "" && !filepath.IsAbs(value) && !strings.HasPrefix(value, "~/") {
			return filepath.Join(directory, value)
		}
		return value
	case bool:
		return value
	}
	return fmt.Sprint(value)
}

// findSimilarKey returns the key of settings that differs from key only in separators and letter case, or "".
func findSimilarKey(key string, settings map[string]*kong.Flag) string {
	removeSeparators := strings.NewReplacer("_", "", "-", "", ".", "", " ", "").Replace
	for candidate := range settings {
		if strings.EqualFold(removeSeparators(candidate), removeSeparators(strings.TrimPrefix(key, "STREAMJURY_"))) {
			return candidate
		}
	}
	return ""
}

func describeError(err error, content []byte, settings map[string]*kong.Flag) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		key := strings.Join(unknown.Errors[0].Key(), ".")
		if similarKey := findSimilarKey(key, settings); similarKey != "" {
			return fmt.Errorf("line %d: unknown key %q, expected %s", line, key, similarKey)
		}
		return fmt.Errorf("line %d: unknown key %q; docs/configuration.md lists the keys, and the file has no [sections]", line, key)
	}
	invalid, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return err
	}
	line, _ := invalid.Position()
	lines := strings.Split(string(content), "\n")
	text := strings.TrimSpace(lines[min(max(line, 1), len(lines))-1])
	cause := strings.TrimPrefix(invalid.Error(), "toml: ")
	// A syntax error has no key, and an element of a list can be on a later line than its key.
	writtenKey, _, hasValue := strings.Cut(text, "=")
	flag := settings[strings.ToLower(cmp.Or(strings.Join(invalid.Key(), "."), strings.TrimSpace(writtenKey)))]
	switch {
	case strings.Contains(cause, "already defined"):
	case flag != nil:
		cause = fmt.Sprintf("%s expects %s", GetKey(flag), describeExpectedForm(flag))
	case !hasValue:
		cause += `; expected key = value, or a comment after #`
	}
	return fmt.Errorf("line %d, %.100q: %s", line, text, cause)
}
