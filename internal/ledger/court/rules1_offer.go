package court

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// minSeatMessages is the least seat budget with which a seat can convict a relay that drops everything.
	minSeatMessages = 24
	// minEvidenceSeatMessages pays for the one sample that shows a juror that it is not isolated.
	minEvidenceSeatMessages = 3
	// Enough droppers to exhaust the budget also make the peers exceed their share, so juries on flags leave
	// peerMarginPercent of it unused. The budget of exemptJuryCount juries is exempt: a small network needs all of it.
	peerMarginPercent = 10
	exemptJuryCount   = 5
	// minJuryShares is the number of simultaneous juries that the budget is always divided for.
	minJuryShares = 70
	// A screening that is younger than T/newScreeningDivisor stands for juriesPerNewScreening juries to come. Many
	// droppers at once show in the rate of screenings before the first juries have spent the others' budget.
	newScreeningDivisor   = 20
	juriesPerNewScreening = 3
)

// panelOffer is what one class of the budget can give to a panel. All fields count audit messages.
type panelOffer struct {
	seatMessages uint32
	reservation  uint64
	// ownRemaining is what the class's own limit leaves; remaining also respects its limit on the total.
	ownRemaining, remaining uint64
}

// offerPanel sizes the next panel of a case. When the budget is short it offers down to the least useful seat budget,
// and less in a network whose whole budget is hardly more than that.
func (c *rules1) offerPanel(class apiv1.AdmissionClass, waiting *apiv1.Case, limit protocol.Amount) panelOffer {
	seatCount, percents := uint64(c.getSeatCount(waiting.NextPanelKind)), getClassLimit(class)
	// The classes of flags leave a reserve to evidence, which cannot wait for their panels to end.
	committed := c.budget.getTotalCommitted()
	if class != classEvidence {
		reserve := min(c.getEvidenceReserve(), uint64(limit))
		limit, committed = limit-protocol.Amount(reserve), committed-min(reserve, c.budget.committed[classEvidence])
		exempt := protocol.Amount(exemptJuryCount * uint64(c.parameters.JurySize) * uint64(c.parameters.JurySeatMessages))
		if class == classConfirmed {
			limit -= (limit - min(limit, exempt)).Scale(peerMarginPercent, 100)
		}
	}
	ownLimit, totalLimit := uint64(limit.Scale(percents.ownPercent, 100)), uint64(limit.Scale(percents.totalPercent, 100))
	offer := panelOffer{ownRemaining: ownLimit - min(ownLimit, c.budget.committed[class])}
	offer.remaining = min(offer.ownRemaining, totalLimit-min(totalLimit, committed))

	var least, preferred uint64
	switch {
	case class == classEvidence:
		// The evidence convicts without samples; they only decide the slash.
		offer.seatMessages = uint32(min(max(offer.remaining/seatCount, minEvidenceSeatMessages), uint64(c.parameters.ConfirmationSeatMessages)))
		offer.reservation = uint64(offer.seatMessages) * seatCount
		return offer
	case waiting.NextPanelKind == apiv1.PanelKind_PANEL_KIND_SCREENING:
		// A repeat screening lasts longer.
		preferred = uint64(c.parameters.ScreeningSeatMessages) * uint64(1+min(waiting.PriorCaseCount, 1))
		least = preferred / 2
	default:
		least, preferred = c.getJurySeatMessages(waiting, offer.remaining)
	}
	least = max(minSeatMessages, min(least, min(ownLimit, totalLimit)*3/4/seatCount))
	offer.seatMessages = uint32(max(least, min(preferred, offer.remaining/seatCount)))
	offer.reservation = uint64(offer.seatMessages) * seatCount
	return offer
}

// getJurySeatMessages returns the least and the preferred seat budget of a jury on flags. More samples convict sooner,
// and fewer cost less for each conviction, so the juries divide what earlier panels have left.
func (c *rules1) getJurySeatMessages(waiting *apiv1.Case, remaining uint64) (least, preferred uint64) {
	usual := uint64(c.parameters.JurySeatMessages)
	juryCount, reservations := c.estimateJuryDemand()
	share := (remaining + reservations) / max(minJuryShares, juryCount) / uint64(c.parameters.JurySize)
	least, preferred = usual/2, min(max(share, usual/2), usual*5/4)
	if reservations == 0 {
		least = usual * 3 / 10 // No running jury can return a part of its reservation.
	}
	switch {
	case waiting.RedrawCount == 0 && c.expectsNoService(waiting):
		preferred = usual / 2
	case waiting.NextPanelKind == apiv1.PanelKind_PANEL_KIND_SECOND_JURY, waiting.RedrawCount > 0, waiting.Charge == apiv1.Charge_CHARGE_UNAVAILABLE:
		// Further juries are rare and set the tail of the ejection delay. A sample with a witness costs twice as much.
		preferred *= 2
	case slices.ContainsFunc(waiting.Flags, func(flag *apiv1.Flag) bool { return flag.Accusation.GetSamples().GetConcealedCount() > 0 }):
		// Every sample needs a cross-check, and a subscription that is cut off counts as one miss.
		preferred = max(preferred, usual*5/4)
	}
	return least, preferred
}

// estimateJuryDemand returns the number of juries that run, wait or are to come, and the reservations of the first.
func (c *rules1) estimateJuryDemand() (juryCount, reservations uint64) {
	for _, active := range c.activeCases {
		switch panel := GetCurrentPanel(active); {
		case !hasLivePanel(active):
			juryCount++
		case isJury(panel):
			juryCount, reservations = juryCount+1, reservations+c.getReservation(panel)
		case panel.DrawnAtMs == 0 || c.now.Sub(protocol.Timestamp(panel.DrawnAtMs)) < c.epochLength/newScreeningDivisor:
			juryCount += juriesPerNewScreening
		}
	}
	return juryCount, reservations
}

// expectsNoService reports whether the accused is leaving, or over a third of every flag's samples failed; a stall
// leaves the empty ones inconclusive. Jurors then need few messages to see an outage last.
func (c *rules1) expectsNoService(waiting *apiv1.Case) bool {
	accused, _ := c.ledger.GetRelayStanding(protocol.RelayID(waiting.AccusedId))
	return accused.Status == apiv1.RelayStatus_RELAY_STATUS_UNBONDING || !slices.ContainsFunc(waiting.Flags, func(flag *apiv1.Flag) bool {
		samples := flag.Accusation.GetSamples()
		return samples.GetUnavailableCount() <= samples.GetSampleCount()/3
	})
}
