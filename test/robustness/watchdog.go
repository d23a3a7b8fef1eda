package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"
)

// stallFileName is in a run's directory once a subscription has returned nothing for recoveryTimeout.
const stallFileName = "stalled-subscription.txt"

// writeStallReport appends every goroutine's stack to the file of stalls. It describes the subscription only afterwards,
// because that blocks if the subscription holds its mutex.
func writeStallReport(directory string, describeSubscription func() string) error {
	file, err := os.OpenFile(filepath.Join(directory, stallFileName), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	var stacks bytes.Buffer
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) // A bytes.Buffer returns no error.
	if _, err := stacks.WriteTo(file); err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%s: %s\n\n", time.Now().Format(time.RFC3339), describeSubscription())
	return err
}
