package subscribercore

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/wire"
)

// vectorRandom is every result of Config.Random in a vector.
const vectorRandom = 0.5

var update = flag.Bool("update", false, "rewrite the test vectors")

// requireVector compares the model's steps with a file in the format of testdata/README.md.
func requireVector(t *testing.T, name string, m *model) {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	require.NoError(t, encoder.Encode(encodeValue(Config{Mode: m.core.config.Mode, HasLiveBackup: m.core.config.HasLiveBackup})))
	for _, step := range m.steps {
		require.NoError(t, encoder.Encode(struct {
			Now     any    `json:"now"`
			Event   any    `json:"event"`
			Actions any    `json:"actions"`
			WakeAt  any    `json:"wakeAt"`
			Status  Status `json:"status"`
		}{encodeValue(step.at), encodeValue(step.event), encodeValue(step.actions), encodeValue(step.wakeAt), step.status}))
	}
	path := filepath.Join("testdata", name+".jsonl")
	if *update {
		require.NoError(t, os.WriteFile(path, encoded.Bytes(), 0o644))
	}
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, string(expected), encoded.String())
}

func encodeValue(value any) any {
	switch typed := value.(type) {
	case time.Time:
		return max(typed.UnixMicro(), 0)
	case time.Duration:
		return typed.Microseconds()
	case protocol.Sequence, wire.RunID:
		return strconv.FormatUint(reflect.ValueOf(value).Uint(), 10)
	case wire.Frame:
		return len(typed)
	}
	switch reflected := reflect.ValueOf(value); reflected.Kind() {
	case reflect.Pointer:
		return encodeValue(reflected.Elem().Interface())
	case reflect.Struct:
		fields := map[string]any{}
		for field, fieldValue := range reflected.Fields() {
			if !fieldValue.IsZero() {
				fields[strings.ToLower(field.Name[:1])+field.Name[1:]] = encodeValue(fieldValue.Interface())
			}
		}
		return fields
	case reflect.Slice:
		elements := make([]any, reflected.Len())
		for index := range elements {
			elements[index] = encodeValue(reflected.Index(index).Interface())
		}
		return elements
	default:
		return value
	}
}
