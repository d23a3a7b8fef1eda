// Package output prints a command's results as aligned text, JSON or CSV, with the same fields in each.
package output

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// Format selects an encoding.
type Format int

// The formats. CSV applies to lists only.
const (
	Text Format = iota
	JSON
	CSV
)

// Field is a named value. Bytes print as hexadecimal, protobuf enums as short lower-case names, and times in
// RFC 3339. A nil value is absent. A []Record value nests.
type Field struct {
	Name  string
	Value any
}

// Record is an ordered list of fields.
type Record []Field

// Add returns the record with one more field.
func (r Record) Add(name string, value any) Record { return append(r, Field{name, value}) }

// NewRecord returns a record with its first field.
func NewRecord(name string, value any) Record { return append(make(Record, 0, 16), Field{name, value}) }

// ConvertTime returns the field value of a time in Unix milliseconds; 0 is absent.
func ConvertTime(timeMs int64) any {
	if timeMs == 0 {
		return nil
	}
	return time.UnixMilli(timeMs)
}

// ConvertExactTime is ConvertTime with milliseconds, for a time that bounds a period or must be compared with such a bound.
func ConvertExactTime(timeMs int64) any {
	if timeMs == 0 {
		return nil
	}
	return time.UnixMilli(timeMs).UTC().Format("2006-01-02T15:04:05.000Z07:00")
}

// GetEnumName returns "active" for RELAY_STATUS_ACTIVE, and "" for the zero value.
func GetEnumName(value protoreflect.Enum) string {
	values := value.Descriptor().Values()
	described := values.ByNumber(value.Number())
	if described == nil {
		return fmt.Sprint(int32(value.Number()))
	}
	prefix := strings.TrimSuffix(string(values.Get(0).Name()), "UNSPECIFIED")
	return strings.TrimPrefix(strings.ToLower(strings.TrimPrefix(string(described.Name()), prefix)), "unspecified")
}

func normalizeValue(value any) any {
	switch value := value.(type) {
	case uint64, uint32, int64, bool, string: // The most frequent types skip the searches for methods.
	case *big.Int: // A number, although it is a Stringer.
	case []byte:
		return hex.EncodeToString(value)
	case protoreflect.Enum:
		if value.Number() == 0 {
			return nil
		}
		return GetEnumName(value)
	case time.Time:
		return value.UTC().Format(time.RFC3339)
	case fmt.Stringer:
		return value.String()
	}
	return value
}

// MarshalJSON implements json.Marshaler and keeps the order of the fields.
func (r Record) MarshalJSON() ([]byte, error) { return r.appendJSON(nil) }

func (r Record) appendJSON(encoded []byte) ([]byte, error) {
	encoded = append(encoded, '{')
	for _, field := range r {
		// Field names are identifiers from the source code, so they need no escaping.
		encoded = append(append(append(encoded, '"'), field.Name...), `":`...)
		switch value := normalizeValue(field.Value).(type) {
		case uint64:
			encoded = strconv.AppendUint(encoded, value, 10)
		case uint32:
			encoded = strconv.AppendUint(encoded, uint64(value), 10)
		default:
			text, err := json.Marshal(value)
			if err != nil {
				return nil, err
			}
			encoded = append(encoded, text...)
		}
		encoded = append(encoded, ',')
	}
	return append(bytes.TrimSuffix(encoded, []byte(",")), '}'), nil
}

// WriteRecord writes one record as a JSON object, or as text with a field on each line.
func WriteRecord(writer io.Writer, format Format, record Record) error {
	if format == JSON {
		encoder := json.NewEncoder(writer)
		encoder.SetIndent("", "  ")
		return encoder.Encode(record)
	}
	var table textTable
	var nested Record
	for _, field := range record {
		if _, isList := field.Value.([]Record); isList {
			nested = append(nested, field)
		} else {
			table.addRow(field.Name, formatText(field.Value))
		}
	}
	if err := table.flushRows(writer); err != nil {
		return err
	}
	for _, field := range nested {
		if records := field.Value.([]Record); len(records) > 0 {
			fmt.Fprintf(writer, "\n%s:\n", field.Name)
			if err := writeTextList(writer, IterateRecords(records)); err != nil {
				return err
			}
		}
	}
	return nil
}

func formatText(value any) string { return cmp.Or(formatValue(normalizeValue(value)), "-") }

// formatValue takes a normalized value.
func formatValue(value any) string {
	switch value := value.(type) {
	case nil:
		return ""
	case string:
		return value
	case uint64:
		return strconv.FormatUint(value, 10)
	case uint32:
		return strconv.FormatUint(uint64(value), 10)
	case int64:
		return strconv.FormatInt(value, 10)
	case bool:
		return strconv.FormatBool(value)
	}
	return fmt.Sprint(value)
}
