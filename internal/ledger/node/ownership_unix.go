//go:build unix

package node

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// transferToDirectoryOwner gives root's files in dataDirectory to the directory's owner, as whom the node runs.
func transferToDirectoryOwner(dataDirectory string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	root, err := os.OpenRoot(dataDirectory)
	if err != nil {
		return err
	}
	info, err := root.Stat(".")
	if err == nil {
		owner := info.Sys().(*syscall.Stat_t)
		err = changeOwner(root.FS(), owner.Uid, func(path string) error { return root.Lchown(path, int(owner.Uid), int(owner.Gid)) })
	}
	return errors.Join(err, root.Close())
}

// changeOwner calls change for each of a node's files whose owner is not userID.
func changeOwner(directory fs.FS, userID uint32, change func(path string) error) (err error) {
	for _, name := range []string{lockFileName, replicaDirectoryName, historyDirectoryName} {
		err = errors.Join(err, fs.WalkDir(directory, name, func(path string, entry fs.DirEntry, err error) error {
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			} else if err != nil {
				return err
			}
			info, err := entry.Info()
			if err != nil || info.Sys().(*syscall.Stat_t).Uid == userID {
				return err
			}
			return change(path)
		}))
	}
	return err
}
