package replica

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// startTransfer runs on the goroutine that owns the StateMachine.
func (r *Replica) startTransfer(offer *replicapb.Envelope) {
	send := func(ctx context.Context, exchange func(io.ReadWriter) error) {
		err := r.transport.SendSnapshot(ctx, offer, exchange)
		if err != nil {
			r.config.Logger.Warn("transfer to a lagging peer failed", "peer", offer.To, "error", err)
		} else {
			r.metrics.snapshots.WithLabelValues("sent").Inc()
		}
		r.completions.put(func() { r.core.ReportTransfer(protocol.ReplicaID(offer.To), err == nil) })
		if errors.Is(err, ErrMissingRecords) {
			r.completions.put(r.core.ReportMissingRecords)
		}
	}
	if ctx := r.captures.ctx; offer.SendsRecords {
		r.captures.goroutines.Go(func() { send(ctx, func(stream io.ReadWriter) error { return r.sendRecords(ctx, stream) }) })
		return
	}
	r.stopOnError(r.startCapture(ScopeFull, func(ctx context.Context, capture Capture) {
		send(ctx, func(stream io.ReadWriter) error { return capture.Encode(stream, r.config.Network) })
	}))
}

func (r *Replica) sendRecords(ctx context.Context, stream io.ReadWriter) error {
	head := new(Head)
	if err := protodelim.UnmarshalFrom(bufio.NewReader(stream), head); err != nil {
		return fmt.Errorf("read the receiver's head: %w", err)
	}
	return SendRecords(stream, r.config.StateMachine, head, r.signedState.Load(), func() (TransferEnd, error) {
		return callElsewhere(ctx, r.postApplyJob, r.applier.GetTransferEnd)
	})
}

func (r *Replica) receiveTransfer(offer *replicapb.Envelope, stream io.ReadWriter) error {
	err := r.catchUpFrom(offer, stream)
	if errors.Is(err, ErrBadTransfer) {
		r.config.Logger.Warn("catching up failed, and will resume", "peer", offer.From, "error", err)
	} else {
		r.stopOnError(err)
	}
	return err
}

func (r *Replica) catchUpFrom(offer *replicapb.Envelope, stream io.ReadWriter) (err error) {
	if !r.catchUpMutex.TryLock() {
		return fmt.Errorf("%w: another one is running", ErrBadTransfer)
	}
	defer r.catchUpMutex.Unlock()
	if isExpected, err := callElsewhere(r.ctx, r.postPeerEvent, func() bool { return r.core.AcceptsOffer(offer) }); err != nil {
		return err
	} else if !isExpected {
		return fmt.Errorf("%w: its offer in term %d is outdated or early", ErrBadTransfer, offer.GetSnapshotTerm())
	}
	catchUp, err := callElsewhere(r.ctx, r.postApplyJob, r.config.StateMachine.StartCatchUp)
	if err != nil {
		return err
	}
	head, err := catchUp.Open()
	if err != nil {
		return err
	}
	defer func() { r.stopOnError(catchUp.Close()) }()
	r.config.Logger.Info("catching up from a peer's history", "peer", offer.From, "record_count", head.RecordCount)
	if offer.SendsRecords {
		if _, err := protodelim.MarshalTo(stream, head); err != nil {
			return fmt.Errorf("%w: %w", ErrBadTransfer, err)
		}
	}
	staged, err := ReceiveTransfer(offer, stream, r.config.Network, catchUp, r.store)
	if err != nil {
		return err
	}
	r.metrics.snapshots.WithLabelValues("received").Inc()
	return r.offerStagedSnapshot(staged, func() bool { return r.core.StepSnapshot(offer, staged) })
}

func (r *Replica) postApplyJob(run func()) { r.applyJobs.put(applyJob{run: run}) }

// callElsewhere returns the result of call, which post runs on another goroutine.
func callElsewhere[Result any](ctx context.Context, post func(func()), call func() Result) (result Result, _ error) {
	results := make(chan Result, 1)
	post(func() { results <- call() })
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	}
}
