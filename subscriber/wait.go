package subscriber

import "context"

// waitForChange returns when pollMessage may have a result. If it can, it reads the primary's link meanwhile.
func (s *Subscription) waitForChange(ctx context.Context) error {
	if s.borrowLink(ctx) {
		s.borrowed.ReadBorrowed()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.borrowed.Return()
		if s.borrowed, s.isNextReading = nil, false; !s.watch.isReused {
			s.watch.stop()
		}
		return nil
	}
	select {
	case <-s.queue.wake:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// borrowLink fails after a change, and while a batch awaits its key, because the queue must then be able to pause.
func (s *Subscription) borrowLink(ctx context.Context) (isBorrowed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if primary := s.links[s.stats.PrimaryRelay]; primary != nil && ctx.Err() == nil && len(s.queue.wake) == 0 && !s.queue.isAwaitingKey && primary.Borrow() {
		s.watchContextLocked(ctx)
		s.borrowed, s.isNextReading = primary, true
	}
	return s.isNextReading
}

// contextWatch interrupts the read of Next when its context ends. It stays in place while Next gets the same context.
type contextWatch struct {
	done <-chan struct{}
	// isReused is false for a context that may be one call's timeout, whose later cancellation must not start a goroutine.
	isReused bool
	cancel   func() bool
}

func (w *contextWatch) stop() {
	if w.cancel != nil {
		w.cancel()
		w.cancel = nil
	}
}

func (s *Subscription) watchContextLocked(ctx context.Context) {
	w, done := &s.watch, ctx.Done()
	if w.done, w.isReused = done, done == w.done; !w.isReused {
		w.stop()
	}
	if w.cancel == nil && done != nil {
		w.cancel = context.AfterFunc(ctx, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.wakeNextLocked()
		})
	}
}

func (s *Subscription) wakeNextLocked() {
	if s.isNextReading {
		s.borrowed.InterruptRead()
	} else if s.borrowed == nil {
		s.queue.wake.notify()
	}
}
