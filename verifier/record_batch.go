package verifier

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// A batch ends at either limit. Several hundred signatures approach the lowest cost of batch verification.
const (
	maxBatchRecordCount = 512
	maxBatchSize        = 1 << 20
)

// recordBatch is a run of consecutive records. Everything that needs no ledger state is checked on its own
// goroutine, ahead of the replay.
type recordBatch struct {
	firstIndex uint64
	records    [][]byte
	// decoded is closed once entries and err are final.
	decoded chan struct{}
	// entries holds the decodable prefix of records, and err says what is wrong with the record after it.
	entries []machine.Proposal
	err     error
}

// readBatches sends the export's batches in order, and closes batches after the last one or the first error.
func readBatches(ctx context.Context, reader *bufio.Reader, network protocol.NetworkID, firstIndex, recordCount uint64, batches chan<- *recordBatch) {
	defer close(batches)
	for index := firstIndex; index < recordCount; {
		batch := readBatch(reader, index, recordCount)
		index += uint64(len(batch.records))
		isLast := batch.err != nil
		go batch.decode(network)
		select {
		case batches <- batch:
		case <-ctx.Done():
			return
		}
		if isLast || ctx.Err() != nil {
			return
		}
	}
}

func readBatch(reader *bufio.Reader, firstIndex, recordCount uint64) *recordBatch {
	batch := &recordBatch{firstIndex: firstIndex, decoded: make(chan struct{})}
	for index, size := firstIndex, 0; index < recordCount; index++ {
		if len(batch.records) == maxBatchRecordCount || size >= maxBatchSize {
			return batch
		}
		record, err := history.ReadFrame(reader, index)
		if errors.Is(err, history.ErrTruncated) {
			err = fmt.Errorf("%w: its checkpoint covers %d records", err, recordCount)
		}
		if err != nil {
			batch.err = err
			return batch
		}
		batch.records = append(batch.records, record)
		size += len(record)
	}
	if _, err := reader.Peek(1); err == nil {
		batch.err = fmt.Errorf("data follows the %d records that the checkpoint covers", recordCount)
	} else if !errors.Is(err, io.EOF) {
		batch.err = err
	}
	return batch
}

func (b *recordBatch) decode(network protocol.NetworkID) {
	defer close(b.decoded)
	var entries [][]byte
	for _, encoded := range b.records {
		record := new(apiv1.HistoryRecord)
		if err := record.UnmarshalVT(encoded); err != nil {
			b.err = fmt.Errorf("decode record: %w", err)
			break
		}
		entries = append(entries, record.Entry)
	}
	b.entries = machine.CheckProposals(transaction.NewLibraryVerifier(network), entries)
}
