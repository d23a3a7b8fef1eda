package audit

import "math"

// costOverrun measures by how much a sampler's samples exceed their estimate, which assumes a relay that delivers at the
// reported rate. A failure adds pings, redials and controls, and a burst adds deliveries.
type costOverrun struct {
	// Both are sums over the ended samples, in which earlier ones decay.
	excessMessages, sampleCount float64
}

// addSample forgets at the rate at which the samples spend capacityMessages.
func (o *costOverrun) addSample(sample *Sample, capacityMessages float64) {
	decay := math.Exp(-sample.cost.messages / max(1, capacityMessages))
	o.excessMessages = decay*o.excessMessages + sample.cost.messages - sample.window.estimateCost().messages
	o.sampleCount = decay*o.sampleCount + 1
}

// getReservedCost adds the mean overrun to the estimate. It never lowers it, because a burst may follow any number of
// cheap samples. A relay's only running sample reserves just its estimate, because only a sample corrects the mean.
func (s *sampler) getReservedCost(planned window) cost {
	reserved := planned.estimateCost()
	if s.suspect.runningCount > 0 {
		reserved.add(planned.estimateCost(), max(0, s.overrun.excessMessages)/max(1, s.overrun.sampleCount)/max(1, reserved.messages))
	}
	return reserved
}

// maxControls is the number of other relays of which one must answer before a failure counts.
const maxControls = 3

// failureMessages is what a failed sample adds: a ping or a redial, and the controls.
const failureMessages = (1 + maxControls) * exchangeMessages

// getFailureReserve returns the share of funds that a sentinel needs if its open samples, and one more, all fail. It opens
// hundreds before the first has ended, and funds forgives most of a debt.
func (e *engine) getFailureReserve(funds *budget) float64 {
	if e.sponsor == 0 {
		return 0
	}
	return funds.getShare(newCost(float64((e.runningCount + 1) * failureMessages)))
}
