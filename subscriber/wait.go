package subscriber

import "context"

// waitForChange returns when pollMessage may have a result. If it can, it reads the primary's link meanwhile.
func (s *Subscription) waitForChange(ctx context.Context) error {
	if ctx.Err() == nil && s.borrowLink() {
		s.borrowed.ReadBorrowed(ctx)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.borrowed.Return()
		s.borrowed, s.isNextReading = nil, false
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
func (s *Subscription) borrowLink() (isBorrowed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if primary := s.links[s.stats.PrimaryRelay]; primary != nil && len(s.queue.wake) == 0 && !s.queue.isAwaitingKey && primary.Borrow() {
		s.borrowed, s.isNextReading = primary, true
	}
	return s.isNextReading
}

func (s *Subscription) wakeNextLocked() {
	if s.isNextReading {
		s.borrowed.InterruptRead()
	} else if s.borrowed == nil {
		s.queue.wake.notify()
	}
}
