package output

import (
	"strings"
	"unicode/utf8"
)

// EscapeFormulas puts an apostrophe before text that a spreadsheet would evaluate as a formula. It does the same after
// a semicolon, where a spreadsheet in a semicolon locale starts a new cell. Text that looks escaped already gets one
// more apostrophe, so that UnescapeFormulas is the exact inverse.
func EscapeFormulas(text string) string {
	return mapFormulas(text, func(formula string) string { return "'" + formula })
}

// UnescapeFormulas returns the text that a CSV list printed as escaped.
func UnescapeFormulas(escaped string) string {
	return mapFormulas(escaped, func(formula string) string { return strings.TrimPrefix(formula, "'") })
}

func mapFormulas(text string, convert func(formula string) string) string {
	if !isFormula(text) && !strings.Contains(text, ";") {
		return text
	}
	parts := strings.Split(text, ";")
	for index, part := range parts {
		if isFormula(part) {
			parts[index] = convert(part)
		}
	}
	return strings.Join(parts, ";")
}

// isFormula ignores leading apostrophes.
func isFormula(text string) bool {
	first, size := utf8.DecodeRuneInString(strings.TrimLeft(strings.TrimLeft(text, "'"), " \""))
	return size > 0 && strings.ContainsRune("=+-@\t\r＝＋－＠", first)
}
