package relaynode

import (
	"errors"
	"io/fs"
	"os"
)

const (
	viewCacheName = "ledger-view-2"
	// firstViewCacheName is where the first release kept the view.
	firstViewCacheName = "ledger-view"
	// attachedAddressName holds a public address that only publishers can confirm, as text.
	attachedAddressName = "confirmed-address"
)

// migrateViewCache returns the path of the view cache, or "" without a data directory.
func (c *Config) migrateViewCache() string {
	path, firstPath := c.getDataPath(viewCacheName), c.getDataPath(firstViewCacheName)
	if err := os.Rename(firstPath, path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Logger.Error("cannot migrate the data directory", "path", c.DataDirectory, "error", err)
		return firstPath
	}
	return path
}
