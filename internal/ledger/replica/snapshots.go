package replica

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/platform/retry"
)

// captureGroup runs the goroutines that write Captures, and ends them before the StateMachine is restored.
// It belongs to the goroutine that owns the StateMachine.
type captureGroup struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

func (g *captureGroup) reset(parent context.Context) { g.ctx, g.cancel = context.WithCancel(parent) }

func (g *captureGroup) cancelAndWait() {
	g.cancel()
	g.goroutines.Wait()
}

// startCapture captures the state, and passes it to write on a new goroutine. A failed capture stops the replica.
func (r *Replica) startCapture(scope SnapshotScope, write func(context.Context, Capture)) error {
	capture, err := r.applier.CaptureSnapshot(scope)
	if err != nil {
		return err
	}
	ctx := r.captures.ctx
	r.captures.goroutines.Go(func() {
		write(ctx, capture)
		r.stopOnError(capture.Close())
	})
	return nil
}

func (r *Replica) saveLocalSnapshot() error {
	return r.startCapture(ScopeLocal, func(_ context.Context, capture Capture) {
		staged, err := r.store.StageSnapshot(capture.Metadata, capture.Save)
		if err != nil {
			r.stopOnError(err)
			return
		}
		r.metrics.snapshots.WithLabelValues("saved").Inc()
		r.stopOnError(r.offerStagedSnapshot(staged, func() bool { return r.core.ReportLocalSnapshot(staged) }))
	})
}

// snapshotPollInterval spaces the checks of SaveSnapshot.
const snapshotPollInterval = 20 * time.Millisecond

// SaveSnapshot returns once the next start would begin at or after the state that was applied before the call.
func (r *Replica) SaveSnapshot(ctx context.Context) error {
	// The detour through the apply loop makes the core know of the task that is running.
	postAfterTask := func(run func()) { r.postApplyJob(func() { r.completions.put(run) }) }
	index, err := callElsewhere(ctx, postAfterTask, r.core.RequestSnapshot)
	for err == nil && r.storedSnapshotIndex.Load() < index {
		err = retry.Sleep(ctx, snapshotPollInterval)
	}
	return err
}

// offerStagedSnapshot runs offer on the core's goroutine, and removes the staged file if the core declines it.
func (r *Replica) offerStagedSnapshot(staged consensus.StagedSnapshot, offer func() bool) error {
	accepted := make(chan bool, 1)
	r.completions.put(func() { accepted <- offer() })
	select {
	case <-r.ctx.Done():
	case isAccepted := <-accepted:
		if !isAccepted {
			return r.store.RemoveStaged(staged)
		}
	}
	return nil
}

// Backup writes a self-contained, checksummed copy of everything that was acknowledged before the call.
func (r *Replica) Backup(ctx context.Context, writer io.Writer) error {
	if err := r.ReadBarrier(ctx); err != nil {
		return err
	}
	// The pipe lets the replica abandon a backup whose writer blocks.
	source, sink := io.Pipe()
	defer source.Close()
	defer context.AfterFunc(ctx, func() { _ = sink.CloseWithError(ctx.Err()) })()
	defer context.AfterFunc(r.ctx, func() { _ = sink.CloseWithError(ErrStopped) })()
	r.applyJobs.put(applyJob{run: func() {
		r.stopOnError(r.startCapture(ScopeFull, func(captureCtx context.Context, capture Capture) {
			defer context.AfterFunc(captureCtx, func() { _ = sink.CloseWithError(ErrUnavailable) })()
			_ = sink.CloseWithError(capture.Encode(sink, r.config.Network))
		}))
	}})
	_, err := io.Copy(writer, source)
	return err
}
