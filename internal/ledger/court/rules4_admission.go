package court

import (
	"cmp"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// maxJuryPercent of the bucket is the most that one counting jury reserves, so that a small network can pay for its follow-up.
const maxJuryPercent = 30

// While the bucket holds ampleJuryCount juries of twice the usual budget, a jury gets that. Its confirmation is then
// shorter, and leaves a longer follow-up window.
const ampleJuryCount = 8

func (c *rules4) advanceCases() {
	c.advancePool()
	c.endOverdueCases()
	if len(c.pools) > 0 {
		c.admitTotalLosses()
		c.admitCases()
	}
}

// HasBackingFor reports whether most of the flags' weight has a hint that satisfies predicate.
func HasBackingFor(record *apiv1.Case, predicate func(*apiv1.SamplingHint) bool) bool {
	var backing uint64
	for _, flag := range record.GetFlags() {
		if predicate(flag.GetAccusation().GetSamples().GetHint()) {
			backing += flag.Weight
		}
	}
	return backing > getBacking(record)/2
}

// admitTotalLosses gives backed flags that allege a total loss the least jury at once, from the reserves. It costs no more
// than their screening, which a small network without a sentinel would delay.
func (c *rules4) admitTotalLosses() {
	if !c.isTooSmallToSampleSilence() || c.isMostlyWatched() {
		return
	}
	for _, queued := range slices.Clone(c.flagQueue) {
		waiting := queued.waiting
		if waiting.PriorCaseCount > 0 || !HasBackingFor(waiting, (*apiv1.SamplingHint).GetIsMostlyDown) {
			continue
		}
		request, isReady := c.requestPanel(waiting)
		request.kind, request.isCounting, request.seatMessages = firstJury, true, rules.LeastCountingSeatMessages
		if isReady && request.class == classBacked && c.admitRequest(request, 0) {
			waiting.SamplingHint.IsMostlyDown = true
		}
	}
}

// getCountingStartMs returns the time from which the samples of a panel that is ordered now can show loss.
func (c *rules4) getCountingStartMs(waiting *apiv1.Case) int64 {
	if waiting.SamplingHint.GetIsAged() {
		return int64(c.now.Add(rules.GetSampleAge(c.epochLength)))
	}
	if waiting.SamplingHint.GetIsSilent() && waiting.FollowUpAtMs != 0 { // A silent sample fails once a heartbeat is due.
		return int64(c.now.Add(c.epochLength / 20))
	}
	return int64(c.now)
}

// requestPanel returns false while no panel could examine the accused.
func (c *rules4) requestPanel(waiting *apiv1.Case) (panelRequest, bool) {
	if selectRecord(waiting) != nil {
		return c.rules2.requestPanel(waiting)
	}
	request, countingMessages := c.requestSampling(waiting), c.getCountingSeatMessages(waiting)
	// In a small network a jury on downtime costs less than its screening.
	if request.kind == screening && waiting.Charge == apiv1.Charge_CHARGE_UNAVAILABLE &&
		countingMessages*uint64(c.parameters.JurySize) <= request.seatMessages*uint64(c.parameters.ScreeningSize) {
		request.kind = firstJury
	}
	if request.kind == followUpJury || request.kind == firstJury && (waiting.SamplingHint != nil || waiting.Charge == apiv1.Charge_CHARGE_UNAVAILABLE) {
		request.isCounting, request.seatMessages = true, countingMessages
	}
	return request, c.getService(waiting.AccusedId) == ServiceActive && c.getCountingStartMs(waiting) >= waiting.FollowUpAtMs
}

// getCountingSeatMessages pays for as many samples of any kind as of brief ones, if the bucket is large enough.
func (c *rules4) getCountingSeatMessages(waiting *apiv1.Case) uint64 {
	count := c.scaleSeatMessages(waiting, rules.CountingSeatMessages)
	if hint := waiting.SamplingHint; hint != nil && (hint.IsLate || hint.IsAged || !hint.IsTotal) {
		count = count * 8 / 5 // A control for lateness, ageing or a whole window adds to each sample.
	}
	if c.convertToBillionths(2*count*uint64(c.parameters.JurySize)) <= c.getAvailable(0)/ampleJuryCount {
		count *= 2
	}
	count = min(count, c.getCapacity()*maxJuryPercent/100/uint64(c.parameters.JurySize))
	// An outage that a sentinel calls total may be one period of several, unless it is a silence. A small budget confirms no other.
	if hint := waiting.SamplingHint; hint.GetIsMostlyDown() && (hint.IsSilent || count < rules.CountingSeatMessages/2) {
		return rules.LeastCountingSeatMessages // A sample that gets nothing costs no more on a fast stream.
	}
	return max(rules.LeastCountingSeatMessages, count)
}

// admitCases orders panels by class, and each class in order: a case that must wait blocks those behind it. Follow-up
// juries go first, because their windows close, and relays that juries have recently acquitted go last.
// Small juries precede the others.
func (c *rules4) admitCases() {
	var requests []panelRequest
	var screeningCount uint64
	isRunning := map[apiv1.AdmissionClass]bool{}
	for _, active := range c.activeCases {
		if hasLivePanel(active) {
			class := GetCurrentPanel(active).AdmissionClass
			if isRunning[class] = true; class == classBacked {
				screeningCount++
			}
		} else if request, isReady := c.requestPanel(active); isReady {
			requests = append(requests, request)
		}
	}
	slices.SortFunc(requests, func(first, second panelRequest) int {
		return cmp.Or(cmp.Compare(getRank(first.class), getRank(second.class)), cmp.Compare(second.kind, first.kind),
			cmp.Compare(first.countRepeatedSuspicions(), second.countRepeatedSuspicions()),
			cmp.Compare(min(first.seatMessages, rules.CountingSeatMessages/2), min(second.seatMessages, rules.CountingSeatMessages/2)),
			cmp.Compare(first.waiting.RedrawCount, second.waiting.RedrawCount),
			cmp.Compare(first.waiting.QueuedRound, second.waiting.QueuedRound), compareCaseIDs(first.waiting, second.waiting))
	})
	isBlocked, followUpReserve := map[apiv1.AdmissionClass]bool{}, c.getFollowUpReserve()
	isBackedWaiting := !isRunning[classBacked] && len(c.flagQueue) > 0 && c.requestSampling(c.flagQueue.getFirst().waiting).class == classBacked
	for _, request := range requests {
		// A class without a running panel may use the reserves of the others for one, so that every class advances.
		reserve := followUpReserve
		if isRunning[request.class] || isBackedWaiting && getRank(request.class) > getRank(classBacked) {
			reserve = max(reserve, c.getReserve(request.class))
		}
		if request.class == classConfirmed {
			request.pendingCaseCount = screeningCount
		}
		if isBlocked[request.class] = isBlocked[request.class] || !c.admitRequest(request, reserve); isBlocked[classConfirmed] {
			return // Smaller panels would take each refill before it adds up to a jury.
		}
		isRunning[request.class] = true
	}
	c.admitFlaggedCases(followUpReserve)
}

// admitFlaggedCases takes the cases with the most backing first.
func (c *rules4) admitFlaggedCases(followUpReserve uint64) {
	for len(c.flagQueue) > 0 {
		request, isReady := c.requestPanel(c.flagQueue.getFirst().waiting)
		if !isReady {
			c.InterruptCase(protocol.RelayID(request.waiting.AccusedId)) // It has lost its last stream.
			continue
		}
		isUnbacked, reserve := request.class == classUnbacked, max(followUpReserve, c.getReserve(request.class))
		isAffordable := c.convertToMessages(c.getAvailable(reserve)) >= leastSeatMessages*uint64(c.getSeatCount(request.kind))
		if !isAffordable || isUnbacked && uint64(c.sealedRound) < c.budget.NextUnbackedRound || !c.admitRequest(request, reserve) {
			return
		}
		if isUnbacked {
			roundCount := GetCurrentPanel(request.waiting).ReservedBillionths * unbackedRefillDivisor / c.getRefillPerRound()
			c.budget.NextUnbackedRound = uint64(c.sealedRound) + min(roundCount, c.countRounds(c.epochLength))
		}
	}
}

func (c *rules4) admitRequest(request panelRequest, reserve uint64) bool {
	waiting := request.waiting
	if request.kind == followUpJury || request.class == classEvidence {
		reserve = 0
	}
	if request.isCounting && !c.admitCountingJury(request, reserve) || !request.isCounting && !c.admitPanel(request, reserve) {
		return false
	}
	panel := GetCurrentPanel(waiting)
	panel.CountsFromMs = c.getCountingStartMs(waiting)
	c.reserveMessages(panel, uint64(panel.SeatMessageBudget+voteMessages)*uint64(c.getSeatCount(panel.Kind)))
	waiting.PriorDowntime = c.listDowntime(protocol.RelayID(waiting.AccusedId))
	return true
}

// admitCountingJury gives the jury its whole budget or nothing, because a part would not tell 10% from 1%. The least
// jury needs at most half of the bucket, and after a panel has seen the fault it never waits, so that even a
// network without traffic ejects a relay that serves nobody.
func (c *rules4) admitCountingJury(request panelRequest, reserve uint64) bool {
	waiting, available := request.waiting, c.getAvailable(reserve)
	cost := min(wholeBucket/2, c.convertToBillionths((request.seatMessages+voteMessages)*uint64(c.parameters.JurySize)))
	if cost > available && (request.class != classConfirmed || request.seatMessages > rules.LeastCountingSeatMessages) {
		return false
	}
	waiting.NextPanelKind, waiting.SamplingHint = request.kind, cmp.Or(waiting.SamplingHint, &apiv1.SamplingHint{IsTotal: true})
	panel := c.orderPanel(waiting, request.class, uint32(request.seatMessages))
	panel.Task, panel.ReservedBillionths = taskSample, cost
	return true
}

// getFollowUpReserve returns the billionths that the follow-ups of confirmed cases need beyond the refill until their windows open.
func (c *rules4) getFollowUpReserve() (reserve uint64) {
	var needed uint64
	pending := selectCases(c.activeCases, func(active *apiv1.Case) bool { return active.NextPanelKind == followUpJury })
	slices.SortStableFunc(pending, func(first, second *apiv1.Case) int { return cmp.Compare(first.FollowUpAtMs, second.FollowUpAtMs) })
	for _, waiting := range pending {
		if waitMs := waiting.FollowUpAtMs - int64(c.now); waitMs > 0 {
			needed += min(wholeBucket/2, GetCurrentPanel(waiting).ReservedBillionths)
			refill := c.getRefillPerRound() * uint64(waitMs/c.roundLength.Milliseconds())
			reserve = max(reserve, min(wholeBucket, needed-min(needed, refill)))
		}
	}
	return reserve
}
