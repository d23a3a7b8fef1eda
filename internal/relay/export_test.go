package relay

import "github.com/streamjury/streamjury/internal/durable"

// DelayRunFileWrites blocks each write of RunFile until isReleased is closed.
func (c *Config) DelayRunFileWrites(isReleased <-chan struct{}) {
	c.writeRunFile = func(path string, content []byte) error {
		<-isReleased
		return durable.WriteFile(path, content)
	}
}

// WriteWithRunDigest lets a test write a run file as a relay does.
var WriteWithRunDigest = writeWithRunDigest
