package court

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// silenceScreeningSeatMessages lets a seat prove a total silence, or take enough samples to dismiss the flags.
const silenceScreeningSeatMessages = 2 * leastSeatMessages

// NewSilenceHint returns a hint that AllegesSilence.
func NewSilenceHint() *apiv1.SamplingHint {
	return &apiv1.SamplingHint{IsTotal: true, IsMostlyDown: true, SparesBackups: true}
}

// HasSilenceBacking reports whether most of the flags' weight alleges a silence.
func HasSilenceBacking(waiting *apiv1.Case) bool {
	var silenceBacking uint64
	for _, flag := range waiting.Flags {
		if AllegesSilence(flag.Accusation.GetSamples().GetHint()) {
			silenceBacking += flag.Weight
		}
	}
	return silenceBacking > getBacking(waiting)/2
}

// admitSilenceScreenings lets backed flags that allege a silence use the reserves, because the watch that follows lasts for
// over half of the time that P3 allows. Their screening costs a third of another, so false flags take less of the bucket this way.
func (c *rules2) admitSilenceScreenings() {
	if c.rulesVersion < 3 || !c.isTooSmallToSampleSilence() || c.isMostlyWatched() {
		return
	}
	for _, queued := range slices.Clone(c.flagQueue) {
		if queued.waiting.PriorCaseCount > 0 || !HasSilenceBacking(queued.waiting) || c.getService(queued.waiting.AccusedId) != ServiceActive {
			continue
		}
		if request := c.requestSampling(queued.waiting); request.class == classBacked && request.kind == apiv1.PanelKind_PANEL_KIND_SCREENING {
			request.seatMessages = c.scaleSeatMessages(queued.waiting, silenceScreeningSeatMessages)
			c.admitPanel(request, 0)
		}
	}
}

// updateSilenceHint lets the first jury on flags watch a silence that the screening has seen. Either most of its adverse
// seats or most of the flags' weight must allege it, so colluders need both to prevent the watch. They need only one to
// obtain it, so the next jury follows that hint only if a majority has confirmed it.
func (c *rules2) updateSilenceHint(waiting *apiv1.Case) {
	panel := GetCurrentPanel(waiting)
	if c.rulesVersion < 3 || len(waiting.SentinelEvidence) > 0 {
		return
	} else if followsScreenedWatch(waiting) && CountVotes(panel).countDowntime() < c.getMajority() {
		waiting.SamplingHint = nil
	}
	if slices.ContainsFunc(waiting.Panels, isJury) || waiting.NextPanelKind != apiv1.PanelKind_PANEL_KIND_FIRST_JURY || !c.isTooSmallToSampleSilence() {
		return
	}
	silenceSeats := countSeats(panel, func(ballot *apiv1.CastVote) bool {
		return ballot.Finding == apiv1.Finding_FINDING_UNAVAILABLE && AllegesSilence(ballot.Samples.GetHint())
	})
	if 2*silenceSeats > CountVotes(panel).countAdverse() || HasSilenceBacking(waiting) {
		waiting.SamplingHint = NewSilenceHint()
	}
}

// followsScreenedWatch reports whether the case's last panel was a first jury with the least budget, after a screening.
func followsScreenedWatch(waiting *apiv1.Case) bool {
	last := len(waiting.Panels) - 1
	return waiting.RulesVersion >= 3 && len(waiting.SentinelEvidence) == 0 && last > 0 && slices.IndexFunc(waiting.Panels, isUnblockedJury) == last &&
		waiting.Panels[last].Task == taskSample && waiting.Panels[last].SeatMessageBudget == leastSeatMessages
}
