package overload

import (
	"encoding/binary"
	"io"
	"net"
	"time"
)

// NoticeProtocolName, among the ALPN names of a ClientHello, lets the server precede its first TLS record with notices.
// A notice is its type (1) | a duration. It is unauthenticated, and can only delay a client.
const NoticeProtocolName = "streamjury.wait"

const (
	// noticeQueued promises a ServerHello or noticeBusy within its duration.
	noticeQueued = 'Q'
	// noticeBusy has the retry delay, and ends the connection.
	noticeBusy = 'B'
	noticeSize = 1 + DurationSize
	// DurationSize is the size of AppendDuration's result.
	DurationSize = 2
	durationUnit = 10 * time.Millisecond
	// noticeDelay spares a short wait the cost of a notice.
	noticeDelay = time.Second
)

// AppendDuration appends a wait or a retry delay, as a big-endian count of 10 ms.
func AppendDuration(output []byte, duration time.Duration) []byte {
	return binary.BigEndian.AppendUint16(output, uint16(min(duration, MaxRetryDelay)/durationUnit))
}

// ParseDuration reverses AppendDuration. input has at least DurationSize bytes.
func ParseDuration(input []byte) time.Duration {
	return min(time.Duration(binary.BigEndian.Uint16(input))*durationUnit, MaxRetryDelay)
}

// writeNotice leaves a failure to the socket's next use.
func writeNotice(socket net.Conn, noticeType byte, duration time.Duration) {
	_, _ = socket.Write(AppendDuration([]byte{noticeType}, duration))
}

// noticeReader removes the notices from the start of a client's input.
type noticeReader struct {
	net.Conn
	// onQueued is nil after the first notice, so that a server can extend a timeout only once.
	onQueued   func(maxWait time.Duration)
	hasRecords bool
}

// NewNoticeReader returns the connection for a TLS client that offers NoticeProtocolName. It calls onQueued when the server
// asks for more time, and a read returns a *BusyError when the server refuses the handshake.
func NewNoticeReader(socket net.Conn, onQueued func(maxWait time.Duration)) net.Conn {
	return &noticeReader{Conn: socket, onQueued: onQueued}
}

func (r *noticeReader) Read(buffer []byte) (int, error) {
	for {
		byteCount, err := r.Conn.Read(buffer)
		for ; !r.hasRecords && byteCount > 0; byteCount = copy(buffer, buffer[min(noticeSize, byteCount):byteCount]) {
			if r.hasRecords = buffer[0] != noticeBusy && (buffer[0] != noticeQueued || r.onQueued == nil); r.hasRecords {
				break
			}
			if err := r.handleNotice(buffer[:min(noticeSize, byteCount)]); err != nil {
				return 0, err
			}
		}
		if r.hasRecords || err != nil {
			return byteCount, err
		}
	}
}

// handleNotice reads the rest of the notice that starts with prefix.
func (r *noticeReader) handleNotice(prefix []byte) error {
	var notice [noticeSize]byte
	if _, err := io.ReadFull(r.Conn, notice[copy(notice[:], prefix):]); err != nil {
		return err
	}
	duration := ParseDuration(notice[1:])
	if notice[0] == noticeBusy {
		return &BusyError{duration}
	}
	r.onQueued(duration)
	r.onQueued = nil
	return nil
}
