package cluster

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
)

// DiskFault is the state in which a stopped process finds its data directory.
type DiskFault string

// The disk faults.
const (
	DiskIntact  DiskFault = "intact"
	DiskEmpty   DiskFault = "empty"
	DiskOld     DiskFault = "old"
	DiskTorn    DiskFault = "torn"
	DiskCorrupt DiskFault = "corrupt"
)

func (p *Process) getImageDirectory() string { return p.DataDirectory + ".old" }

// SaveDiskImage copies the data directory for a later DiskOld.
func (p *Process) SaveDiskImage() error { return p.CopyDisk(p.getImageDirectory()) }

// CopyDisk replaces destination with a copy of the data directory. It pauses a running process meanwhile.
func (p *Process) CopyDisk(destination string) error {
	if err := os.MkdirAll(p.DataDirectory, 0o700); err != nil {
		return err
	}
	if p.current.Load() != nil {
		p.Signal(syscall.SIGSTOP)
		defer p.Signal(syscall.SIGCONT)
		p.waitUntilPaused()
	}
	return replaceDirectory(destination, p.DataDirectory)
}

func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}

// DamageDisk applies fault to the data directory of a stopped process, and describes the damage.
func (p *Process) DamageDisk(fault DiskFault, random *rand.Rand) (string, error) {
	// A process that was killed just after its start may not have created the directory.
	if err := os.MkdirAll(p.DataDirectory, 0o700); err != nil {
		return "", err
	}
	switch fault {
	case DiskIntact:
		return "", p.SaveDiskImage()
	case DiskEmpty:
		return "", os.RemoveAll(p.DataDirectory)
	case DiskOld:
		return "", replaceDirectory(p.DataDirectory, p.getImageDirectory())
	}
	var paths []string
	err := filepath.WalkDir(p.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil || len(paths) == 0 {
		return "", err
	}
	// Each file is damaged with probability 1/3, and at least one is.
	description, forcedIndex := "", random.IntN(len(paths))
	for index, path := range paths {
		if random.IntN(3) != 0 && index != forcedIndex {
			continue
		}
		offset, err := damageFile(path, fault, random)
		if err != nil {
			return "", err
		}
		description += fmt.Sprintf(" %s@%d", path[len(p.DataDirectory)+1:], offset)
	}
	return description, nil
}

// damageFile flips a bit at a random offset, or cuts the file within its last 16 KiB.
func damageFile(path string, fault DiskFault, random *rand.Rand) (offset int, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	if fault == DiskTorn {
		offset = len(content) - 1 - random.IntN(min(len(content), 16<<10))
		return offset, os.Truncate(path, int64(offset))
	}
	offset = random.IntN(len(content))
	content[offset] ^= 1 << random.IntN(8)
	return offset, os.WriteFile(path, content, 0o600)
}
