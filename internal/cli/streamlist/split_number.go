package streamlist

import (
	"cmp"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
)

// maxGroupCount holds the 19 digits of the largest amount in Indian groups.
const maxGroupCount = 9

var (
	digitGroupPattern = regexp.MustCompile(`^\d{2,}(?:\.\d+)?$`)
	// regularGroupsPattern matches 1,500,000 and its Indian form 15,00,000.
	regularGroupsPattern = regexp.MustCompile(`^\+?(?:\d{1,3}|\d{1,2}(?:,\d{2})+)(?:,\d{3})+(?:\.\d+)?$`)
)

// splitCheck finds a number whose unquoted commas may have shifted the cells of a valid, comma-separated row.
type splitCheck struct {
	*layout
	cells                []string
	lastNumericNoteIndex int
	// order is the row as read without a join.
	order *apiv1.StreamOrder
	// isUnparsable caches the failures of canParseFrom by column index and cell index.
	isUnparsable map[[2]int]bool
}

// checkSplitNumbers refuses cells that may be one number. Of several candidates it names one with regular groups.
func (l *layout) checkSplitNumbers(cells []string, order *apiv1.StreamOrder) (irregularErr error) {
	if l.separator != ',' {
		return nil
	}
	check, lastSettingIndex := splitCheck{layout: l, cells: cells, order: order, isUnparsable: map[[2]int]bool{}}, 0
	for index, column := range l.columns[:min(len(cells), len(l.columns))] {
		if slices.Contains(knownColumns, column) {
			lastSettingIndex = index
		} else if column == nil && wholeNumberPattern.MatchString(strings.TrimSpace(cells[index])) {
			check.lastNumericNoteIndex = index
		}
	}
	for index := range lastSettingIndex + 1 {
		for end, joined := range check.iterateJoins(index, index) {
			err := check.checkJoin(index, end, joined)
			if err != nil && regularGroupsPattern.MatchString(joined) {
				return err
			}
			irregularErr = cmp.Or(irregularErr, err)
		}
	}
	return irregularErr
}

// checkJoin judges cells[index:end] as one number. Adjacent values such as 300,900 are common, so it needs evidence of a
// shift, and more of it for groups that no locale writes. Unless the evidence is a setting's zeros, the row must also be
// valid after the join.
func (c splitCheck) checkJoin(index, end int, joined string) error {
	lastGroup, _, _ := strings.Cut(strings.TrimSpace(c.cells[end-1]), ".")
	isRegular, hasNumericNote := regularGroupsPattern.MatchString(joined), index < c.lastNumericNoteIndex
	hasZeros := isRegular && lastGroup[0] == '0' || strings.Trim(lastGroup, "0") == ""
	isValid := func() bool { return c.isValidValue(index, removeGrouping(joined)) && c.canParseFrom(index+1, end) }
	switch {
	case hasZeros && slices.Contains(knownColumns, c.columns[index]), (hasZeros || isRegular && hasNumericNote) && isValid():
		return fmt.Errorf("%s: %.40q may be one number or two cells; write digits only, or separate the columns with semicolons",
			c.getColumnName(index), joined)
	case len(c.cells) > c.cellCount && (len(lastGroup) == 3 || hasNumericNote) && isValid():
		return fmt.Errorf("%s: %.40q may be one number, because the row has %d cells and another line has %d; "+
			"write it as digits only or, if it is two values, give every line the same number of commas",
			c.getColumnName(index), joined, len(c.cells), c.cellCount)
	}
	return nil
}

func (l *layout) getColumnName(index int) string {
	if l.columns[index] == nil {
		return fmt.Sprintf("column %d", index+1)
	}
	return l.columns[index].name
}

func removeGrouping(joined string) string {
	lastComma := strings.LastIndexByte(joined, ',')
	lastGroup, _, _ := strings.Cut(joined[lastComma+1:], ".")
	return nonDigitPattern.ReplaceAllString(joined[:lastComma], "") + lastGroup
}

// iterateJoins yields each number for a column that starts at cellIndex and spans several cells, after the index of the next cell.
func (c splitCheck) iterateJoins(columnIndex, cellIndex int) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		if c.columns[columnIndex] == nameColumn || cellIndex >= len(c.cells) || !wholeNumberPattern.MatchString(c.cells[cellIndex]) {
			return
		}
		joined := c.cells[cellIndex]
		for index := cellIndex + 1; index < min(len(c.cells), cellIndex+maxGroupCount); index++ {
			group := strings.TrimSpace(c.cells[index])
			if joined += "," + group; !digitGroupPattern.MatchString(group) || !yield(index+1, joined) {
				return
			}
		}
	}
}

// canParseFrom reports whether the cells from cellIndex on are valid for the columns from columnIndex on, with any further joins.
func (c splitCheck) canParseFrom(columnIndex, cellIndex int) bool {
	if columnIndex == len(c.columns) {
		return true
	}
	if c.isUnparsable[[2]int{columnIndex, cellIndex}] {
		return false
	}
	var text string
	if cellIndex < len(c.cells) {
		text = strings.TrimSpace(c.cells[cellIndex])
	}
	if c.isValidValue(columnIndex, text) && c.canParseFrom(columnIndex+1, cellIndex+1) {
		return true
	}
	for end, joined := range c.iterateJoins(columnIndex, cellIndex) {
		if c.isValidValue(columnIndex, removeGrouping(joined)) && c.canParseFrom(columnIndex+1, end) {
			return true
		}
	}
	c.isUnparsable[[2]int{columnIndex, cellIndex}] = true
	return false
}

func (c splitCheck) isValidValue(columnIndex int, text string) bool {
	column := c.columns[columnIndex]
	if !slices.Contains(knownColumns, column) {
		return true
	}
	if text == "" {
		return !column.isRequired
	}
	order := c.order.CloneVT()
	return column.assign(order, cell{text, c.separator}) == nil && state.ValidateStreamSettings(order.Settings) == nil
}
