package audit

const (
	// maxControls is the number of other relays of which one must answer before a failure counts.
	maxControls = 3
	// failureMessages is what a failed sample adds: a ping or a redial, and the controls.
	failureMessages = (1 + maxControls) * exchangeMessages
)

// sampleMeter counts the messages of one sample. The budget pays the estimate as the sample opens, and each further
// message as it is sent, so a burst on many open samples stops them before they end.
type sampleMeter struct {
	funds               *budget
	estimate, sentCount float64
	// isOverdrawn ends the sample: its batches have exceeded the estimate, and the budget is in debt.
	isOverdrawn bool
	// paysBacklog is false for a peer or a seat, whose few messages the sampled relay could otherwise use up at will.
	paysBacklog bool
}

func (m *sampleMeter) addMessages(count float64) {
	paidCount := max(m.estimate, m.sentCount)
	if m.sentCount += count; m.sentCount > paidCount {
		m.funds.spendMessages(m.sentCount - paidCount)
	}
}

// addBatch takes a delivery. The other messages of a sample have a small bound.
func (m *sampleMeter) addBatch(messageCount float64) {
	m.addMessages(messageCount)
	m.isOverdrawn = m.isOverdrawn || m.sentCount > m.estimate && m.funds.getBalance() < 0
}

// addBacklog takes messages that were published long before the sample.
func (m *sampleMeter) addBacklog(count float64) {
	if m.paysBacklog {
		m.addMessages(count)
	}
}

func (m *sampleMeter) refundUnused() { m.funds.spendMessages(min(0, m.sentCount-m.estimate)) }

// overrunMemory is the number of samples over which overrunLimiter averages.
const overrunMemory = 100

// overrunLimiter slows the samples of a relay that makes them cost more than a failure explains. That relay then spends
// only its own rate, and not the budget for the others.
type overrunLimiter struct{ allowedCount, sentCount float64 }

func (o *overrunLimiter) addSample(ended *sampleMeter) {
	const decay = 1 - 1.0/overrunMemory
	o.allowedCount, o.sentCount = decay*o.allowedCount+ended.estimate+failureMessages, decay*o.sentCount+ended.sentCount
}

func (o *overrunLimiter) getRateFactor() float64 {
	if o.sentCount <= o.allowedCount {
		return 1
	}
	return o.allowedCount / o.sentCount
}
