//go:build !unix

package node

// CreateDirectoryForKeyOwner has no effect, because only Unix has root's files to transfer.
func CreateDirectoryForKeyOwner(_, _ string) error { return nil }

func transferToDirectoryOwner(string) error { return nil }

func transferColdFiles(string, string) error { return nil }
