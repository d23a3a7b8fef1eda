package relay

import (
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"strings"
)

// Config.RunDigestPath is a symbolic link, which needs no memory page and is replaced atomically. Its target lists the digest
// of the run file and, during a write, that of the previous one.

func computeRunDigest(encoded []byte) string { return fmt.Sprintf("%.16x", sha256.Sum256(encoded)) }

func readRunDigests(path string) []string {
	target, _ := os.Readlink(path) // Without a link no file is current.
	return strings.Fields(target)
}

// storeRunDigests removes the link if it cannot replace it, so that no outdated digest remains.
func storeRunDigests(path string, digests ...string) (isStored bool) {
	if path == "" {
		return false
	}
	temporaryPath := path + ".new"
	_ = os.Remove(temporaryPath) // A crash may have left it.
	if isStored = len(digests) > 0 && os.Symlink(strings.Join(digests, " "), temporaryPath) == nil && os.Rename(temporaryPath, path) == nil; !isStored {
		_ = os.Remove(path) // verifyRunDigest trusts no link that it cannot replace.
	}
	return isStored
}

// verifyRunDigest reports whether encoded is the last run file that the relay wrote. Afterward no other file is accepted.
func verifyRunDigest(path string, encoded []byte) bool {
	digest := computeRunDigest(encoded)
	return storeRunDigests(path, slices.DeleteFunc(readRunDigests(path), func(stored string) bool { return stored != digest })...)
}

// writeWithRunDigest calls write, which stores encoded. A crash meanwhile leaves either file current, because nothing of the new
// one has been acknowledged.
func writeWithRunDigest(path string, encoded []byte, write func() error) error {
	digest := computeRunDigest(encoded)
	storeRunDigests(path, append(readRunDigests(path), digest)...)
	if err := write(); err != nil {
		storeRunDigests(path)
		return err
	}
	storeRunDigests(path, digest)
	return nil
}
