package cli

import (
	"context"
	"io"
	"time"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/platform/durable"
)

// publicFileMode is for files that hold no secret.
const publicFileMode = 0o644

type exportCommand struct {
	Out string `required:"" placeholder:"FILE" help:"File to create."`
	As  string `type:"path" placeholder:"FILE" help:"Key file of a relay, sponsor or funded account, which needs none of the slots that anonymous exports share."`
}

func (c *exportCommand) Run(s *session) error {
	if c.As != "" {
		key, err := loadKey("as", c.As)
		if err != nil {
			return err
		}
		if _, err := s.connectAs(key); err != nil {
			return err
		}
	}
	return s.downloadFile(c.Out, (*client.Client).Export)
}

// progressWriter passes the running byte count to report.
type progressWriter struct {
	io.Writer
	byteCount int64
	report    func(byteCount int64)
}

func (w *progressWriter) Write(data []byte) (int, error) {
	w.byteCount += int64(len(data))
	w.report(w.byteCount)
	return w.Writer.Write(data)
}

// downloadFile creates path only once the download is complete. The timeout applies to each wait for data.
func (s *session) downloadFile(path string, download func(*client.Client, context.Context, io.Writer) error) error {
	ledger, err := s.connect()
	if err != nil {
		return err
	}
	ctx, extendTimeout, cancel := withIdleTimeout(s.ctx, s.Timeout)
	defer cancel()
	reportProgress := s.newProgressReporter()
	counter := &progressWriter{report: func(byteCount int64) {
		extendTimeout()
		reportProgress("downloaded %d MiB", byteCount>>20)
	}}
	if err := durable.StreamNewFile(path, publicFileMode, func(file io.Writer) error {
		counter.Writer = file
		return download(ledger, ctx, counter)
	}); err != nil {
		return err
	}
	return s.printRecord(output.NewRecord("file", path).Add("byte_count", counter.byteCount))
}

func withIdleTimeout(parent context.Context, timeout time.Duration) (ctx context.Context, extend, cancel func()) {
	ctx, cancelCause := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancelCause(context.DeadlineExceeded) })
	return ctx, func() { timer.Reset(timeout) }, func() { timer.Stop(); cancelCause(nil) }
}
