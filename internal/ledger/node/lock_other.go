//go:build !unix

package node

// checkUnlocked has nothing to check, because a held lock makes lockDirectory fail with a sharing violation here.
func checkUnlocked(string) error { return nil }
