package wire

import (
	"io"
	"slices"
)

// initialBufferSize holds a typical message; the buffer doubles while reads fill it.
const initialBufferSize = 512

// maxBufferSize holds at least one frame of any size.
const maxBufferSize = 2 * (HeaderSize + MaxBodySize)

// Reader splits a byte stream into frames. A read timeout loses no bytes, so ReadFrame may be called again.
type Reader struct {
	source io.Reader
	buffer []byte
	offset int
}

// NewReader returns a Reader of source.
func NewReader(source io.Reader) *Reader { return &Reader{source: source} }

// HasFrame reports whether ReadFrame will return without reading from the source.
func (r *Reader) HasFrame() bool {
	frame, err := SplitFrame(r.buffer[r.offset:])
	return frame != nil || err != nil
}

// GetUnread returns the bytes that have arrived after the last frame, and are valid as long as that.
func (r *Reader) GetUnread() []byte { return r.buffer[r.offset:] }

// ReadFrame returns the next frame, which is valid until the next call.
func (r *Reader) ReadFrame() (Frame, error) {
	for {
		frame, err := SplitFrame(r.buffer[r.offset:])
		if frame != nil || err != nil {
			r.offset += len(frame)
			return frame, err
		}
		if err := r.fillBuffer(); err != nil {
			return nil, err
		}
	}
}

// ReleaseBuffer frees a buffer that has grown, unless it holds unread bytes.
func (r *Reader) ReleaseBuffer() {
	if r.offset == len(r.buffer) && cap(r.buffer) > initialBufferSize {
		r.buffer, r.offset = nil, 0
	}
}

func (r *Reader) fillBuffer() error {
	wasFull := len(r.buffer) == cap(r.buffer)
	r.buffer = r.buffer[:copy(r.buffer, r.buffer[r.offset:])]
	r.offset = 0
	if wasFull && cap(r.buffer) < maxBufferSize {
		r.buffer = slices.Grow(r.buffer, max(initialBufferSize, 2*cap(r.buffer))-len(r.buffer))
	}
	byteCount, err := r.source.Read(r.buffer[len(r.buffer):cap(r.buffer)])
	r.buffer = r.buffer[:len(r.buffer)+byteCount]
	if byteCount > 0 {
		return nil // A persistent error repeats on the next read, after the buffered frames.
	}
	return err
}

// ReadSingleFrame reads one frame from source, and no byte after it.
func ReadSingleFrame(source io.Reader) (Frame, error) {
	header := make([]byte, HeaderSize)
	if _, err := io.ReadFull(source, header); err != nil {
		return nil, err
	}
	if _, err := SplitFrame(header); err != nil {
		return nil, err
	}
	frame := newFrame(Frame(header).Type(), getBodySize(header))
	if _, err := io.ReadFull(source, frame.Body()); err != nil {
		return nil, err
	}
	return frame, nil
}
