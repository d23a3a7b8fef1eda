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
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// vectorRandom is every result of Config.Random in a vector.
const vectorRandom = 0.5

var (
	update          = flag.Bool("update", false, "rewrite the test vectors")
	vectorDirectory = flag.String("vector-directory", "", "write a vector of random faults for each seed to this directory")
)

// `make test-browser` replays these vectors, which are too large to commit.
func TestWriteRandomVectors(t *testing.T) {
	if *vectorDirectory == "" {
		t.Skip("requires -vector-directory")
	}
	require.NoError(t, os.MkdirAll(*vectorDirectory, 0o755))
	for seed := range *seedCount {
		m := newModel(t, seed, 1+int(seed%6)) // With seven relays a delay has a fraction of a microsecond.
		m.runRandomFaults(m.relays[m.random.IntN(len(m.relays))], m.random.IntN(2) == 0, Config{})
		m.requireDelivery()
		m.step(Event{Kind: EventClose})
		path := filepath.Join(*vectorDirectory, "seed_"+strconv.FormatUint(seed, 10)+".jsonl")
		require.NoError(t, os.WriteFile(path, encodeVector(t, m), 0o644))
	}
}

// encodeVector returns the model's steps in the format of testdata/README.md.
func encodeVector(t *testing.T, m *model) []byte {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	require.NoError(t, encoder.Encode(encodeValue(Config{Mode: m.core.config.Mode, HasLiveBackup: m.core.config.HasLiveBackup})))
	for _, step := range m.steps {
		require.NoError(t, encoder.Encode(struct {
			Now               any    `json:"now"`
			Event             any    `json:"event"`
			Actions           any    `json:"actions"`
			WakeAt            any    `json:"wakeAt"`
			Status            Status `json:"status"`
			SubscriptionIndex int    `json:"subscriptionIndex,omitempty"`
		}{encodeValue(step.at), encodeValue(step.event), encodeValue(step.actions), encodeValue(step.wakeAt), step.status, step.subscriptionIndex}))
	}
	return encoded.Bytes()
}

func requireVector(t *testing.T, name string, m *model) {
	path, actual := filepath.Join("testdata", name+".jsonl"), encodeVector(t, m)
	if *update {
		require.NoError(t, os.WriteFile(path, actual, 0o644))
	}
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, string(expected), string(actual))
}

func encodeValue(value any) any {
	switch typed := value.(type) {
	case time.Time:
		return max(typed.UnixMicro(), 0)
	case time.Duration:
		return typed.Microseconds()
	case protocol.Sequence, wire.Generation, wire.RunID, payloadkey.ID:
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
