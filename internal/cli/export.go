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
	Out   string    `required:"" placeholder:"FILE" help:"File to create."`
	Since dateValue `placeholder:"DATE" help:"Start at the last signed state at or before this day or RFC 3339 time, for 'verify --from'. The default is the genesis."`
	As    string    `type:"path" placeholder:"FILE" help:"Key file of a relay, sponsor or funded account, which needs none of the slots that anonymous exports share."`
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
	if c.Since.start.IsZero() {
		return s.downloadFile(c.Out, (*client.Client).Export)
	}
	return s.downloadFile(c.Out, func(ledger *client.Client, ctx context.Context, file io.Writer) error {
		return ledger.ExportSince(ctx, c.Since.start, file)
	})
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

type downloadMethod = func(*client.Client, context.Context, io.Writer) error

// downloadFile creates path only once the download is complete.
func (s *session) downloadFile(path string, method downloadMethod) error {
	if _, err := s.connect(); err != nil {
		return err
	}
	var byteCount int64
	if err := durable.StreamNewFile(path, publicFileMode, func(file io.Writer) (err error) {
		byteCount, err = s.download(file, method)
		return err
	}); err != nil {
		return err
	}
	return s.printRecord(output.NewRecord("file", path).Add("byte_count", byteCount))
}

// download needs a connected session. The timeout applies to each wait for data.
func (s *session) download(destination io.Writer, method downloadMethod) (byteCount int64, err error) {
	ctx, extendTimeout, cancel := withIdleTimeout(s.ctx, s.Timeout)
	defer cancel()
	reportProgress := s.newProgressReporter()
	counter := &progressWriter{Writer: destination, report: func(byteCount int64) {
		extendTimeout()
		reportProgress("downloaded %d MiB", byteCount>>20)
	}}
	err = method(s.ledger, ctx, counter)
	return counter.byteCount, err
}

func withIdleTimeout(parent context.Context, timeout time.Duration) (ctx context.Context, extend, cancel func()) {
	ctx, cancelCause := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancelCause(context.DeadlineExceeded) })
	return ctx, func() { timer.Reset(timeout) }, func() { timer.Stop(); cancelCause(nil) }
}
