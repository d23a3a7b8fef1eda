// Package streamlist reads a sponsor's list of streams from CSV, as people and spreadsheets save it. A file either
// gives the same orders as its clean form, or an error with the line and the cause.
package streamlist

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
)

// MaxFileSize holds several hundred thousand rows with every column.
const MaxFileSize = 64 << 20

// Parse returns one order for each row. An optional column that is missing or empty takes its value from defaults.
// Each name keeps the file's Unicode form; its normalized form is valid and unique.
func Parse(content []byte, defaults *apiv1.StreamSettings) (orders []*apiv1.StreamOrder, warnings []string, err error) {
	content = bytes.ReplaceAll(bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	lineNumber := 0
	for line := range bytes.Lines(content) {
		if lineNumber++; !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0 {
			return nil, nil, fmt.Errorf("line %d is not UTF-8 text; save the file with the type \"CSV UTF-8\"", lineNumber)
		}
	}
	layout, body, err := findHeader(content)
	if err != nil {
		return nil, nil, err
	}
	layout.cellCount = min(layout.cellCount, findMinCellCount(body))
	orders, err = parseRows(layout, body, defaults)
	return orders, layout.warnings, err
}

func parseRows(layout *layout, body []byte, defaults *apiv1.StreamSettings) ([]*apiv1.StreamOrder, error) {
	var orders []*apiv1.StreamOrder
	var amountRows []amountRow
	lineByName, previousLine := make(map[string]int), layout.line
	rows := newRowReader(body, layout.separator)
	for {
		cells, err := rows.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("line %d: %w", layout.line+malformed.StartLine, malformed.Err)
		}
		if strings.TrimSpace(strings.Join(cells, "")) == "" {
			continue
		}
		line, _ := rows.FieldPos(0)
		line += layout.line
		order, err := layout.parseRow(cells, defaults)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		if firstLine, exists := lineByName[order.Settings.Name]; exists {
			return nil, fmt.Errorf("line %d: name %q is already on line %d", line, order.Settings.Name, firstLine)
		}
		lineByName[order.Settings.Name] = line
		order.Settings.Name = parseName(cells[slices.Index(layout.columns, nameColumn)])
		orders = append(orders, order)
		amountRows = append(amountRows, amountRow{SumRow{line, order.Settings.Name}, amounts{order.Settings.PayPerEpoch, order.TotalFunding}, line > previousLine+1})
		previousLine, _ = rows.FieldPos(len(cells) - 1)
		previousLine += layout.line + strings.Count(cells[len(cells)-1], "\n")
	}
	if len(orders) == 0 {
		return nil, fmt.Errorf("line %d: no stream follows the header", layout.line)
	}
	return orders, checkSumRows(amountRows)
}

// NormalizeName returns the NFC form of a stream name. macOS saves accents in another form, which looks the same
// and would make a repeated import create and fund the stream again.
func NormalizeName(name string) string { return norm.NFC.String(name) }

func newRowReader(content []byte, separator rune) *csv.Reader {
	rows := csv.NewReader(bytes.NewReader(content))
	rows.Comma, rows.FieldsPerRecord, rows.ReuseRecord, rows.TrimLeadingSpace = separator, -1, true, separator != '\t'
	return rows
}

func (l *layout) parseRow(cells []string, defaults *apiv1.StreamSettings) (*apiv1.StreamOrder, error) {
	order := &apiv1.StreamOrder{Settings: defaults.CloneVT()}
	for index := range max(len(cells), len(l.columns)) {
		var text string
		if index < len(cells) {
			text = strings.TrimSpace(cells[index])
		}
		if index >= len(l.columns) {
			if text != "" {
				return nil, fmt.Errorf("value %.40q is beyond the header's %d columns; quote a value that contains %q", text, len(l.columns), l.separator)
			}
			continue
		}
		switch column := l.columns[index]; {
		case column == nil:
		case text == "" && column.isRequired:
			return nil, fmt.Errorf("%s is empty", column.name)
		case text != "":
			if err := column.assign(order, cell{text, l.separator}); err != nil {
				return nil, fmt.Errorf("%s: %w", column.name, err)
			}
		}
	}
	if err := l.checkSplitNumbers(cells, order); err != nil {
		return nil, err
	}
	if name := strings.ToLower(strings.TrimSuffix(order.Settings.Name, ":")); name == "total" || name == "totals" || name == "grand total" || name == "sum" {
		return nil, fmt.Errorf("name %q looks like a spreadsheet's totals row; delete the row, or create that stream with `stream create`", order.Settings.Name)
	}
	if len(order.Settings.PublisherKey) == 0 {
		return nil, errors.New("publisher_key is missing; add that column, or pass --publisher or --publisher-key")
	}
	return order, state.ValidateStreamSettings(order.Settings)
}

// findMinCellCount returns the number of cells in the shortest row of a comma-separated body, blank rows aside.
func findMinCellCount(body []byte) int {
	rows, cellCount := newRowReader(body, ','), math.MaxInt
	for cells, err := rows.Read(); err == nil; cells, err = rows.Read() {
		if strings.TrimSpace(strings.Join(cells, "")) != "" {
			cellCount = min(cellCount, len(cells))
		}
	}
	return cellCount
}
