package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/streamjury/streamjury/test/robustness/history"
)

const (
	historyFileName = "history.json"
	exportFileName  = "ledger.export"
)

func readExport(directory string) ([]history.Record, error) {
	content, err := os.ReadFile(filepath.Join(directory, exportFileName))
	if err != nil {
		return nil, err
	}
	return history.ParseExport(content)
}

// recheckHistory applies the current checks to the record that an earlier run left in directory.
func recheckHistory(directory string) error {
	content, err := os.ReadFile(filepath.Join(directory, historyFileName))
	if err != nil {
		return err
	}
	var recorded history.History
	if err := json.Unmarshal(content, &recorded); err != nil {
		return fmt.Errorf("parse %s in %s: %w", historyFileName, directory, err)
	}
	// A run that ended early has no export, and has recorded why.
	if recorded.Export, err = readExport(directory); errors.Is(err, fs.ErrNotExist) && len(recorded.Failures) > 0 {
		err = nil
	}
	for _, violation := range history.Check(&recorded) {
		err = errors.Join(err, fmt.Errorf("VIOLATION %s: %s", violation.Check, violation.Detail))
	}
	return err
}
