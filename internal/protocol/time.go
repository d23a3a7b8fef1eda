package protocol

import "time"

// Timestamp is an instant in milliseconds since the Unix epoch.
type Timestamp int64

// NewTimestamp truncates instant to milliseconds.
func NewTimestamp(instant time.Time) Timestamp { return Timestamp(instant.UnixMilli()) }

// Time converts the timestamp to a time.Time in UTC.
func (t Timestamp) Time() time.Time { return time.UnixMilli(int64(t)).UTC() }

// Add returns t + duration, with duration truncated to milliseconds.
func (t Timestamp) Add(duration time.Duration) Timestamp {
	return t + Timestamp(duration.Milliseconds())
}

// Sub returns t - earlier.
func (t Timestamp) Sub(earlier Timestamp) time.Duration {
	return time.Duration(t-earlier) * time.Millisecond
}

// GetEpochLength returns the epoch_ms of a network's parameters or of a grant.
func GetEpochLength(message interface{ GetEpochMs() int64 }) time.Duration {
	return time.Duration(message.GetEpochMs()) * time.Millisecond
}

// EpochSchedule maps network time to epochs.
type EpochSchedule struct {
	// LaunchTime is the start of epoch 1, or 0 while the network is not launched.
	LaunchTime Timestamp
	Length     time.Duration
}

// GetEpoch returns the epoch that contains instant.
func (s EpochSchedule) GetEpoch(instant Timestamp) Epoch {
	if s.LaunchTime == 0 || instant < s.LaunchTime {
		return 0
	}
	return Epoch(int64(instant-s.LaunchTime)/s.Length.Milliseconds()) + 1
}

// GetEnd returns the instant at which epoch ends.
func (s EpochSchedule) GetEnd(epoch Epoch) Timestamp {
	return s.LaunchTime + Timestamp(epoch)*Timestamp(s.Length.Milliseconds())
}
