package watch

import (
	"sync"
	"sync/atomic"

	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// registry indexes watchers by the key in their filter, which the ledger need not know yet.
type registry struct {
	count atomic.Int64
	mutex sync.Mutex
	byKey map[identity.PublicKey]map[*Watcher]struct{}
}

func (r *registry) getCount() int { return int(r.count.Load()) }

func (r *registry) add(watcher *Watcher) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byKey == nil {
		r.byKey = map[identity.PublicKey]map[*Watcher]struct{}{}
	}
	if r.byKey[watcher.key] == nil {
		r.byKey[watcher.key] = map[*Watcher]struct{}{}
	}
	r.byKey[watcher.key][watcher] = struct{}{}
	r.count.Add(1)
}

func (r *registry) remove(watcher *Watcher) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.byKey[watcher.key], watcher)
	if len(r.byKey[watcher.key]) == 0 {
		delete(r.byKey, watcher.key)
	}
	r.count.Add(-1)
}

func (r *registry) wake(key identity.PublicKey) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for watcher := range r.byKey[key] {
		watcher.wake()
	}
}

func (r *registry) wakeAll() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, watchers := range r.byKey {
		for watcher := range watchers {
			watcher.wake()
		}
	}
}
