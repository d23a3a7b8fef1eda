package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"
)

// finalReadTimeout is how long a read may block after a signal.
const finalReadTimeout = 250 * time.Millisecond

var errIncompleteLine = errors.New("interrupted before the end of the line, which was not published")

type readResult struct {
	data []byte
	err  error
}

// lineReader reads lines until its input or its context ends, and drops no byte that it has taken from the input.
// It reads on another goroutine, because a signal cannot interrupt a read of standard input.
type lineReader struct {
	ctx         context.Context
	source      io.Reader
	lines       *bufio.Reader
	maxLineSize int
	lineCount   int
	// skipLongLine, if set, gets the error of a line above maxLineSize, which is then discarded.
	skipLongLine func(error) error

	results             chan readResult
	isReading, isInLine bool
	unread              readResult
}

func newLineReader(ctx context.Context, source io.Reader, maxLineSize int) *lineReader {
	r := &lineReader{ctx: ctx, source: source, maxLineSize: maxLineSize, results: make(chan readResult, 1)}
	r.lines = bufio.NewReaderSize(r, maxLineSize+len("\r\n"))
	return r
}

// readLines passes each line to handle, without its line ending.
func (r *lineReader) readLines(handle func(line []byte) error) error {
	for {
		line, err := r.lines.ReadSlice('\n')
		isLast := errors.Is(err, io.EOF)
		switch {
		case isLast && len(line) == 0:
			return nil
		case errors.Is(err, bufio.ErrBufferFull) && r.skipLongLine != nil:
			for errors.Is(err, bufio.ErrBufferFull) {
				_, err = r.lines.ReadSlice('\n')
			}
			err = r.skipLongLine(newUsageError("the line is longer than the limit of %d bytes", r.maxLineSize))
		case errors.Is(err, bufio.ErrBufferFull):
			return newUsageError("line %d is longer than the limit of %d bytes", r.lineCount+1, r.maxLineSize)
		case isLast || err == nil:
			err = handle(bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r")))
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", r.lineCount+1, err)
		}
		r.lineCount++
	}
}

// pollLateInput reports whether a read that was blocked at the signal has since returned data, for readLines to handle.
func (r *lineReader) pollLateInput() bool {
	if len(r.results) > 0 {
		r.unread, r.isReading = <-r.results, false
	}
	return len(r.unread.data) > 0
}

// Read serves r.lines. After the context ends it completes the current line, one byte at a time.
func (r *lineReader) Read(buffer []byte) (int, error) {
	if len(r.unread.data) == 0 && r.unread.err == nil && !r.waitForData(len(buffer)) {
		if r.isInLine {
			return 0, errIncompleteLine
		}
		return 0, io.EOF
	}
	byteCount := copy(buffer, r.unread.data)
	if byteCount == 0 {
		return 0, r.unread.err
	}
	r.unread.data, r.isInLine = r.unread.data[byteCount:], buffer[byteCount-1] != '\n'
	return byteCount, nil
}

func (r *lineReader) waitForData(size int) (hasResult bool) {
	if !r.isReading {
		if r.ctx.Err() != nil {
			if size = 1; !r.isInLine {
				return false
			}
		}
		r.isReading = true
		go func() {
			data := make([]byte, size)
			byteCount, err := r.source.Read(data)
			r.results <- readResult{data[:byteCount], err}
		}()
	}
	select {
	case r.unread = <-r.results:
	case <-r.ctx.Done():
		select {
		case r.unread = <-r.results:
		case <-time.After(finalReadTimeout):
			return false
		}
	}
	r.isReading = false
	return true
}
