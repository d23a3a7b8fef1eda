// Package expectedfailure runs the test of an open bug as an expected failure.
package expectedfailure

import "regexp"

// Reporter is the part of testing.TB that Require uses.
type Reporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// Require passes while violation, the result of checking the promise that the bug breaks, matches the regular
// expression expectedPattern. Any other error is a new failure. It also fails once the promise holds, so that the test
// becomes an ordinary one. bugName names the bug's file in journal/bugs, without ".md".
func Require(reporter Reporter, bugName string, violation error, expectedPattern string) {
	reporter.Helper()
	pattern := regexp.MustCompile(expectedPattern)
	switch {
	case pattern.MatchString(""):
		reporter.Errorf("expectedPattern %q of bug %s matches the empty string, expected a part of its violation", expectedPattern, bugName)
	case violation == nil:
		reporter.Errorf("bug %s did not occur: assert the promise in this test, and move its file to journal/bugs/fixed", bugName)
	case !pattern.MatchString(violation.Error()):
		reporter.Errorf("the test of bug %s failed with %q, expected a violation that matches %q", bugName, violation, expectedPattern)
	default:
		reporter.Logf("expected failure, bug %s: %v", bugName, violation)
	}
}
