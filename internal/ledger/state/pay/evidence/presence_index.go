package evidence

import "slices"

// maxPresenceIndex exceeds the number of relays that any version of the rules lets hold a stake at once.
const maxPresenceIndex = 1 << 20

// presenceIndex gives each relay with a stake the lowest free number from 1 on, so a bitmap does not grow with the relay IDs.
type presenceIndex struct {
	// relays has the relay with number i at i-1, or nil.
	relays []*relay
	// No element before searchStart is nil.
	searchStart int
}

func (p *presenceIndex) find(number uint32) *relay {
	if number == 0 || int(number) > len(p.relays) {
		return nil
	}
	return p.relays[number-1]
}

// restore skips an invalid number, which CheckInvariants reports.
func (p *presenceIndex) restore(r *relay) {
	if r.PresenceIndex != 0 && r.PresenceIndex <= maxPresenceIndex {
		p.relays = append(p.relays, make([]*relay, max(0, int(r.PresenceIndex)-len(p.relays)))...)
		p.relays[r.PresenceIndex-1] = r
	}
}

func (p *presenceIndex) add(r *relay) {
	if offset := slices.Index(p.relays[p.searchStart:], nil); offset >= 0 {
		p.searchStart += offset + 1
	} else {
		p.searchStart = len(p.relays) + 1
	}
	r.PresenceIndex = uint32(p.searchStart)
	p.restore(r)
}

// remove keeps the length of p.relays equal to that of a restored index.
func (p *presenceIndex) remove(r *relay) {
	if r.PresenceIndex == 0 {
		return
	}
	p.relays[r.PresenceIndex-1], p.searchStart, r.PresenceIndex = nil, min(p.searchStart, int(r.PresenceIndex)-1), 0
	for len(p.relays) > 0 && p.relays[len(p.relays)-1] == nil {
		p.relays = p.relays[:len(p.relays)-1]
	}
}
