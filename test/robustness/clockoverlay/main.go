// Command clockoverlay writes DIRECTORY/overlay.json for the go command's -overlay flag. In a program that is built with
// it, time.Now adds the seconds in the file $CLOCK_OFFSET_FILE to the wall clock. The monotonic clock is unchanged, as
// in a real clock step.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const (
	clockRead    = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	offsetSource = `package time

import (
	"syscall"
	"unsafe"
)

var offsetSeconds = mapOffsetFile()

func mapOffsetFile() *int64 {
	path, isSet := syscall.Getenv("CLOCK_OFFSET_FILE")
	if !isSet {
		return new(int64)
	}
	descriptor, err := syscall.Open(path, syscall.O_RDONLY, 0)
	if err != nil {
		panic(err)
	}
	content, err := syscall.Mmap(descriptor, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*int64)(unsafe.Pointer(&content[0]))
}
`
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: clockoverlay DIRECTORY")
	}
	if err := writeOverlay(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func writeOverlay(outputDirectory string) error {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return err
	}
	packageDirectory := filepath.Join(strings.TrimSpace(string(root)), "src", "time")
	source, err := os.ReadFile(filepath.Join(packageDirectory, "time.go"))
	if err != nil {
		return err
	}
	if !strings.Contains(string(source), clockRead) {
		return fmt.Errorf("%s/time.go lacks %q; update clockRead to this Go release", packageDirectory, clockRead)
	}
	if outputDirectory, err = filepath.Abs(outputDirectory); err != nil {
		return err
	}
	err = os.MkdirAll(outputDirectory, 0o755)
	replacements := map[string]string{}
	for name, content := range map[string]string{
		"time.go":   strings.Replace(string(source), clockRead, clockRead+"\tsec += *offsetSeconds\n", 1),
		"offset.go": offsetSource,
	} {
		// The suffix keeps the go command from treating outputDirectory as a package.
		path := filepath.Join(outputDirectory, name+".txt")
		replacements[filepath.Join(packageDirectory, name)] = path
		err = errors.Join(err, os.WriteFile(path, []byte(content), 0o644))
	}
	overlay, encodeErr := json.Marshal(map[string]any{"Replace": replacements})
	return errors.Join(err, encodeErr, os.WriteFile(filepath.Join(outputDirectory, "overlay.json"), overlay, 0o644))
}
