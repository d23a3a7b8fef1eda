//go:build !unix

package node

func transferToDirectoryOwner(string) error { return nil }
