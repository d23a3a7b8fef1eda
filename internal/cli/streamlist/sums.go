package streamlist

import (
	"fmt"
	"slices"
	"strings"
)

// maxListedSumRows bounds the length of a SumRowError's message.
const maxListedSumRows = 10

// SumRow is a row whose pay_per_epoch and funding equal the sums of other rows.
type SumRow struct {
	Line int
	Name string
}

// SumRowError reports rows that may be a spreadsheet's totals. Parse returns it together with every order, because only
// the user knows whether those rows are streams.
type SumRowError struct{ Rows []SumRow }

func (e *SumRowError) Error() string {
	var listed []string
	for _, row := range e.Rows[:min(len(e.Rows), maxListedSumRows)] {
		listed = append(listed, fmt.Sprintf("line %d (%q)", row.Line, row.Name))
	}
	if omittedCount := len(e.Rows) - len(listed); omittedCount > 0 {
		listed = append(listed, fmt.Sprintf("%d more", omittedCount))
	}
	return strings.Join(listed, ", ") + ": pay_per_epoch and funding equal the sums of other rows, as in a spreadsheet's totals row"
}

// amounts may wrap around, which at worst reports one more row.
type amounts struct{ pay, funding uint64 }

func (a amounts) add(addend amounts) amounts {
	return amounts{a.pay + addend.pay, a.funding + addend.funding}
}

type amountRow struct {
	SumRow
	amounts
	followsEmptyRow bool
}

// checkSumRows looks where spreadsheets put sums: below or above a section, which ends at the header, an empty row or a sum;
// in the last row; and in the first. Any run of rows would also match most long lists that have price tiers.
func checkSumRows(rows []amountRow) error {
	found := findGroupSums(rows)
	if len(found) == 0 {
		found = findConfirmedRunSums(rows)
	}
	if len(found) == 0 {
		found = findSectionSums(rows)
	}
	if len(found) == 0 {
		found = findSectionSums(reverseRows(rows))
		slices.Reverse(found)
	}
	if len(found) == 0 {
		return nil
	}
	return &SumRowError{found}
}

// findGroupSums returns every sum of a list that consists only of groups with a subtotal each, and perhaps a grand total at
// one end. The subtotal of one stream looks like a second stream, so only the whole list shows it.
func findGroupSums(rows []amountRow) []SumRow {
	var total amounts
	for _, row := range rows {
		total = total.add(row.amounts)
	}
	lastIndex := len(rows) - 1
	for _, split := range []struct{ grouped, grandTotals []amountRow }{{rows[:lastIndex], rows[lastIndex:]}, {rows[1:], rows[:1]}, {rows, nil}} {
		// The streams, the subtotals and the grand total each add up to the same amounts.
		if slices.ContainsFunc(split.grandTotals, func(row amountRow) bool { return row.add(row.amounts).add(row.amounts) != total }) {
			continue
		}
		for _, ordered := range [][]amountRow{split.grouped, reverseRows(split.grouped)} {
			found := findSubtotals(ordered)
			hasLargerGroup := len(found) > 0 && 2*len(found) < len(ordered)
			if !hasLargerGroup && (len(found) < 2 || len(split.grandTotals) == 0) {
				continue
			}
			for _, row := range split.grandTotals {
				found = append(found, row.SumRow)
			}
			slices.SortFunc(found, func(left, right SumRow) int { return left.Line - right.Line })
			return found
		}
	}
	return nil
}

// findSubtotals returns nil unless rows consist of groups that each end with their sum.
func findSubtotals(rows []amountRow) (found []SumRow) {
	// A group can start at index 0, and after each possible subtotal. startsBySum has those indexes by the sum of all earlier rows.
	startsBySum, startsByEnd := map[amounts]int{{}: 0}, map[int]int{}
	var sum amounts
	for index, row := range rows {
		start, isSubtotal := startsBySum[amounts{sum.pay - row.pay, sum.funding - row.funding}]
		if sum = sum.add(row.amounts); isSubtotal && start < index {
			startsBySum[sum], startsByEnd[index+1] = index+1, start
		}
	}
	if _, isComplete := startsByEnd[len(rows)]; !isComplete {
		return nil
	}
	for end := len(rows); end > 0; end = startsByEnd[end] {
		found = append(found, rows[end-1].SumRow)
	}
	return found
}

// findConfirmedRunSums returns subtotals among streams that belong to no group. Price tiers look the same, so a grand total
// or the word "total" in a name must confirm them.
func findConfirmedRunSums(rows []amountRow) []SumRow {
	lastIndex := len(rows) - 1
	for _, split := range []struct{ grouped, grandTotals []amountRow }{{rows[:lastIndex], rows[lastIndex:]}, {rows[1:], rows[:1]}, {rows, nil}} {
		for _, ordered := range [][]amountRow{split.grouped, reverseRows(split.grouped)} {
			found, streamSum := findRunSums(ordered)
			if len(split.grandTotals) == 0 {
				found = slices.DeleteFunc(found, func(row SumRow) bool { return !strings.Contains(strings.ToLower(row.Name), "total") })
			} else if len(found) > 0 && split.grandTotals[0].amounts == streamSum {
				found = append(found, split.grandTotals[0].SumRow)
			} else {
				continue
			}
			if len(found) > 0 {
				slices.SortFunc(found, func(left, right SumRow) int { return left.Line - right.Line })
				return found
			}
		}
	}
	return nil
}

// findRunSums returns the rows that equal the sum of two or more streams directly before them, and the sum of all other rows.
func findRunSums(rows []amountRow) (found []SumRow, streamSum amounts) {
	startsBySum := map[amounts]int{}
	for index, row := range rows {
		if start, exists := startsBySum[amounts{streamSum.pay - row.pay, streamSum.funding - row.funding}]; exists && index-start >= 2 {
			found, startsBySum = append(found, row.SumRow), map[amounts]int{}
			continue
		}
		startsBySum[streamSum] = index
		streamSum = streamSum.add(row.amounts)
	}
	return found, streamSum
}

// findSectionSums returns the rows that equal the sum of the section before them.
func findSectionSums(rows []amountRow) (found []SumRow) {
	var sectionSum amounts
	sectionSize := 0
	for index, row := range rows {
		if sectionSize >= 2 && row.amounts == sectionSum || index == len(rows)-1 && isSumOfLastRows(row, rows[:index]) {
			found, sectionSum, sectionSize = append(found, row.SumRow), amounts{}, 0
			continue
		}
		if row.followsEmptyRow {
			sectionSum, sectionSize = amounts{}, 0
		}
		sectionSum, sectionSize = sectionSum.add(row.amounts), sectionSize+1
	}
	return found
}

func reverseRows(rows []amountRow) []amountRow {
	reversed := slices.Clone(rows)
	for index := range reversed {
		reversed[index].followsEmptyRow = index+1 < len(rows) && rows[index+1].followsEmptyRow
	}
	slices.Reverse(reversed)
	return reversed
}

// isSumOfLastRows reports whether the last two or more of rows add up to candidate.
func isSumOfLastRows(candidate amountRow, rows []amountRow) bool {
	var sum amounts
	for count := 1; count <= len(rows); count++ {
		if sum = sum.add(rows[len(rows)-count].amounts); count >= 2 && sum == candidate.amounts {
			return true
		}
	}
	return false
}
