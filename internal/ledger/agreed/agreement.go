// Package agreed follows the watches of two ledger members, and yields the states that both have shown.
package agreed

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/daemoncalls"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// MaxUpdateDelay is how long an update may take from the ledger, beyond the age of its round.
	MaxUpdateDelay = time.Second
	// maxCandidates is how many changes one member may be ahead of the other while the view still follows each.
	maxCandidates = 8
	// maxTimeoutDoublings lets a large update arrive from the second member on a slow link.
	maxTimeoutDoublings = 8
)

// Agreement publishes a state once two members have each shown it. One lying member can delay the view, until its
// difference from the other gets it replaced, but cannot change a record.
type Agreement struct {
	Filter *apiv1.WatchFilter
	Logger *slog.Logger
	// GetSnapshot returns the state after the last call of OnAgreed.
	GetSnapshot func() *Snapshot
	// OnAgreed receives the states of two members that have the same records. The earlier arrived at receivedAt.
	OnAgreed func(first, second *Snapshot, receivedAt time.Time)
	// OnClock receives each time of the ledger that the other member's last update supports, unless the ledger is catching up.
	OnClock func(protocol.Timestamp)

	mutex   sync.Mutex
	sources []*source
	// differsSince is when the present sources began to differ. It is zero while they agree.
	differsSince time.Time
	// replacementCount counts the replacements since the sources last agreed.
	replacementCount int
}

// source is the state according to one member.
type source struct {
	agreement *Agreement
	replace   func()
	latest    *Snapshot
	// candidates holds the states since the last agreed one, that included, oldest first. It is empty before the first update.
	candidates []*Snapshot
	receivedAt time.Time
	isTrusted  bool
}

var _ daemoncalls.MemberWatch = (*source)(nil)

// OpenSource starts from the agreed state. After a replacement it starts from nothing, in case that state was the cause.
func (a *Agreement) OpenSource(replace func()) (*apiv1.WatchRequest, daemoncalls.MemberWatch) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	known, filter := a.GetSnapshot(), a.Filter
	request := &apiv1.WatchRequest{Filter: filter, KnownVersion: known.Version, KnownTimeMs: known.Status.GetTimeMs()}
	isOfOtherKey := filter.GetSponsorKey() != nil && !known.HasSponsorKey(filter.GetSponsorKey())
	if isOfOtherKey || a.replacementCount > 0 {
		request.KnownVersion = 0
	}
	a.differsSince = time.Time{}
	opened := &source{agreement: a, replace: replace, latest: known}
	a.sources = append(a.sources, opened)
	return request, opened
}

// Close implements daemoncalls.MemberWatch.
func (s *source) Close() {
	a := s.agreement
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.sources = slices.DeleteFunc(a.sources, func(open *source) bool { return open == s })
}

// HandleUpdate implements daemoncalls.MemberWatch.
func (s *source) HandleUpdate(update *apiv1.WatchUpdate, isTrusted bool) {
	a := s.agreement
	a.mutex.Lock()
	defer a.mutex.Unlock()
	other := new(source)
	if index := slices.IndexFunc(a.sources, func(open *source) bool { return open != s }); index >= 0 {
		other = a.sources[index]
	}
	s.addUpdate(update, other)
	s.isTrusted = isTrusted
	if isTrusted && (!other.isTrusted || other.latest.Version <= s.latest.Version) {
		other = s
	}
	if ledgerTime := protocol.Timestamp(s.latest.Status.GetTimeMs()); ledgerTime != 0 && !s.latest.IsCatchingUp() && other.supportsTime(ledgerTime) {
		a.OnClock(ledgerTime)
	}
	for index, candidate := range slices.Backward(other.candidates) {
		if !a.isSameState(s.latest, candidate) {
			continue
		}
		a.OnAgreed(s.latest, candidate, other.receivedAt)
		other.candidates = other.candidates[index:]
		s.candidates = s.candidates[len(s.candidates)-1:]
		if index > 0 || candidate == other.latest { // Otherwise s may be withholding the change that other has shown since.
			a.differsSince, a.replacementCount = time.Time{}, 0
			return
		}
		break
	}
	a.replaceSourceIfDue(s, other)
}

// addUpdate shares each route that other has too, which halves the memory and makes most comparisons those of pointers.
func (s *source) addUpdate(update *apiv1.WatchUpdate, other *source) {
	for _, sponsor := range update.Sponsors {
		sponsor.IssuerHeartbeatsMs, sponsor.Budget = nil, nil // No watch follows them, so their values depend on when the member sent the record.
	}
	for index, route := range update.Routes {
		if other.latest != nil && route.EqualVT(other.latest.Routes[protocol.StreamID(route.GetStreamId())]) {
			update.Routes[index] = other.latest.Routes[protocol.StreamID(route.GetStreamId())]
		}
	}
	s.latest, _ = s.latest.ApplyUpdate(update)
	s.receivedAt = time.Now()
	s.candidates = append(slices.Clip(s.candidates[max(0, len(s.candidates)+1-maxCandidates):]), s.latest)
}

// supportsTime reports whether a correct member can show ledgerTime now, given this source's last update.
func (s *source) supportsTime(ledgerTime protocol.Timestamp) bool {
	if len(s.candidates) == 0 {
		return false
	}
	lead := ledgerTime.Sub(protocol.Timestamp(s.latest.Status.GetTimeMs()))
	return lead >= 0 && lead <= time.Since(s.receivedAt)+s.agreement.getMaxAge()
}

// getMaxAge bounds how far an update's time lags behind the ledger's clocks.
func (a *Agreement) getMaxAge() time.Duration {
	return time.Duration(a.GetSnapshot().Parameters.GetRoundMs())*time.Millisecond + MaxUpdateDelay
}

// getTolerance covers the time between two heartbeats of a member.
func (a *Agreement) getTolerance() time.Duration {
	return rpc.GetHeartbeatInterval(a.GetSnapshot().Parameters) + a.getMaxAge()
}

// isSameState ignores the sponsors of no route, which a member never removes. It bounds the difference in time, so that no
// member can hold the view's time still.
func (a *Agreement) isSameState(first, second *Snapshot) bool {
	return protocol.Timestamp(first.Status.GetTimeMs()).Sub(protocol.Timestamp(second.Status.GetTimeMs())).Abs() <= a.getTolerance() &&
		rpc.HaveSameTerms(first.Status, second.Status) && hasSameRecords(first, second, a.Filter)
}

// replaceSourceIfDue cannot know which member is wrong. It tries the one that is behind, and then the one that has stayed.
func (a *Agreement) replaceSourceIfDue(updated, other *source) {
	if a.differsSince.IsZero() {
		a.differsSince = time.Now()
	}
	if other.replace == nil || time.Since(a.differsSince) < a.getTolerance()<<min(a.replacementCount/2, maxTimeoutDoublings) {
		return
	}
	replaced := a.sources[0]
	if a.replacementCount == 0 && updated.latest.Version != other.latest.Version {
		if replaced = other; updated.latest.Version < other.latest.Version {
			replaced = updated
		}
	}
	a.Logger.Warn("two ledger members do not show the same state; watching another one", "duration", time.Since(a.differsSince).Round(time.Millisecond))
	a.differsSince = time.Now()
	a.replacementCount++
	replaced.replace()
	if a.replacementCount%3 == 0 { // Each has now been replaced alone, so neither is the cause. They start together.
		a.sources[1].replace()
	}
}

func hasSameRecords(first, second *Snapshot, filter *apiv1.WatchFilter) bool {
	return first.Relay.EqualVT(second.Relay) && slices.EqualFunc(first.Members, second.Members, (*apiv1.LedgerMember).EqualVT) &&
		maps.EqualFunc(first.Cases, second.Cases, (*apiv1.Case).EqualVT) && maps.EqualFunc(first.Routes, second.Routes, (*apiv1.StreamRoute).EqualVT) &&
		maps.EqualFunc(first.selectSponsors(filter), second.selectSponsors(filter), (*apiv1.Sponsor).EqualVT)
}

// selectSponsors returns the sponsors that filter selects.
func (s *Snapshot) selectSponsors(filter *apiv1.WatchFilter) map[protocol.SponsorID]*apiv1.Sponsor {
	if filter.GetSponsorKey() != nil {
		return s.Sponsors
	}
	selected := map[protocol.SponsorID]*apiv1.Sponsor{}
	for _, route := range s.Routes {
		if id := protocol.SponsorID(route.GetSponsorId()); s.Sponsors[id] != nil {
			selected[id] = s.Sponsors[id]
		}
	}
	return selected
}
