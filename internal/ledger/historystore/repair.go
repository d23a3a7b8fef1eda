package historystore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/history"
)

// repairChunkBytes limits the data of one RepairMessage, which shares a connection with the log.
const repairChunkBytes = 1 << 20

// GetRepairRequest returns what to ask of a peer that holds the same history, or nil if no record is missing.
func (s *Scrubber) GetRepairRequest() *apiv1.RepairMessage {
	if s.pass == nil || !s.pass.isBlocked {
		return nil
	}
	return &apiv1.RepairMessage{RecordIndex: s.pass.checked.GetRecordCount(), Offset: uint64(len(s.pass.received))}
}

// AnswerRepairRequest returns nil if this store lacks the record too.
func (s *Store) AnswerRepairRequest(request *apiv1.RepairMessage) *apiv1.RepairMessage {
	if request.Offset > history.MaxRecordSize+history.FrameOverhead {
		return nil
	}
	var frames []byte
	endOffset := int(request.Offset) + repairChunkBytes
	// The frames before an error are still useful.
	_ = s.scanIntactRecords(request.RecordIndex, s.GetRecordCount(), func(index uint64, record []byte) error {
		if frames = history.AppendFrame(frames, index, record); len(frames) >= endOffset {
			return io.EOF
		}
		return nil
	})
	if len(frames) <= int(request.Offset) {
		return nil
	}
	return &apiv1.RepairMessage{RecordIndex: request.RecordIndex, Offset: request.Offset, Data: frames[request.Offset:min(endOffset, len(frames))]}
}

// ReceiveRepair stores the complete frames that answer adds. It returns false for an answer to an earlier request.
func (s *Scrubber) ReceiveRepair(answer *apiv1.RepairMessage) (isUsed bool, err error) {
	request := s.GetRepairRequest()
	if request == nil || request.RecordIndex != answer.RecordIndex || request.Offset != answer.Offset {
		return false, nil
	}
	pass := s.pass
	pass.received = append(pass.received, answer.Data...)
	reader, intactSize := bytes.NewReader(pass.received), 0
	var readErr error
	for index := request.RecordIndex; index < pass.target.GetRecordCount() && readErr == nil; index++ {
		if _, readErr = history.ReadFrame(reader, index); readErr == nil {
			intactSize = len(pass.received) - reader.Len()
		}
	}
	if intactSize == 0 && errors.Is(readErr, history.ErrTruncated) {
		return true, nil
	}
	frames := pass.received[:intactSize]
	if pass.isOffsetUnverified && !s.fitsStoredOffsets(frames) {
		pass.received = nil
		return false, nil
	}
	if err = s.restoreBytes(&s.store.records, pass.offset, frames); errors.Is(err, ErrUnreadable) {
		if s.postponeRepair() {
			s.SkipRecord()
		}
		return false, nil
	}
	pass.received, pass.isBlocked = nil, false
	return true, err
}

// fitsStoredOffsets reports whether the first of frames, written at the pass's offset, would end at its stored offset.
func (s *Scrubber) fitsStoredOffsets(frames []byte) bool {
	endOffset, err := s.store.readStartOffset(s.pass.checked.GetRecordCount() + 1)
	return err == nil && len(frames) > 0 && endOffset-s.pass.offset == int64(binary.BigEndian.Uint32(frames))+history.FrameOverhead
}
