// Package retry computes jittered delays, which keep many clients from retrying in step.
package retry

import (
	"context"
	"math/rand/v2"
	"time"
)

// AddJitter returns a uniformly random duration from 0.75 to 1.25 times delay.
func AddJitter(delay time.Duration) time.Duration {
	return time.Duration(float64(delay) * (0.75 + rand.Float64()/2))
}

// GetDelay returns initial, doubled attempt times up to limit, with jitter.
func GetDelay(attempt int, initial, limit time.Duration) time.Duration {
	return AddJitter(min(initial<<min(attempt, 20), limit))
}

// Sleep waits for delay. It returns ctx.Err() when ctx ends first.
func Sleep(ctx context.Context, delay time.Duration) error {
	timer := time.NewTimer(delay)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
	return ctx.Err()
}
