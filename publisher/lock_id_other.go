//go:build !linux

package publisher

import "github.com/gofrs/flock"

// computeLockID has no boot ID here, so a crashed predecessor counts as running until its lease ends.
func computeLockID(*flock.Flock) uint64 { return 0 }
