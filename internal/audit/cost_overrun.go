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

// getReservedCost returns what the budget must hold while a sample runs. A sentinel opens hundreds before the first has
// failed, and its budget forgives most of a debt.
func (s *sampler) getReservedCost(planned window) (reserved cost) {
	if s.suspect.policy == &sentinelPolicy {
		reserved = newCost(failureMessages)
	}
	reserved.add(planned.estimateCost(), s.overrun.getFactor())
	return reserved
}
