package publishercore

import "time"

// minRetransmissionTimeout is the first interval between the retransmissions of TCP on a short path.
const minRetransmissionTimeout = 200 * time.Millisecond

// Redial bounds the time for which a relay was available before a dial reached it. The publisher learns nothing between
// two of its transmissions, so the relay may have returned just after the last one that failed.
type Redial struct {
	// ProbeInterval is the longest time between two connection attempts of one dial.
	ProbeInterval time.Duration
	// unprobedTime runs from the last transmission that failed to the next dial.
	unprobedTime time.Duration
}

// getRetransmissionWait returns the longest time since TCP last sent data that has been unanswered for silence. Its
// intervals double. A silence beyond the limit of Liveness includes a pause of the publisher.
func getRetransmissionWait(silence time.Duration) time.Duration {
	return (min(silence, ProgressTimeout+LivenessInterval) + minRetransmissionTimeout) / 2
}

// RecordDisconnect takes the result of Liveness.GetSilence at the end of a connection.
func (r *Redial) RecordDisconnect(silence time.Duration) {
	r.unprobedTime = getRetransmissionWait(silence)
}

// RecordFailedDial takes the duration of that dial.
func (r *Redial) RecordFailedDial(dialTime time.Duration) {
	r.unprobedTime = min(dialTime, r.ProbeInterval)
}

// RecordBackoff takes the scheduled backoff, because the elapsed time includes any pause of the publisher.
func (r *Redial) RecordBackoff(backoff time.Duration) { r.unprobedTime += backoff }

// GetDelay returns the argument of Stream.SetRedialDelay for a dial that has succeeded after dialTime.
func (r *Redial) GetDelay(dialTime time.Duration) time.Duration {
	if dialTime >= r.ProbeInterval { // Its first attempt was unanswered.
		return r.ProbeInterval
	}
	return r.unprobedTime + dialTime
}
