package streamlist

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"

	"github.com/agnivade/levenshtein"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// maxHeaderLine bounds the title lines that may precede the header.
const maxHeaderLine = 50

type column struct {
	name       string
	isRequired bool
	assign     func(*apiv1.StreamOrder, cell) error
}

func newIntegerColumn(name string, isRequired bool, limit uint64, assign func(*apiv1.StreamOrder, uint64)) *column {
	return &column{name, isRequired, func(order *apiv1.StreamOrder, value cell) error {
		number, err := value.parseInteger()
		if err == nil && number > limit {
			return fmt.Errorf("%d is above the limit of %d", number, limit)
		}
		assign(order, number)
		return err
	}}
}

func parseName(text string) string { return output.UnescapeFormulas(strings.TrimSpace(text)) }

var nameColumn = &column{"name", true, func(order *apiv1.StreamOrder, value cell) error {
	order.Settings.Name = NormalizeName(parseName(value.text))
	return nil
}}

var knownColumns = []*column{
	nameColumn,
	newIntegerColumn("pay_per_epoch", true, math.MaxInt64, func(o *apiv1.StreamOrder, n uint64) { o.Settings.PayPerEpoch = n }),
	newIntegerColumn("funding", true, math.MaxInt64, func(o *apiv1.StreamOrder, n uint64) { o.TotalFunding = n }),
	newIntegerColumn("relay_count", false, math.MaxUint32, func(o *apiv1.StreamOrder, n uint64) { o.Settings.RelayCount = uint32(n) }),
	newIntegerColumn("min_relay_stake", false, math.MaxInt64, func(o *apiv1.StreamOrder, n uint64) { o.Settings.MinRelayStake = n }),
	newIntegerColumn("deadline_ms", false, math.MaxInt64, func(o *apiv1.StreamOrder, n uint64) { o.Settings.DeadlineMs = int64(n) }),
	newIntegerColumn("expected_deliveries_per_epoch", false, math.MaxInt64,
		func(o *apiv1.StreamOrder, n uint64) { o.Settings.ExpectedDeliveriesPerEpoch = n }),
	newIntegerColumn("declared_messages_per_s", false, math.MaxUint32,
		func(o *apiv1.StreamOrder, n uint64) { o.Settings.DeclaredMessagesPerS = uint32(n) }),
	{"publisher_key", false, func(order *apiv1.StreamOrder, value cell) error {
		key, err := identity.ParsePublicKey(value.text)
		order.Settings.PublisherKey = key.Bytes()
		return err
	}},
}

// ignoredTitles name the columns that may hold anything.
var ignoredTitles = []string{"", "note", "notes", "comment", "comments", "description"}

// newUnknownColumn ignores text, and warns once about a number or a key. It refuses those when the title resembles that of
// a setting that the file lacks, since the streams would silently get its default.
func (l *layout) newUnknownColumn(title string) *column {
	similarIndex := slices.IndexFunc(knownColumns, func(known *column) bool {
		return !slices.Contains(l.columns, known) && isSimilarTitle(title, known.name)
	})
	hasWarned := false
	return &column{name: fmt.Sprintf("unknown column %.40q", title), assign: func(_ *apiv1.StreamOrder, value cell) error {
		_, keyErr := identity.ParsePublicKey(value.text)
		if similarIndex >= 0 && (keyErr == nil || settingPattern.MatchString(value.text)) {
			return fmt.Errorf("%q could be a setting; rename the column to %s, or to notes", value.text, knownColumns[similarIndex].name)
		}
		if hasWarned || keyErr != nil && !numberPattern.MatchString(value.text) && !wholeNumberPattern.MatchString(value.text) {
			return nil
		}
		l.warnings, hasWarned = append(l.warnings, fmt.Sprintf("column %.40q is not a setting and is ignored", title)), true
		return nil
	}}
}

// isSimilarTitle reports whether title, or most of its words, match the column's name or one of its words: as a prefix, or
// up to one typing error in four characters.
func isSimilarTitle(title, columnName string) bool {
	nameParts := append(strings.Split(columnName, "_"), normalizeTitle(columnName))
	isPart := func(word string) bool {
		return slices.ContainsFunc(nameParts, func(part string) bool {
			return strings.HasPrefix(word, part) && len(part) > 2 || len(word) <= 2*len(part) && levenshtein.ComputeDistance(word, part) <= (len(part)+1)/4
		})
	}
	words := strings.FieldsFunc(strings.ToLower(title), func(character rune) bool { return !unicode.IsLetter(character) })
	matchCount := len(words) - len(slices.DeleteFunc(slices.Clone(words), isPart))
	return isPart(normalizeTitle(title)) || 2*matchCount > len(words)
}

// layout is a file's header. A nil element of columns is ignored.
type layout struct {
	line      int
	separator rune
	columns   []*column
	warnings  []string
	// cellCount is that of the shortest line, header or row, with its empty cells. A longer row may owe a cell to a split number.
	cellCount int
}

var titlePunctuation = strings.NewReplacer(" ", "", "\u00a0", "", "_", "", "-", "", "(", "", ")", "")

func normalizeTitle(title string) string {
	return titlePunctuation.Replace(strings.ToLower(strings.TrimSpace(title)))
}

func findColumn(title string) *column {
	for _, known := range knownColumns {
		if normalizeTitle(known.name) == normalizeTitle(title) {
			return known
		}
	}
	return nil
}

// findHeader returns the first line that names two known columns under some separator, and the content after it.
func findHeader(content []byte) (*layout, []byte, error) {
	for line := 1; line <= maxHeaderLine && len(content) > 0; line++ {
		var text []byte
		text, content, _ = bytes.Cut(content, []byte("\n"))
		for _, separator := range ",;\t|" {
			titles, _ := newRowReader(text, separator).Read() // A malformed line is a title, not a header.
			found, knownCount := &layout{line: line, separator: separator, cellCount: len(titles)}, 0
			for _, title := range titles {
				found.columns = append(found.columns, findColumn(title))
				if found.columns[len(found.columns)-1] != nil {
					knownCount++
				}
			}
			if knownCount < 2 {
				continue
			}
			if err := found.checkTitles(titles); err != nil {
				return nil, nil, fmt.Errorf("line %d: %w", line, err)
			}
			return found, content, nil
		}
	}
	return nil, nil, fmt.Errorf("no header with the columns name, pay_per_epoch and funding in lines 1 to %d; save the file as CSV UTF-8", maxHeaderLine)
}

func (l *layout) checkTitles(titles []string) error {
	for index, found := range l.columns {
		if found == nil && !slices.Contains(ignoredTitles, normalizeTitle(titles[index])) {
			l.columns[index] = l.newUnknownColumn(titles[index])
		}
		if found != nil && slices.Index(l.columns, found) != index {
			return fmt.Errorf("column %s appears twice", found.name)
		}
	}
	for _, known := range knownColumns {
		if known.isRequired && !slices.Contains(l.columns, known) {
			return fmt.Errorf("column %s is missing", known.name)
		}
	}
	// Spreadsheets pad the header with empty titles. A value under one is a shifted cell, not a row index.
	for l.columns[len(l.columns)-1] == nil && normalizeTitle(titles[len(l.columns)-1]) == "" {
		l.columns = l.columns[:len(l.columns)-1]
	}
	return nil
}
