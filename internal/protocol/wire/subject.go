package wire

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxSubjectSize is the largest subject or pattern in bytes.
const MaxSubjectSize = 255

// ErrInvalidSubject reports a subject or pattern that breaks the syntax of ValidateSubject or ParsePattern.
var ErrInvalidSubject = errors.New("invalid subject")

// ValidateSubject accepts the empty subject, and tokens separated by dots, such as "eq.AAPL". A token is UTF-8, is
// not empty, and has no white space, control character, '*' or '>'.
func ValidateSubject(subject string) error {
	if isPlainASCII(subject) {
		return nil
	}
	return validateTokens(subject, false)
}

// isPlainASCII accepts the usual valid subject in one pass.
func isPlainASCII(subject string) bool {
	previous := byte('.')
	for _, character := range []byte(subject) {
		if character <= ' ' || character > '~' || character == '*' || character == '>' || character == '.' && previous == '.' {
			return false
		}
		previous = character
	}
	return previous != '.' && len(subject) <= MaxSubjectSize
}

func validateTokens(text string, allowsWildcards bool) error {
	if len(text) > MaxSubjectSize {
		return fmt.Errorf("%w: %d bytes, limit is %d", ErrInvalidSubject, len(text), MaxSubjectSize)
	}
	for remainder, hasMore := text, text != ""; hasMore; {
		var token string
		token, remainder, hasMore = strings.Cut(remainder, ".")
		switch {
		case token == "":
			return fmt.Errorf("%w: %q has an empty token", ErrInvalidSubject, text)
		case allowsWildcards && (token == "*" || (token == ">" && !hasMore)):
		case strings.ContainsAny(token, "*>"):
			return fmt.Errorf("%w: %q: '*' is allowed only as a whole token of a pattern, and '>' only as its last token", ErrInvalidSubject, text)
		case !utf8.ValidString(token) || strings.ContainsFunc(token, isSpaceOrControl):
			return fmt.Errorf("%w: %q has white space, a control character or invalid UTF-8", ErrInvalidSubject, text)
		}
	}
	return nil
}

func isSpaceOrControl(character rune) bool {
	return unicode.IsSpace(character) || unicode.IsControl(character)
}

// Pattern selects subjects. The zero value matches every message, with or without a subject.
type Pattern struct{ tokens []string }

// ParsePattern parses a subject in which the token "*" matches any one token, and a last token ">" matches one or
// more. Empty text gives the zero Pattern.
func ParsePattern(text string) (Pattern, error) {
	if err := validateTokens(text, true); err != nil || text == "" {
		return Pattern{}, err
	}
	return Pattern{tokens: strings.Split(text, ".")}, nil
}

// Matches is case-sensitive and does not allocate.
func (p Pattern) Matches(subject string) bool {
	hasMore := subject != ""
	for _, expected := range p.tokens {
		if !hasMore || expected == ">" {
			return hasMore
		}
		var token string
		if token, subject, hasMore = strings.Cut(subject, "."); expected != "*" && expected != token {
			return false
		}
	}
	return !hasMore || len(p.tokens) == 0
}

func (p Pattern) String() string { return strings.Join(p.tokens, ".") }
