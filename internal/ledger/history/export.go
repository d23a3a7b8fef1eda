package history

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// An export is exportMagic, a frame with the ExportHeader, and one frame for each record that the header's
// checkpoint covers.
const (
	exportMagicPrefix = "streamjury-export "
	exportMagic       = exportMagicPrefix + "v1\n"
	headerFrameIndex  = math.MaxUint64
	stateFrameIndex   = headerFrameIndex - 1
)

// WriteExportHeader writes everything that precedes an export's first record.
func WriteExportHeader(writer io.Writer, header *apiv1.ExportHeader) error {
	encoded, err := header.MarshalVT()
	if err != nil {
		return fmt.Errorf("encode export header: %w", err)
	}
	_, err = writer.Write(AppendFrame([]byte(exportMagic), headerFrameIndex, encoded))
	return err
}

// ReadExportHeader reads everything that precedes an export's first record. ReadFrame then reads the records.
func ReadExportHeader(reader io.Reader) (*apiv1.ExportHeader, error) {
	magic, err := ReadBytes(reader, len(exportMagic))
	switch {
	case err != nil:
		return nil, err
	case !strings.HasPrefix(string(magic), exportMagicPrefix):
		return nil, fmt.Errorf("input is not a ledger export: it starts with %q, expected %q", magic, exportMagic)
	case string(magic) != exportMagic:
		return nil, fmt.Errorf("export format is %q, and this program reads %q", magic, exportMagic)
	}
	encoded, err := ReadFrame(reader, headerFrameIndex)
	if err != nil {
		return nil, err
	}
	header := &apiv1.ExportHeader{}
	if err := header.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode header: %w", err)
	}
	if header.Genesis == nil || header.Checkpoint == nil {
		return nil, errors.New("header lacks its genesis or its checkpoint")
	}
	return header, nil
}

// WriteSignedState writes the frame that follows the header of an export which starts at a state.
func WriteSignedState(writer io.Writer, signed *apiv1.SignedState) error {
	encoded, err := signed.MarshalVT()
	if err == nil {
		_, err = writer.Write(AppendFrame(nil, stateFrameIndex, encoded))
	}
	return err
}

// ReadSignedState reads what WriteSignedState wrote.
func ReadSignedState(reader io.Reader) (*apiv1.SignedState, error) {
	encoded, err := ReadFrame(reader, stateFrameIndex)
	if err != nil {
		return nil, err
	}
	signed := new(apiv1.SignedState)
	return signed, signed.UnmarshalVT(encoded)
}
