package protocol

import (
	"slices"
	"strings"
)

// CutWildcard splits a pattern of stream names, which is a name, or a prefix followed by "*".
func CutWildcard(pattern string) (prefix string, hasWildcard bool) {
	return strings.CutSuffix(pattern, "*")
}

// IsWildcard reports whether pattern selects a prefix.
func IsWildcard(pattern string) bool { return strings.HasSuffix(pattern, "*") }

// MatchesName reports whether pattern includes name, which may itself be a pattern.
func MatchesName(pattern, name string) bool {
	prefix, hasWildcard := CutWildcard(pattern)
	return name == pattern || hasWildcard && strings.HasPrefix(name, prefix)
}

// MatchesAnyName reports whether one of patterns includes name.
func MatchesAnyName(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return MatchesName(pattern, name) })
}
