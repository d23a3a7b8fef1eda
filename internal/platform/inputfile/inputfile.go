// Package inputfile reads the text files that users name: bounded in size, and as UTF-8 whatever their byte order mark.
package inputfile

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read returns the text of the file at path.
func Read(path string, maxSize int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), int64(maxSize)+1))
	if len(content) > maxSize {
		return nil, fmt.Errorf("%s is larger than the limit of %d bytes", path, maxSize)
	}
	return content, err
}
