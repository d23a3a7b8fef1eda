//go:build !unix

package node

import "io"

// acquireReadLock takes no lock. A held one makes lockDirectory fail with a sharing violation here.
func acquireReadLock(string) (io.Closer, error) { return nil, nil }
