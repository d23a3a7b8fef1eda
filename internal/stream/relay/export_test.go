package relay

import (
	"math"

	"github.com/streamjury/streamjury/internal/platform/durable"
)

// DisableRunWriteTimeout makes acknowledgements wait for each write of RunFile, however slow the disk is.
func (c *Config) DisableRunWriteTimeout() { c.runWriteTimeout = math.MaxInt64 }

// DelayRunFileWrites blocks each write of RunFile until isReleased is closed, and restores runWriteTimeout.
func (c *Config) DelayRunFileWrites(isReleased <-chan struct{}) {
	c.runWriteTimeout = 0
	c.writeRunFile = func(path string, content []byte) error {
		<-isReleased
		return durable.WriteFile(path, content)
	}
}

// WriteWithRunDigest lets a test write a run file as a relay does.
var WriteWithRunDigest = writeWithRunDigest

func (s *Server) CountClosureNotices() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.noticedStreams)
}
