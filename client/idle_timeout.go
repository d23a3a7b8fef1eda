package client

import (
	"context"
	"io"
	"time"
)

type progressContextKey struct{}

// withProgressCallback makes the calls under the returned context run onProgress whenever bytes of a response arrive.
func withProgressCallback(ctx context.Context, onProgress func()) context.Context {
	return context.WithValue(ctx, progressContextKey{}, onProgress)
}

// observeProgress returns body, with the callback of withProgressCallback if ctx has one.
func observeProgress(ctx context.Context, body io.ReadCloser) io.ReadCloser {
	if onProgress, isSet := ctx.Value(progressContextKey{}).(func()); isSet {
		return progressReader{body, onProgress}
	}
	return body
}

type progressReader struct {
	io.ReadCloser
	onProgress func()
}

// Read implements io.Reader.
func (r progressReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	if count > 0 {
		r.onProgress()
	}
	return count, err
}

// callWithIdleTimeout runs try until no byte of its response has arrived for timeout.
func callWithIdleTimeout(ctx context.Context, timeout time.Duration, try func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	err := try(withProgressCallback(ctx, func() { timer.Reset(timeout) }))
	if err != nil && ctx.Err() != nil && getFinalError(err) == nil {
		return context.Cause(ctx)
	}
	return err
}
