package admission

// poolShareDivisor makes it take about 200 holders to exhaust 1,024 slots, while the first may hold 16.
const poolShareDivisor = 64

// Pool shares Size slots among holders. Each may hold a fixed fraction of the slots that remain free, so the share of
// one holder shrinks as the pool fills, and the last slots go only to holders that have none.
type Pool[Holder comparable] struct {
	Size          int
	usedCount     int
	countByHolder map[Holder]int
}

// Acquire reports whether holder got a slot.
func (p *Pool[Holder]) Acquire(holder Holder) bool {
	if p.countByHolder[holder]*poolShareDivisor >= p.Size-p.usedCount {
		return false
	}
	if p.countByHolder == nil {
		p.countByHolder = make(map[Holder]int)
	}
	p.countByHolder[holder]++
	p.usedCount++
	return true
}

// Release returns one slot of holder.
func (p *Pool[Holder]) Release(holder Holder) {
	p.usedCount--
	if p.countByHolder[holder]--; p.countByHolder[holder] == 0 {
		delete(p.countByHolder, holder)
	}
}
