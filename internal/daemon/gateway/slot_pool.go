package gateway

import "sync"

// maxShareRatio lets one stream take three quarters of the slots that the others leave.
const maxShareRatio = 3

// slotPool bounds waiting requests, and keeps the requests of one stream from taking the slots of the others.
type slotPool struct {
	capacity int

	mutex      sync.Mutex
	totalCount int
	counts     map[string]int
}

func newSlotPool(capacity int) *slotPool {
	return &slotPool{capacity: capacity, counts: map[string]int{}}
}

// tryAcquire never waits. All stalled streams together get no slot from the second half, however many they are.
func (p *slotPool) tryAcquire(streamName string, isStalled bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	freeCount := p.capacity - p.totalCount
	if p.counts[streamName] >= maxShareRatio*freeCount || isStalled && p.totalCount >= freeCount {
		return false
	}
	p.totalCount++
	p.counts[streamName]++
	return true
}

func (p *slotPool) releaseSlot(streamName string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.totalCount--
	if p.counts[streamName]--; p.counts[streamName] == 0 {
		delete(p.counts, streamName)
	}
}
