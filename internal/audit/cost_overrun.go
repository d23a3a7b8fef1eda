package audit

import "math"

// costOverrun measures by how much a sampler's samples exceed their estimate, which assumes a relay that delivers at the
// reported rate. A failure adds pings, redials and controls, and a burst adds deliveries.
type costOverrun struct {
	// estimatedMessages and chargedMessages are sums over the ended samples, in which earlier ones decay.
	estimatedMessages, chargedMessages float64
}

// addSample forgets at the rate at which the samples spend capacityMessages.
func (o *costOverrun) addSample(sample *Sample, capacityMessages float64) {
	decay := math.Exp(-sample.cost.messages / max(1, capacityMessages))
	o.estimatedMessages = decay*o.estimatedMessages + sample.window.estimateCost().messages
	o.chargedMessages = decay*o.chargedMessages + sample.cost.messages
}

// getFactor is at least 1, because a burst may follow any number of cheap samples.
func (o *costOverrun) getFactor() float64 {
	return max(1, o.chargedMessages/max(1, o.estimatedMessages))
}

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
