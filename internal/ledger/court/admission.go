package court

import (
	"cmp"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

const (
	classEvidence  = apiv1.AdmissionClass_ADMISSION_CLASS_EVIDENCE
	classConfirmed = apiv1.AdmissionClass_ADMISSION_CLASS_CONFIRMED
	classBacked    = apiv1.AdmissionClass_ADMISSION_CLASS_BACKED
	classSuspected = apiv1.AdmissionClass_ADMISSION_CLASS_SUSPECTED
	classReview    = apiv1.AdmissionClass_ADMISSION_CLASS_REVIEW
	classUnbacked  = apiv1.AdmissionClass_ADMISSION_CLASS_UNBACKED

	// leastSeatMessages is the seat budget with which a seat can still prove a total loss.
	leastSeatMessages = 24
	// voteMessages counts a vote and its reply.
	voteMessages = 2
	// Unbacked flags get one part in unbackedRefillDivisor of the refill: enough that a single honest flag is heard when
	// there is no storm, and that every flag of a storm risks its whole deposit.
	unbackedRefillDivisor = 20
)

// classOrder lists the admission classes by descending priority.
var classOrder = []apiv1.AdmissionClass{classEvidence, classConfirmed, classBacked, classSuspected, classReview, classUnbacked}

func getRank(class apiv1.AdmissionClass) int { return slices.Index(classOrder, class) }

// getReserve returns the billionths of the bucket that a class must leave: an eighth for each class before it. Where
// sentinels watch most deliveries few flags are real, so up to their accusations a class leaves half of that.
func (c *rules2) getReserve(class apiv1.AdmissionClass) uint64 {
	reserve := uint64(getRank(class)) * wholeBucket / 8
	if getRank(class) <= getRank(classSuspected) && c.isMostlyWatched() {
		return reserve / 2
	}
	return reserve
}

func (c *rules2) isMostlyWatched() bool {
	return c.getWatchedDeliveries() > c.ledger.GetDeliveriesPerEpoch()/2
}

// panelRequest describes the next panel of a waiting case.
type panelRequest struct {
	waiting *apiv1.Case
	kind    apiv1.PanelKind
	task    apiv1.PanelTask
	class   apiv1.AdmissionClass
	// seatMessages is the seat budget that the panel gets when the bucket is not short.
	seatMessages uint64
	// isCounting is true, under rules 4, for a jury that follows a hint.
	isCounting bool
	// pendingCaseCount is the number of other cases that will soon need a jury from the same bucket.
	pendingCaseCount uint64
}

// countRepeatedSuspicions lets other cases precede a relay that fails only the sentinel, and that every jury acquits.
func (r panelRequest) countRepeatedSuspicions() uint32 {
	if r.class != classSuspected || len(r.waiting.PriorDowntime) > 0 {
		return 0
	}
	return r.waiting.PriorCaseCount
}

func (c *rules2) advanceCases() {
	c.advanceBucket()
	c.endOverdueCases()
	if len(c.pools) > 0 {
		c.admitSilenceScreenings()
		c.admitCases()
	}
}

// requestPanel returns false while no panel could examine the accused.
func (c *rules2) requestPanel(waiting *apiv1.Case) (panelRequest, bool) {
	request := panelRequest{
		waiting: waiting, kind: max(waiting.NextPanelKind, apiv1.PanelKind_PANEL_KIND_FIRST_JURY),
		class: classReview, seatMessages: rules.RecordSeatMessages,
	}
	switch service, record := c.getService(waiting.AccusedId), selectRecord(waiting); {
	case record != nil:
		request.task, request.class = taskConfirmRecord, classEvidence
		if record.Record.Charge != apiv1.Charge_CHARGE_DROPPING {
			request.seatMessages = voteMessages // More samples could only decide a slash.
		} else {
			request.seatMessages = c.scaleSeatMessages(waiting, request.seatMessages)
		}
	case service == ServiceActive:
		return c.requestSampling(waiting), !c.delaysSampling(waiting)
	case service == ServiceDown && waiting.NeedsConnectionTest && !c.isDormant(waiting.AccusedId):
		request.task, request.seatMessages = taskConnect, rules.ConnectionSeatMessages
	default:
		return request, false
	}
	return request, true
}

func (c *rules2) requestSampling(waiting *apiv1.Case) panelRequest {
	request := panelRequest{waiting: waiting, kind: c.selectPanelKind(waiting), task: taskSample, seatMessages: rules.JurySeatMessages}
	// A repeat screening lasts longer. Further juries are rare, and set the tail of the ejection delay.
	isRepeat := request.kind == apiv1.PanelKind_PANEL_KIND_SECOND_JURY || waiting.RedrawCount > 0 && !followsScreenedWatch(waiting)
	if request.kind == apiv1.PanelKind_PANEL_KIND_SCREENING {
		request.seatMessages, isRepeat = rules.ScreeningSeatMessages, waiting.PriorCaseCount > 0
	}
	if request.kind != apiv1.PanelKind_PANEL_KIND_SCREENING && waiting.SamplingHint != nil {
		request.seatMessages = getHintedSeatMessages(waiting)
	}
	if isRepeat {
		request.seatMessages *= 2
	}
	request.seatMessages = c.scaleSeatMessages(waiting, request.seatMessages)
	if request.kind != apiv1.PanelKind_PANEL_KIND_SCREENING && c.needsSilenceWatch(waiting) {
		request.seatMessages = leastSeatMessages
	}
	switch {
	case waiting.IsConfirmed:
		request.class = classConfirmed
	case len(waiting.Flags) > 0 && (len(waiting.Panels) > 0 || getBacking(waiting) >= c.getBackingPrice()):
		request.class = classBacked
	case len(waiting.SentinelEvidence) > 0:
		request.class = classSuspected
	case waiting.PreviousCaseId != 0:
		request.class = classReview
	default:
		request.class = classUnbacked
	}
	// A panel may outlast a surge. Where flags are probably false, their seats get what a jury could have had before it.
	if c.isMostlyWatched() && len(waiting.SentinelEvidence) == 0 && !isDowntime(waiting.PreviousVerdict) {
		request.seatMessages = min(request.seatMessages, max(leastSeatMessages, c.getSteadyCapacity()/uint64(c.parameters.JurySize)))
	}
	return request
}

// getBackingPrice returns the flag weight that the backed class asks for a first panel. A flagger's stake has its full
// weight once in three epochs, and a dismissed flag spends about 60% of its reservation. Colluders who spent all of their
// stake at this price would therefore take a third of one bucket in that time, however they split their stake. That
// leaves the bucket nearly full for the juries of many droppers at once.
func (c *rules2) getBackingPrice() uint64 {
	reservation := uint64(c.parameters.ScreeningSize) * rules.ScreeningSeatMessages
	if reservation == 0 {
		reservation = uint64(c.parameters.JurySize) * rules.JurySeatMessages
	}
	stormLimit := max(2*reservation, c.getPanelCapacity()/3)
	colludingStake := c.pools[len(c.pools)-1].GetTotalStake().Scale(rules.ColludingStakePercent, 100)
	return uint64(colludingStake.Scale(reservation*3/5, stormLimit))
}

// selectPanelKind repeats a passed screening that rests on flags which are probably false: they lack the backing price, or
// sentinels watch most deliveries, so that honest peers forward their reports instead. Colluders alone pass one screening
// in fourteen, and their jury would cost as much as twenty.
func (c *rules2) selectPanelKind(waiting *apiv1.Case) apiv1.PanelKind {
	last := GetCurrentPanel(waiting)
	if last.GetKind() != apiv1.PanelKind_PANEL_KIND_SCREENING || last.AdmissionClass == classConfirmed || len(waiting.SentinelEvidence) > 0 {
		return waiting.NextPanelKind
	}
	isBacked := last.AdmissionClass == classBacked || getBacking(waiting) >= c.getBackingPrice()
	if isBacked && !c.isMostlyWatched() {
		return waiting.NextPanelKind
	}
	return last.Kind
}

// admitCases orders panels by class. Within a class it takes the cases with the fewest redraws, which cost the least for
// each conviction, then those that have come furthest, then the cheapest, then the oldest. All kinds of partial downtime
// count as equally costly, or a dropper could choose one that is never heard. A class without a running panel may use the
// reserves for one, so that every class advances, but not while that would keep backed flags from their first.
func (c *rules2) admitCases() {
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
		return cmp.Or(cmp.Compare(getRank(first.class), getRank(second.class)),
			cmp.Compare(first.countRepeatedSuspicions(), second.countRepeatedSuspicions()),
			cmp.Compare(first.waiting.RedrawCount, second.waiting.RedrawCount), cmp.Compare(second.kind, first.kind),
			cmp.Compare(min(first.seatMessages, rules.DowntimeSeatMessages), min(second.seatMessages, rules.DowntimeSeatMessages)),
			cmp.Compare(first.waiting.QueuedRound, second.waiting.QueuedRound), compareCaseIDs(first.waiting, second.waiting))
	})
	isBlocked := map[apiv1.AdmissionClass]bool{}
	isBackedWaiting := !isRunning[classBacked] && len(c.flagQueue) > 0 && c.requestSampling(c.flagQueue.getFirst().waiting).class == classBacked
	for _, request := range requests {
		if request.class == classConfirmed {
			request.pendingCaseCount = screeningCount
		}
		var reserve uint64
		if request.class == classSuspected && request.countRepeatedSuspicions() == 0 && c.needsSilenceWatch(request.waiting) {
			reserve = 0 // It costs less than a jury on a record, and lasts for half of the time that P3 allows.
		} else if isRunning[request.class] || isBackedWaiting && getRank(request.class) > getRank(classBacked) {
			reserve = c.getReserve(request.class)
		} else if request.class == classSuspected {
			reserve = c.getReserve(classBacked) // Its jury could empty a small network's bucket.
		}
		if isBlocked[request.class] = isBlocked[request.class] || !c.admitPanel(request, reserve); isBlocked[classConfirmed] {
			return // Smaller panels would take each refill before it adds up to a jury.
		}
		isRunning[request.class] = true
	}
	c.admitFlaggedCases()
}

// admitFlaggedCases takes the cases with the most backing first.
func (c *rules2) admitFlaggedCases() {
	for len(c.flagQueue) > 0 {
		request := c.requestSampling(c.flagQueue.getFirst().waiting)
		if c.getService(request.waiting.AccusedId) != ServiceActive {
			c.InterruptCase(protocol.RelayID(request.waiting.AccusedId)) // It has lost its last stream.
			continue
		}
		isUnbacked, reserve := request.class == classUnbacked, c.getReserve(request.class)
		isAffordable := c.convertToMessages(c.getAvailable(reserve)) >= leastSeatMessages*uint64(c.getSeatCount(request.kind))
		if !isAffordable || isUnbacked && uint64(c.sealedRound) < c.budget.NextUnbackedRound || !c.admitPanel(request, reserve) {
			return
		}
		if isUnbacked {
			roundCount := GetCurrentPanel(request.waiting).ReservedBillionths * unbackedRefillDivisor / c.getRefillPerRound()
			c.budget.NextUnbackedRound = uint64(c.sealedRound) + min(roundCount, c.countRounds(c.epochLength))
		}
	}
}

// admitPanel orders the panel if the bucket, less reserve, covers half of its seat budget. In a network whose bucket is too
// small for that, it waits for three quarters of what the class can have. A panel of the least seat budget costs at most
// half of the bucket, so that even a network without traffic hears its cases. A jury on a record never waits: it needs
// at most one sample from each seat, and the sentinel's own budget bounds the rate of records.
func (c *rules2) admitPanel(request panelRequest, reserve uint64) bool {
	seatCount, available := uint64(c.getSeatCount(request.kind)), c.getAvailable(reserve)
	getSeatBudget := func(billionths uint64) uint64 {
		return max(voteMessages, c.convertToMessages(billionths)/seatCount) - voteMessages
	}
	seatMessages := min(request.seatMessages, getSeatBudget(available/(1+request.pendingCaseCount)))
	if request.class == classEvidence {
		if request.seatMessages*seatCount >= c.getPanelCapacity() {
			seatMessages = 0 // A slash is not worth a whole bucket.
		}
		seatMessages = max(seatMessages, voteMessages, c.getSampleMessages(request.waiting))
	} else if c.preventsLapse(request) {
		seatMessages = max(seatMessages, leastSeatMessages)
	} else {
		neededMessages := request.seatMessages / 2
		if hint := request.waiting.SamplingHint; hint != nil && !hint.IsMostlyDown {
			neededMessages = min(request.seatMessages, getHintedSeatMessages(request.waiting)) // Half would prove only excused downtime.
		} else if hint != nil && request.waiting.RedrawCount == 0 {
			neededMessages = min(neededMessages, rules.OutageSeatMessages) // That was enough for the first jury's majority.
		}
		seatMessages = max(seatMessages, leastSeatMessages, min(neededMessages, getSeatBudget((wholeBucket-reserve)*3/4)))
	}
	cost := c.convertToBillionths((seatMessages + voteMessages) * seatCount)
	if seatMessages <= leastSeatMessages {
		cost = min(cost, wholeBucket/2)
	}
	if cost > available && request.class != classEvidence && !c.preventsLapse(request) {
		return false
	}
	waiting := request.waiting
	if request.task == taskConfirmRecord && GetCurrentPanel(waiting).GetTask() != taskConfirmRecord {
		waiting.RedrawCount = 0
	}
	waiting.NextPanelKind = request.kind
	panel := c.orderPanel(waiting, request.class, uint32(seatMessages))
	panel.Task, panel.Record, panel.ReservedBillionths = request.task, selectRecord(waiting).CloneVT(), min(cost, available)
	c.budget.SpentBillionths += panel.ReservedBillionths
	if request.task == taskConnect {
		extension := newCaseEffect(SuspensionExtended, waiting)
		extension.Round = c.sealedRound + protocol.Round(c.countRounds(GetVotingPeriod(waiting, panel.Kind, c.epochLength)+minVotingPeriod))
		c.addEffect(extension)
	}
	return true
}
