package archive

import "google.golang.org/protobuf/encoding/protowire"

func appendVarints(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = protowire.AppendVarint(buffer, number)
	}
	return buffer
}

// varintReader returns zero values after an error.
type varintReader struct {
	unread []byte
	err    error
}

func (r *varintReader) readNumber() uint64 {
	number, size := protowire.ConsumeVarint(r.unread)
	r.skipBytes(size)
	return number
}

// readBytes reads a length and that many bytes, which it does not copy.
func (r *varintReader) readBytes() []byte {
	value, size := protowire.ConsumeBytes(r.unread)
	r.skipBytes(size)
	return value
}

func (r *varintReader) skipBytes(size int) {
	if size < 0 {
		r.unread, r.err = nil, protowire.ParseError(size)
	} else {
		r.unread = r.unread[size:]
	}
}
