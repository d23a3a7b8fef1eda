package history

import (
	"slices"
)

// openBugs lists the open bugs that can cause a violation. adjust changes a shallow copy of the history by the most that the bug explains.
var openBugs = []struct {
	name   string
	checks []string
	adjust func(*History)
}{}

// FindOpenBug returns the name in journal/bugs of the open bug that explains every violation of check, or "".
func (h *History) FindOpenBug(check string) string {
	for _, bug := range openBugs {
		if !slices.Contains(bug.checks, check) {
			continue
		}
		adjusted := *h
		bug.adjust(&adjusted)
		if !slices.ContainsFunc(Check(&adjusted), func(violation Violation) bool { return violation.Check == check }) {
			return bug.name
		}
	}
	return ""
}
