package consensus

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// A batch is the data of one log entry:
//
//	incarnation  8 bytes, little-endian; the proposer
//	sequence     8 bytes, little-endian; increases with each batch of that incarnation
//	commands     each a varint length and that many bytes
//	trailer      the proposer's signature, encoded as a command; absent before machine version 4
const batchHeaderBytes = 16

// typicalCommandBytes is just below the size of the smallest transaction.
const typicalCommandBytes = 128

// requestID identifies a batch or a read request.
type requestID struct{ incarnation, sequence uint64 }

func (id requestID) appendTo(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, id.incarnation), id.sequence)
}

// decodeRequestID returns the zero requestID when data is shorter than batchHeaderBytes.
func decodeRequestID(data []byte) requestID {
	if len(data) < batchHeaderBytes {
		return requestID{}
	}
	return requestID{binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:])}
}

func encodeBatch(id requestID, proposals []Proposal) []byte {
	size := batchHeaderBytes + protowire.SizeBytes(trailerBytes)
	for _, proposal := range proposals {
		size += protowire.SizeBytes(len(proposal.Command))
	}
	data := id.appendTo(make([]byte, 0, size))
	for _, proposal := range proposals {
		data = protowire.AppendBytes(data, proposal.Command)
	}
	return data
}

// DecodeCommands returns the commands of a batch as slices of data.
func DecodeCommands(data []byte) ([][]byte, error) {
	commands, err := splitBatch(data)
	if len(commands) > 0 && isTrailer(commands[len(commands)-1]) {
		commands = commands[:len(commands)-1]
	}
	return commands, err
}

// splitBatch returns the commands and the trailer.
func splitBatch(data []byte) ([][]byte, error) {
	if len(data) < batchHeaderBytes {
		return nil, fmt.Errorf("batch has %d bytes, expected at least %d", len(data), batchHeaderBytes)
	}
	commands := make([][]byte, 0, len(data)/typicalCommandBytes)
	for rest := data[batchHeaderBytes:]; len(rest) > 0; {
		command, length := protowire.ConsumeBytes(rest)
		if length < 0 {
			return nil, fmt.Errorf("command %d of batch: %w", len(commands), protowire.ParseError(length))
		}
		commands, rest = append(commands, command[:len(command):len(command)]), rest[length:]
	}
	return commands, nil
}
