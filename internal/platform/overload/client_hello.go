package overload

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// These are from RFC 8446 and RFC 7301.
const (
	recordHeaderSize    = 5
	maxRecordSize       = 1 << 14
	handshakeRecordType = 22
	// helloFixedSize covers the message's type and length, the legacy version and the random.
	helloFixedSize    = 4 + 2 + 32
	alpnExtensionType = 16
)

// typicalHelloSize holds the Go client's ClientHello.
const typicalHelloSize = 384

// readFirstRecord returns a TLS client's first record, and anything that it has read after that.
func readFirstRecord(socket io.Reader) ([]byte, error) {
	input := make([]byte, typicalHelloSize)
	readCount, err := io.ReadAtLeast(socket, input, recordHeaderSize)
	if input = input[:readCount]; err != nil || input[0] != handshakeRecordType { // net/http answers a request without TLS.
		return input, err
	}
	size := int(binary.BigEndian.Uint16(input[3:]))
	if size > maxRecordSize {
		return nil, fmt.Errorf("the first TLS record has %d bytes, limit is %d", size, maxRecordSize)
	}
	if missingCount := recordHeaderSize + size - readCount; missingCount > 0 {
		input = slices.Grow(input, missingCount)[:readCount+missingCount]
		_, err = io.ReadFull(socket, input[readCount:])
	}
	return input, err
}

// listProtocolNames returns the ALPN names of the ClientHello in record. It has none if the message is malformed, or continues in another record.
func listProtocolNames(record cryptobyte.String) (names []string) {
	var skipped, extensions, extension, list, name cryptobyte.String
	if !record.Skip(recordHeaderSize+helloFixedSize) || !record.ReadUint8LengthPrefixed(&skipped) || !record.ReadUint16LengthPrefixed(&skipped) ||
		!record.ReadUint8LengthPrefixed(&skipped) || !record.ReadUint16LengthPrefixed(&extensions) {
		return nil
	}
	for extensionType := uint16(0); extensions.ReadUint16(&extensionType) && extensions.ReadUint16LengthPrefixed(&extension); {
		if extensionType == alpnExtensionType && extension.ReadUint16LengthPrefixed(&list) {
			for list.ReadUint8LengthPrefixed(&name) {
				names = append(names, string(name))
			}
		}
	}
	return names
}
