package output

import (
	"bufio"
	"encoding/csv"
	"io"
	"iter"
	"unicode/utf8"
)

const (
	// alignedRowCount is how many rows a text table buffers to align them.
	alignedRowCount = 50_000
	columnGap       = 2
)

// IterateRecords adapts a slice for WriteList.
func IterateRecords(records []Record) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for _, record := range records {
			if !yield(record, nil) {
				return
			}
		}
	}
}

// WriteList streams records that all have the same fields, in bounded memory, and retains none of them. After an error
// from records the output is incomplete, and a JSON array is left open so that it cannot be mistaken for a whole one.
func WriteList(writer io.Writer, format Format, records iter.Seq2[Record, error]) error {
	buffered := bufio.NewWriterSize(writer, 64<<10)
	write := map[Format]func(io.Writer, iter.Seq2[Record, error]) error{Text: writeTextList, JSON: writeJSONList, CSV: writeCSVList}[format]
	if err := write(buffered, records); err != nil {
		return err
	}
	return buffered.Flush()
}

func writeJSONList(writer io.Writer, records iter.Seq2[Record, error]) error {
	line, separator := []byte("["), "\n"
	for record, err := range records {
		if err != nil {
			return err
		}
		if line, err = record.appendJSON(append(line, separator...)); err != nil {
			return err
		}
		if _, err := writer.Write(line); err != nil {
			return err
		}
		line, separator = line[:0], ",\n"
	}
	_, err := writer.Write(append(line, "\n]\n"...))
	return err
}

// writeRows passes writeRow a header, taken from the first record, and then the cells of each record.
func writeRows(records iter.Seq2[Record, error], formatCell func(any) string, writeRow func([]string) error) error {
	var cells []string
	for record, err := range records {
		if err != nil {
			return err
		}
		if cells == nil {
			for _, field := range record {
				cells = append(cells, field.Name)
			}
			if err := writeRow(cells); err != nil {
				return err
			}
		}
		for index, field := range record {
			cells[index] = formatCell(field.Value)
		}
		if err := writeRow(cells); err != nil {
			return err
		}
	}
	return nil
}

// textTable aligns rows of equal length. text/tabwriter takes several times as long, which matters for a statement.
type textTable struct {
	cells  []string
	widths []int
}

func (t *textTable) addRow(cells ...string) {
	if t.widths == nil {
		t.widths = make([]int, len(cells))
	}
	for column, cell := range cells {
		t.widths[column] = max(t.widths[column], utf8.RuneCountInString(cell))
	}
	t.cells = append(t.cells, cells...)
}

func (t *textTable) flushRows(writer io.Writer) error {
	var line []byte
	for rest := t.cells; len(rest) > 0; rest = rest[len(t.widths):] {
		padding := 0
		for column, width := range t.widths {
			for range padding {
				line = append(line, ' ')
			}
			line, padding = append(line, rest[column]...), width+columnGap-utf8.RuneCountInString(rest[column])
		}
		line = append(line, '\n')
		if _, err := writer.Write(line); err != nil {
			return err
		}
		line = line[:0]
	}
	t.cells = t.cells[:0]
	return nil
}

func writeTextList(writer io.Writer, records iter.Seq2[Record, error]) error {
	var table textTable
	err := writeRows(records, formatText, func(cells []string) error {
		if table.addRow(cells...); len(table.cells) >= alignedRowCount*len(cells) {
			return table.flushRows(writer)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return table.flushRows(writer)
}

func writeCSVList(writer io.Writer, records iter.Seq2[Record, error]) error {
	table := csv.NewWriter(writer)
	if err := writeRows(records, formatCSV, table.Write); err != nil {
		return err
	}
	table.Flush()
	return table.Error()
}

func formatCSV(value any) string {
	value = normalizeValue(value)
	if text, isText := value.(string); isText {
		return EscapeFormulas(text)
	}
	return formatValue(value)
}
