package relaynode

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/streamjury/streamjury/internal/platform/durable"
)

const (
	viewCacheName = "ledger-view-2"
	runFileName   = "runs.json"
	// legacyViewCacheName is the cache of the releases without a run file. Such a release writes it when it gets its
	// routes, so the file shows that the run file may lack runs.
	legacyViewCacheName = "ledger-view"
)

// migrateDataDirectory returns the paths of the view cache and of a run file that no earlier release has outdated.
// Either is empty if it cannot be used.
func (c *Config) migrateDataDirectory() (cachePath, runFilePath string) {
	cachePath, runFilePath = c.getDataPath(viewCacheName), c.getDataPath(runFileName)
	legacyPath := c.getDataPath(legacyViewCacheName)
	if _, err := os.Lstat(legacyPath); c.DataDirectory == "" || errors.Is(err, fs.ErrNotExist) {
		return cachePath, runFilePath
	}
	err := durable.RemoveFile(runFilePath)
	if err == nil {
		err = os.Rename(legacyPath, cachePath)
	}
	if err != nil {
		c.Logger.Error("cannot migrate the data directory; a restart will forget the streams' runs", "path", c.DataDirectory, "error", err)
		return legacyPath, ""
	}
	return cachePath, runFilePath
}

// getRunDigestPath returns relay.Config.RunDigestPath, which is distinct for each node key and data directory.
func (c *Config) getRunDigestPath() string {
	directory, err := filepath.Abs(c.DataDirectory)
	if err != nil || c.DataDirectory == "" {
		return ""
	}
	return fmt.Sprintf("/dev/shm/streamjury-runs-%.16x", sha256.Sum256(fmt.Append(nil, c.Key.Public(), directory)))
}
