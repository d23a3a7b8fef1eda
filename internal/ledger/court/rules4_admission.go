package court

import (
	"cmp"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

const (
	// maxJuryPercent of the pool's capacity is the most that one counting jury may spend, so that a small network can pay for its follow-up.
	maxJuryPercent = 60
	// maxCountingSeatMessages buys about twelve misses. More would hardly shorten a jury.
	maxCountingSeatMessages = 1500
	// sentinelReserve is the part of the pool that first juries on sentinels' accusations leave, unless they need a commitment.
	sentinelReserve = wholeBucket / 3
	// prepaidPercent of its budget is what a counting jury reserves at its draw, and about what it spends on a dropper.
	prepaidPercent = 30
	// instalmentsPerEpoch is the number of parts in which it reserves the rest.
	instalmentsPerEpoch = 20
)

func (c *rules4) advanceCases() {
	c.advancePool()
	c.reserveInstalments()
	if c.rulesVersion >= 5 {
		c.shortenAbsenceJuries()
	}
	c.endOverdueCases()
	c.closeUnrepeatedCases()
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
		if !HasBackingFor(waiting, (*apiv1.SamplingHint).GetIsMostlyDown) {
			continue
		}
		request, isReady := c.requestPanel(waiting)
		request.kind, request.isCounting, request.seatMessages = firstJury, true, rules.LeastCountingSeatMessages
		isBacked := request.class == classBacked
		if getBacking(waiting) > uint64(c.pools[len(c.pools)-1].GetTotalStake().Scale(rules.ColludingStakePercent, 100)) {
			request.class = classConfirmed // An honest relay has seen the fault.
		}
		if isReady && isBacked && c.admitRequest(request, 0) {
			waiting.SamplingHint.IsMostlyDown = true
		}
	}
}

// getCountingStartMs returns the time from which the samples of a panel that is ordered now can show loss.
func (c *rules4) getCountingStartMs(waiting *apiv1.Case) int64 {
	if waiting.SamplingHint.GetIsAged() {
		return int64(c.now.Add(rules.GetSampleAge(c.epochLength)))
	}
	if hint := waiting.SamplingHint; waiting.FollowUpAtMs != 0 && hint.GetIsMostlyDown() && hint.IsSilent { // A silent sample fails once a heartbeat is due.
		return int64(c.now.Add(c.epochLength / 20))
	} else if waiting.FollowUpAtMs != 0 && !hint.GetIsMostlyDown() && !hint.GetIsLate() { // That may be after its first batch.
		return int64(c.now.Add(c.epochLength / 10))
	}
	return int64(c.now)
}

// requestPanel returns false while no panel could examine the accused.
func (c *rules4) requestPanel(waiting *apiv1.Case) (panelRequest, bool) {
	if selectRecord(waiting) != nil {
		return c.requestRecordPanel(waiting)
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
	accused, _ := c.ledger.GetRelayStanding(protocol.RelayID(waiting.AccusedId))
	if accused.MayBeStopped { // Jurors can date that outage only until it loses its streams.
		request.seatMessages = rules.LeastCountingSeatMessages
		isDue := c.now.Sub(protocol.Timestamp(GetCurrentPanel(waiting).GetDrawnAtMs())) >= c.epochLength/8
		return request, request.isCounting && isDue && IsSupported(waiting) && !c.overlapsSharedOutage(waiting)
	}
	return request, accused.Service == ServiceActive && c.getCountingStartMs(waiting) >= waiting.FollowUpAtMs && !awaitsRecord(waiting) && !c.wouldDelayFollowUp(waiting)
}

// getCountingSeatMessages pays for as many misses of any kind as of brief samples, if the pool is large enough. While few cases
// share the pool it pays for more, which take less time and find more patterns of loss.
func (c *rules4) getCountingSeatMessages(waiting *apiv1.Case) uint64 {
	var caseCount uint64
	for _, active := range c.activeCases {
		if active.SamplingHint != nil && !active.SamplingHint.IsMostlyDown {
			caseCount++
		}
	}
	hint, seatCount := waiting.SamplingHint, uint64(c.parameters.JurySize)
	// Each case's two juries spend about two thirds of one budget. The pool may be a third empty before that lowers the budget.
	fairShare := min(c.getCapacity(), c.convertToMessages(c.getAvailable(c.getFollowUpReserve()))*3/2) * 3 / 2 / seatCount / max(1, caseCount)
	count := min(max(rules.CountingSeatMessages, fairShare), maxCountingSeatMessages)
	if c.rulesVersion >= 5 {
		count = c.getSharedSeatMessages(waiting, caseCount)
	}
	count = c.scaleSeatMessages(waiting, count)
	switch {
	case hint.GetIsMostlyDown(): // Each of its periods fails enough samples.
		count = c.scaleSeatMessages(waiting, rules.CountingSeatMessages)
	case hint.GetIsLate(): // Each sample has a control, and many windows are empty.
		count *= 2
	case hint != nil && (hint.IsAged || !hint.IsTotal): // Ageing or a whole window adds to each sample.
		count = count * 8 / 5
	}
	if waiting.FollowUpAtMs != 0 && !c.precedesWindow(waiting) { // A jury that outlasts the window wastes the earlier ones.
		if confirming := getLastConfirmingJury(waiting); c.rulesVersion >= 5 && confirming != nil && !hint.GetIsMostlyDown() {
			count = c.fitSeatMessages(waiting, confirming, count)
		}
		for _, panel := range waiting.Panels {
			count = max(count, uint64(panel.SeatMessageBudget))
		}
	}
	count = min(count, c.getCapacity()*maxJuryPercent/100/seatCount)
	// The least jury dates a total loss. Only an outage that may recur needs a larger one: in the follow-up window, or where no
	// sentinel would accuse the relay again. A small budget confirms no other loss.
	isWatched := waiting.FollowUpAtMs == 0 && len(waiting.SentinelEvidence) > 0
	if hint.GetIsMostlyDown() && (hint.IsSilent || isWatched || c.precedesWindow(waiting)) || count < rules.CountingSeatMessages/2 {
		return rules.LeastCountingSeatMessages // A sample that gets nothing costs no more on a fast stream.
	}
	return count
}

// precedesWindow reports whether a follow-up jury that is ordered now would only lengthen the window.
func (c *rules4) precedesWindow(waiting *apiv1.Case) bool {
	return waiting.FollowUpAtMs != 0 && c.getCountingStartMs(waiting) < c.getFollowUpWindow(waiting).FromMs
}

// getPrepaidMessages returns what a panel reserves at its draw. Only a counting jury spends evenly over an epoch, unless it is the least.
func (c *rules4) getPrepaidMessages(request panelRequest, seatMessages uint64) uint64 {
	if request.isCounting {
		seatMessages = max(rules.LeastCountingSeatMessages, seatMessages*prepaidPercent/100)
	}
	return (seatMessages + voteMessages) * uint64(c.getSeatCount(request.kind))
}

// getSeatClaim returns the messages that each seat of vote claims. One that spends evenly over an epoch cannot have spent much
// more than the part of its budget that had passed.
func (c *rules4) getSeatClaim(panel *apiv1.Panel, vote *apiv1.Vote) uint64 {
	claim := uint64(vote.Ballot.Samples.GetMessageCount() / vote.SeatCount)
	if isFullyReserved := panel.ReservedMessages >= c.getReservation(panel); isFullyReserved {
		return claim
	}
	return min(claim, rules.LeastCountingSeatMessages+uint64(panel.SeatMessageBudget)*uint64(vote.CastAtMs-panel.DrawnAtMs)*3/2/uint64(c.epochLength.Milliseconds()))
}

// reserveInstalments keeps each jury's reservation ahead of what its seats have spent, and ends one that the pool cannot pay.
func (c *rules4) reserveInstalments() {
	for _, active := range selectCases(c.activeCases, func(active *apiv1.Case) bool { return active.Status == apiv1.CaseStatus_CASE_STATUS_VOTING }) {
		panel, epochMs := GetCurrentPanel(active), uint64(c.epochLength.Milliseconds())
		seatBudget, instalmentCount := uint64(panel.SeatMessageBudget), 1+uint64(int64(c.now)-panel.DrawnAtMs)*instalmentsPerEpoch/epochMs
		needed := uint64(CountVotes(panel).Pending)*seatBudget*min(instalmentCount, instalmentsPerEpoch)/instalmentsPerEpoch + uint64(len(panel.Seats))*voteMessages
		for _, vote := range panel.Votes {
			needed += uint64(vote.SeatCount) * min(c.getSeatClaim(panel, vote), seatBudget)
		}
		switch {
		case needed <= panel.ReservedMessages:
		case int64(needed-panel.ReservedMessages) <= c.getBalance():
			c.reserveMessages(panel, needed-panel.ReservedMessages)
			c.markChanged(active)
		default:
			panel.DeadlineRound = uint64(c.sealedRound)
		}
	}
}

// shortenAbsenceJuries leaves the least jury on an absence only the time to vote, once the accused is back. It could not confirm
// the alleged loss, and would take most of an epoch to acquit.
func (c *rules4) shortenAbsenceJuries() {
	deadline := uint64(c.sealedRound) + c.countRounds(rules.GetExcusedRestart(c.epochLength)+2*minVotingPeriod)
	for _, active := range selectCases(c.activeCases, hasLivePanel) {
		panel := GetCurrentPanel(active)
		if isJury(panel) && panel.IsInterrupted && panel.SeatMessageBudget == rules.LeastCountingSeatMessages && panel.DeadlineRound > deadline &&
			c.getService(active.AccusedId) == ServiceActive && c.getCountingSeatMessages(active) > rules.LeastCountingSeatMessages {
			panel.DeadlineRound = deadline
			c.markChanged(active)
		}
	}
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
			cmp.Compare(c.getAdmissionRound(first), c.getAdmissionRound(second)), compareCaseIDs(first.waiting, second.waiting))
	})
	isBlocked, followUpReserve := map[apiv1.AdmissionClass]bool{}, c.getFollowUpReserve()
	isBackedWaiting := !isRunning[classBacked] && len(c.flagQueue) > 0 && c.requestSampling(c.flagQueue.getFirst().waiting).class == classBacked
	for _, request := range requests {
		// A class without a running panel may use the reserves of the others for one, so that every class advances.
		reserve := followUpReserve
		if isRunning[request.class] || isBackedWaiting && getRank(request.class) > getRank(classBacked) {
			reserve = max(reserve, c.getReserve(request.class))
		}
		if request.class == classSuspected && request.seatMessages > rules.LeastCountingSeatMessages {
			// A sentinel's proof of skips costs a fifth of two juries. A relay with a recent case first waits for a surplus. That
			// wait has a limit, because its cartel can open such a case.
			reserve = min(wholeBucket, followUpReserve+sentinelReserve)
			if request.countRepeatedSuspicions() > 0 && uint64(c.sealedRound) < request.waiting.QueuedRound+c.countRounds(c.epochLength/4) {
				reserve = min(wholeBucket, reserve+sentinelReserve)
			}
		}
		if request.class == classReview && c.isMostlyWatched() {
			c.admitPacedRequest(request, reserve)
			continue
		}
		if request.class == classConfirmed {
			request.pendingCaseCount = screeningCount
		}
		if c.precedesWindow(request.waiting) || c.needsCommitment(request) && request.kind == followUpJury { // It blocks no other.
			c.admitRequest(request, reserve)
			continue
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
		admitRequest, reserve := c.admitRequest, max(followUpReserve, c.getReserve(request.class))
		if request.class == classUnbacked {
			admitRequest = c.admitPacedRequest
		}
		if isAffordable := c.convertToMessages(c.getAvailable(reserve)) >= leastSeatMessages*uint64(c.getSeatCount(request.kind)); !isAffordable || !admitRequest(request, reserve) {
			return
		}
	}
}

// admitPacedRequest holds the panels that false flags can cause without limit to a small part of the refill: those of light
// flags, and the reviews of interrupted cases where a sentinel would accuse a real dropper.
func (c *rules4) admitPacedRequest(request panelRequest, reserve uint64) bool {
	if uint64(c.sealedRound) < c.budget.NextUnbackedRound || !c.admitRequest(request, reserve) {
		return false
	}
	roundCount := GetCurrentPanel(request.waiting).ReservedBillionths * unbackedRefillDivisor / c.getRefillPerRound()
	c.budget.NextUnbackedRound = uint64(c.sealedRound) + min(roundCount, c.countRounds(c.epochLength))
	return true
}

func (c *rules4) admitRequest(request panelRequest, reserve uint64) bool {
	waiting := request.waiting
	if request.kind == followUpJury && !c.precedesWindow(waiting) || request.class == classEvidence {
		reserve = 0
	}
	if request.isCounting && !c.admitCountingJury(request, reserve) || !request.isCounting && !c.admitPanel(request, reserve) {
		return false
	}
	panel := GetCurrentPanel(waiting)
	panel.CountsFromMs = c.getCountingStartMs(waiting)
	if request.isCounting && c.getService(waiting.AccusedId) != ServiceActive { // It counts at once, and cannot acquit.
		panel.CountsFromMs, panel.IsInterrupted = int64(c.now), true
	}
	c.reserveMessages(panel, c.getPrepaidMessages(request, uint64(panel.SeatMessageBudget)))
	waiting.PriorDowntime = c.listDowntime(protocol.RelayID(waiting.AccusedId))
	return true
}

// admitCountingJury gives the jury its whole budget or nothing, because a part would not tell 10% from 1%. The least
// jury needs at most half of the bucket, and after a panel has seen the fault it never waits unless the case can do without it, so that even a
// network without traffic ejects a relay that serves nobody.
func (c *rules4) admitCountingJury(request panelRequest, reserve uint64) bool {
	waiting, available := request.waiting, c.getAvailable(reserve)
	cost := min(wholeBucket/2, c.convertToBillionths(c.getPrepaidMessages(request, request.seatMessages)))
	if c.needsCommitment(request) {
		if !c.canCommit(request) {
			return false
		}
	} else if cost > available && (request.class != classConfirmed || request.seatMessages > rules.LeastCountingSeatMessages || c.precedesWindow(waiting) && c.getFollowUpWindow(waiting).GetLength() >= c.epochLength/4) {
		return false
	}
	waiting.NextPanelKind, waiting.SamplingHint = request.kind, cmp.Or(waiting.SamplingHint, &apiv1.SamplingHint{IsTotal: true})
	panel := c.orderPanel(waiting, request.class, uint32(request.seatMessages))
	panel.Task, panel.ReservedBillionths = taskSample, cost
	return true
}

// getFollowUpReserve returns the billionths of the balance that follow-up juries need. The bucket refills before most are due, but
// the window of P4 must hold one for each case that has had a counting jury.
func (c *rules4) getFollowUpReserve() uint64 {
	if c.rulesVersion >= 5 {
		return c.convertToBillionths(uint64(c.getBalance() - c.getFreeBalance(c.sumCommitments())))
	}
	var allCount, dueCount int64
	for _, active := range c.activeCases {
		panel := GetCurrentPanel(active)
		if active.SamplingHint == nil || !isJury(panel) || panel.Task != taskSample {
			continue
		}
		count := int64(c.getPrepaidMessages(panelRequest{kind: followUpJury, isCounting: true}, uint64(panel.SeatMessageBudget)))
		isLive := hasLivePanel(active)
		if isLive { // Its next instalments.
			allCount, dueCount = allCount+count*2/3, dueCount+count/3
		}
		if !isLive || panel.Kind != followUpJury {
			allCount += max(count*4/3, int64(panel.ReservedMessages))
		}
		if active.NextPanelKind == followUpJury && active.FollowUpAtMs < int64(c.now.Add(c.epochLength/4)) {
			dueCount += count
		}
	}
	account := c.getAccount()
	return c.convertToBillionths(uint64(max(dueCount, c.getBalance()-account.GetWindowBalance(c.budget.Pool.Capacity)+allCount)))
}
