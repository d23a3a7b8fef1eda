// Package expectedfailure runs the test of an open bug as an expected failure.
package expectedfailure

// Reporter is the part of testing.TB that Require uses.
type Reporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// Require passes while violation, the result of checking the promise that the bug breaks, is not nil. It fails once the
// promise holds, so that the test becomes an ordinary one. bugName names the bug's file in journal/bugs, without ".md".
func Require(reporter Reporter, bugName string, violation error) {
	reporter.Helper()
	if violation == nil {
		reporter.Errorf("bug %s did not occur: assert the promise in this test, and move its file to journal/bugs/fixed", bugName)
		return
	}
	reporter.Logf("expected failure, bug %s: %v", bugName, violation)
}
