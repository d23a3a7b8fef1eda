package issuerclient

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
)

// A packet costs an issuer's host about 3% of a join, so this file sends a join in as few as possible.

// coalescingSocket sends the last message of a TLS handshake together with the first request.
type coalescingSocket struct {
	net.Conn
	// isHandshaking is cleared before any concurrent use. Until then a write waits for the next read.
	isHandshaking bool
	pending       []byte
}

func (s *coalescingSocket) Read(buffer []byte) (int, error) {
	if s.isHandshaking && s.pending != nil {
		if err := s.flush(); err != nil {
			return 0, err
		}
	}
	return s.Conn.Read(buffer)
}

func (s *coalescingSocket) Write(data []byte) (int, error) {
	if !s.isHandshaking && s.pending == nil {
		return s.Conn.Write(data)
	}
	if s.pending = append(s.pending, data...); s.isHandshaking {
		return len(data), nil
	}
	if err := s.flush(); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Close sends one reset, where a FIN takes up to four packets, and is retransmitted to an overloaded host.
func (s *coalescingSocket) Close() error {
	if socket, isTCP := s.Conn.(interface{ SetLinger(int) error }); isTCP {
		_ = socket.SetLinger(0) // A failure costs only packets.
	}
	return s.Conn.Close()
}

func (s *coalescingSocket) flush() error {
	_, err := s.Conn.Write(s.pending)
	s.pending = nil
	return err
}

// alertlessConn closes without a TLS alert. Each response states its own end.
type alertlessConn struct{ *tls.Conn }

func (c alertlessConn) Close() error { return c.NetConn().Close() }

// bufferBody lets net/http write the body of request together with its header.
func bufferBody(request *http.Request) error {
	defer request.Body.Close()
	body, err := io.ReadAll(request.Body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	return err
}
