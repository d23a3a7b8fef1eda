package output_test

import (
	"encoding/json"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/cli/output"
)

func formatList(t *testing.T, format output.Format, records ...output.Record) string {
	var text strings.Builder
	require.NoError(t, output.WriteList(&text, format, output.IterateRecords(records)))
	return text.String()
}

func TestFormatsHaveTheSameFields(t *testing.T) {
	record := output.NewRecord("key", []byte{0xab}).Add("status", apiv1.RelayStatus_RELAY_STATUS_ACTIVE).
		Add("end", output.ConvertTime(1000)).Add("start", output.ConvertTime(0)).Add("amount", uint64(1<<63))
	require.Equal(t, "key  status  end                   start  amount\nab   active  1970-01-01T00:00:01Z  -      9223372036854775808\n",
		formatList(t, output.Text, record))
	require.Equal(t, "key,status,end,start,amount\nab,active,1970-01-01T00:00:01Z,,9223372036854775808\n", formatList(t, output.CSV, record))
	require.Equal(t, `[`+"\n"+`{"key":"ab","status":"active","end":"1970-01-01T00:00:01Z","start":null,"amount":9223372036854775808}`+"\n]\n",
		formatList(t, output.JSON, record))
	require.JSONEq(t, "[]", formatList(t, output.JSON))
}

func TestCSVKeepsFormulasAsText(t *testing.T) {
	for name, expected := range map[string]string{
		"=1+1": "'=1+1", "+1": "'+1", "-1": "'-1", "@A1": "'@A1", " =1": "' =1", "a;=1": "a;'=1", "a=1": "a=1", "<b>": "<b>", `a,"b`: `"a,""b"`,
	} {
		require.Equal(t, "name\n"+expected+"\n", formatList(t, output.CSV, output.NewRecord("name", name)))
	}
}

func FuzzEscapeFormulas(f *testing.F) {
	for _, text := range []string{"=1", "'=1", "''@a", "a;'-1", "' =1", "'a", "'"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		require.Equal(t, text, output.UnescapeFormulas(output.EscapeFormulas(text)))
	})
}

func TestInterruptedJSONListIsInvalid(t *testing.T) {
	var text strings.Builder
	failure := errors.New("ledger unavailable")
	require.ErrorIs(t, output.WriteList(&text, output.JSON, func(yield func(output.Record, error) bool) {
		_ = yield(output.NewRecord("name", strings.Repeat("x", 1<<17)), nil) && yield(nil, failure)
	}), failure)
	require.False(t, json.Valid([]byte(text.String())))
}

// BenchmarkStatementLine writes lines like those of a sponsor's statement, which has 5.76 million a day at full scale.
func BenchmarkStatementLine(b *testing.B) {
	record := output.NewRecord("epoch", uint64(1440)).Add("stream_id", uint32(31_000)).Add("stream_name", "stream-31000").
		Add("amount", uint64(300)).Add("shortfall", uint64(0)).Add("deposit_after", uint64(299_700)).Add("paid_relay_count", uint32(7))
	for format, name := range []string{output.Text: "text", output.JSON: "json", output.CSV: "csv"} {
		b.Run(name, func(b *testing.B) {
			require.NoError(b, output.WriteList(io.Discard, output.Format(format), func(yield func(output.Record, error) bool) {
				for index := 0; index < b.N && yield(record, nil); index++ {
				}
			}))
		})
	}
}
