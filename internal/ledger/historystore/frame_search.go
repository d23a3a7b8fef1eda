package historystore

import (
	"bytes"
	"io"

	"github.com/streamjury/streamjury/internal/ledger/history"
)

// frameSuffixBytes includes a frame's checksum, which covers its index, so such a suffix occurs once in a history.
const frameSuffixBytes = 16

// frameSuffix is the end of a frame, and its offset in the records file.
type frameSuffix struct {
	content []byte
	offset  int64
}

// FindFirstFrame returns the offset of record 0 in a copy of the history whose header is unreadable. It searches the copy
// for records that the store holds before its first damaged one.
func (s *Store) FindFirstFrame(source io.Reader) (offset int64, isFound bool) {
	suffixes := s.sampleFrameSuffixes()
	window, windowOffset := make([]byte, 0, history.IOBufferSize), int64(0)
	for len(suffixes) > 0 {
		count, err := io.ReadFull(source, window[len(window):cap(window)])
		window = window[:len(window)+count]
		for _, suffix := range suffixes {
			if index := bytes.Index(window, suffix.content); index >= 0 && windowOffset+int64(index) >= suffix.offset {
				return windowOffset + int64(index) - suffix.offset, true
			}
		}
		if err != nil {
			break
		}
		windowOffset += int64(len(window) - frameSuffixBytes)
		window = append(window[:0], window[len(window)-frameSuffixBytes:]...)
	}
	return 0, false
}

// sampleFrameSuffixes covers records 0, 1, 3, 7 and so on, and the last intact one, so that damage to the copy leaves some.
func (s *Store) sampleFrameSuffixes() (suffixes []frameSuffix) {
	var last frameSuffix
	for reader, index, endOffset := s.newRecordReader(0), uint64(0), int64(0); ; index++ {
		record, err := history.ReadFrame(reader, index)
		if err != nil {
			break
		}
		frame := history.AppendFrame(nil, index, record)
		if endOffset += int64(len(frame)); len(frame) < frameSuffixBytes {
			continue
		}
		last = frameSuffix{bytes.Clone(frame[len(frame)-frameSuffixBytes:]), endOffset - frameSuffixBytes}
		if index&(index+1) == 0 {
			suffixes = append(suffixes, last)
		}
	}
	if last.content != nil {
		suffixes = append(suffixes, last)
	}
	return suffixes
}
