package streamlist

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// cell is a trimmed value, with the file's separator as the only evidence of its locale.
type cell struct {
	text      string
	separator rune
}

var (
	// The first group is the whole part; a fraction of zeros may follow it.
	wholeNumberPattern = regexp.MustCompile(`^\+?(?:(\d+)(?:[.,]0+)?|` +
		`(\d{1,3}(?:,\d{3})+)(?:\.0+)?|(\d{1,3}(?:\.\d{3})+)(?:,0+)?|(\d{1,3}(?:[ \x{a0}\x{202f}'’_]\d{3})+)(?:[.,]0+)?)$`)
	ambiguousPattern = regexp.MustCompile(`^\+?\d{1,3}[.,]\d{3}$`)
	numberPattern    = regexp.MustCompile(`^\d[\d., ]*[A-Za-z]{0,2}$`)
	// settingPattern matches a number in any format and within any text, and a key with any prefix or length.
	settingPattern  = regexp.MustCompile(`\p{Nd}|[[:xdigit:]]{32}`)
	nonDigitPattern = regexp.MustCompile(`\D`)
)

// parseInteger accepts digit grouping and a fraction of zeros. "5.000" and "5,000" are five or five thousand
// depending on the locale, so they are refused, except that a comma is no decimal mark in a comma-separated file.
func (c cell) parseInteger() (uint64, error) {
	if number, err := strconv.ParseUint(c.text, 10, 64); err == nil {
		return number, nil
	}
	digits := nonDigitPattern.ReplaceAllString(c.text, "")
	if !ambiguousPattern.MatchString(c.text) {
		match := wholeNumberPattern.FindStringSubmatch(c.text)
		if match == nil {
			return 0, fmt.Errorf("%.40q is not a whole number without a sign, unit or exponent", c.text)
		}
		digits = nonDigitPattern.ReplaceAllString(strings.Join(match[1:], ""), "")
	} else if c.separator != ',' || strings.Contains(c.text, ".") {
		return 0, fmt.Errorf("%q has either a decimal mark or a thousands separator; write digits only", c.text)
	}
	number, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%.40q is too large", c.text)
	}
	return number, nil
}
