package ledgersim

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	replicaDirectory = "/replica"
	historyDirectory = "/history"
	coldDirectory    = "/cold"
)

// disk is one node's file system. It tracks which data and directory entries are synced.
type disk struct {
	world *world
	files *vfs.MemFS
	// writesUntilFailure counts down to a write operation that fails, like every later one; 0 means never.
	writesUntilFailure int
	hasFailed          bool
	// readFault is nil while every read succeeds. hasReadFailed is true once one has failed for the current process.
	readFault     *readFault
	hasReadFailed bool
	// checkCopies belongs to readFault. A later repair could hide a loss, so each one is followed by that check.
	checkCopies func()
	// damageCount counts the faults that have destroyed stored data.
	damageCount int
}

func newDisk(w *world) *disk {
	d := &disk{world: w, files: vfs.NewCrashableMem()}
	if w.hasRetention() {
		w.requireNoError(d.files.MkdirAll(coldDirectory, 0o700))
		d.files = d.copyFiles()
	}
	return d
}

// mount returns the file system for one process.
func (d *disk) mount() vfs.FS {
	d.hasFailed, d.hasReadFailed = false, false
	return errorfs.Wrap(d.files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileClose {
			return nil
		} else if operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
			if d.drawReadError(operation.Path) {
				return syscall.EIO
			}
			return nil
		}
		if d.writesUntilFailure > 0 {
			d.writesUntilFailure--
			d.hasFailed = d.hasFailed || d.writesUntilFailure == 0
		}
		if d.hasFailed {
			return syscall.ENOSPC
		}
		return nil
	}))
}

// copyFiles returns everything that was written, synced or not.
func (d *disk) copyFiles() *vfs.MemFS {
	return d.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// losePower keeps the synced data and a torn part of each file's unsynced tail. MemFS can tear writes itself, but
// in map order, which no seed reproduces.
func (d *disk) losePower() {
	written := d.files
	d.files = d.files.CrashClone(vfs.CrashCloneCfg{})
	for _, path := range d.listFiles() {
		synced, _ := readFile(d.files, path)
		complete, _ := readFile(written, path)
		if len(complete) > len(synced) && bytes.HasPrefix(complete, synced) && d.world.drawChance(0.5) {
			torn := complete[:len(synced)+1+d.world.random.IntN(len(complete)-len(synced))]
			if d.world.drawChance(0.3) {
				clear(torn[len(synced) : len(synced)+d.world.random.IntN(len(torn)-len(synced))])
			}
			d.writeFile(path, torn)
			d.world.record("torn write", "path", path)
		}
	}
}

// corruptFile flips a bit in one file, truncates it or removes it.
func (d *disk) corruptFile() {
	d.damageCount++
	paths := d.listFiles()
	if len(paths) == 0 {
		return
	}
	path := drawOne(d.world.scheduler, paths...)
	content, err := readFile(d.files, path)
	d.world.requireNoError(err)
	offset := d.world.random.IntN(len(content) + 1)
	switch {
	case d.world.drawChance(0.15):
		d.world.requireNoError(d.files.Remove(path))
	case offset == len(content) || d.world.drawChance(0.3):
		d.writeFile(path, content[:offset])
	default:
		content[offset] ^= 1 << d.world.random.IntN(8)
		d.writeFile(path, content)
	}
	d.files = d.copyFiles()
}

func (d *disk) listFiles() (paths []string) {
	for _, directory := range []string{replicaDirectory, historyDirectory} {
		names, _ := d.files.List(directory)
		for _, name := range slices.Sorted(slices.Values(names)) {
			path := d.files.PathJoin(directory, name)
			if info, err := d.files.Stat(path); err == nil && !info.IsDir() {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

func readFile(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func (d *disk) writeFile(path string, content []byte) {
	file, err := d.files.Create(path, vfs.WriteCategoryUnspecified)
	d.world.requireNoError(err)
	directory, err := d.files.OpenDir(d.files.PathDir(path))
	d.world.requireNoError(err)
	_, err = file.Write(content)
	d.world.requireNoError(errors.Join(err, file.Sync(), file.Close(), directory.Sync(), directory.Close()))
}

// rollBack replaces the files with a copy of image.
func (d *disk) rollBack(image *vfs.MemFS) {
	d.damageCount++
	d.files = image
	d.files = d.copyFiles()
}

// flipBit alters a file in place, as the medium does under a running process.
func (d *disk) flipBit(path string, offset int64) {
	d.damageCount++
	file, err := d.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	d.world.requireNoError(err)
	content := make([]byte, 1)
	_, readErr := file.ReadAt(content, offset)
	_, err = file.WriteAt([]byte{content[0] ^ 1<<d.world.random.IntN(8)}, offset)
	d.world.requireNoError(errors.Join(readErr, err, file.Sync(), file.Close()))
}

// computeHistoryRoot reads the first recordCount records from the files themselves.
func (d *disk) computeHistoryRoot(recordCount uint64) (protocol.Hash, error) {
	tree, err := d.readHistory(d.files, recordCount)
	return tree.GetRootHash(), err
}

// readHistory returns the tree of the records in image before the first bad one, up to maxCount.
func (d *disk) readHistory(image vfs.FS, maxCount uint64) (*history.Tree, error) {
	store, err := historystore.OpenStore(historystore.ReadOnlyFS{FS: image}, historyDirectory)
	if err != nil {
		return new(history.Tree), err
	}
	defer store.Close()
	return history.ReadTree(bufio.NewReader(io.NewSectionReader(store.GetFrames(), 0, math.MaxInt64)), maxCount)
}
