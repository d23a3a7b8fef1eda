package historystore

import (
	"errors"
	"fmt"
	"math/rand/v2"
)

const (
	// minSampleRecordCount is about a day's records at full scale.
	minSampleRecordCount = 1 << 20
	// samplesPerPass makes daily calls of CheckSample read a record about once a month.
	samplesPerPass = 30
)

// CheckSample stands in for a Scrubber in a store that is only opened now and then. It reads the start of every segment of
// records, the newest records, and as many at a random index.
func (s *Store) CheckSample() error {
	recordCount, err := s.flush()
	if err != nil || recordCount == 0 {
		return err
	}
	if segmentBytes := s.directory.getLayout().SegmentBytes; segmentBytes > 0 {
		for offset := int64(0); offset < s.records.getSize(); offset += segmentBytes {
			if _, err := s.records.file.ReadAt(make([]byte, 1), offset); err != nil {
				return fmt.Errorf("segment %d of %s: %w", offset/segmentBytes, recordsFileName, err)
			}
		}
	}
	sampleCount := max(minSampleRecordCount, recordCount/samplesPerPass)
	newestIndex, skipRecord := recordCount-min(sampleCount, recordCount), func(uint64, []byte) error { return nil }
	endIndex := rand.Uint64N(newestIndex + sampleCount)
	return errors.Join(
		s.scanIntactRecords(newestIndex, recordCount, skipRecord),
		s.scanIntactRecords(endIndex-min(sampleCount, endIndex), min(endIndex, newestIndex), skipRecord),
	)
}
