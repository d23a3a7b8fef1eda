package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/streamjury/streamjury/internal/platform/durable"
)

const cursorFormatVersion = 1

// cursorFile keeps the position of the NATS output across restarts.
type cursorFile struct {
	path string
	// cursors is what the file has, and nil while there is no file.
	cursors cursors
}

type cursorFileContent struct {
	FormatVersion int     `json:"format_version"`
	Cursors       cursors `json:"cursors"`
}

func openCursorFile(path string) (*cursorFile, error) {
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return &cursorFile{path: path}, nil
	} else if err != nil {
		return nil, err
	}
	var content cursorFileContent
	if err := json.Unmarshal(encoded, &content); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if content.FormatVersion != cursorFormatVersion || content.Cursors == nil {
		return nil, fmt.Errorf("%s: format_version is %d, expected %d and an object of cursors", path, content.FormatVersion, cursorFormatVersion)
	}
	return &cursorFile{path, content.Cursors}, nil
}

func (f *cursorFile) save(next cursors) error {
	encoded, err := json.Marshal(cursorFileContent{cursorFormatVersion, next})
	if err == nil {
		err = durable.WriteFile(f.path, encoded)
	}
	if err == nil {
		f.cursors = next
	}
	return err
}
