package gateway

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// component is a part of the gateway whose failure stops all streams of one direction.
type component string

const (
	componentConnection    component = "the NATS connection"
	componentSource        component = "the JetStream source"
	componentOutput        component = "the NATS output"
	componentSubscriptions component = "every subscription"
)

// readiness holds the error of each component that makes no progress.
type readiness struct {
	mutex    sync.Mutex
	failures map[component]error
}

// setFailure takes nil for a component that has recovered.
func (r *readiness) setFailure(name component, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.failures == nil {
		r.failures = map[component]error{}
	}
	r.failures[name] = err
}

func (r *readiness) getFailure(name component) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.failures[name]
}

func (r *readiness) joinFailures() (joined error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(r.failures)) {
		if err := r.failures[name]; err != nil {
			joined = errors.Join(joined, fmt.Errorf("%s fails: %w", name, err))
		}
	}
	return joined
}

// checkReadiness returns why the gateway publishes or delivers no stream. One failed stream among others is no reason.
func (g *gateway) checkReadiness() error {
	if g.sender == nil {
		return g.readiness.joinFailures()
	}
	return errors.Join(g.readiness.joinFailures(), g.sender.checkReadiness())
}
