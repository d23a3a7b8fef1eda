package view

import (
	"encoding/json"
	"os"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// unreportedUptimes holds the times in which a relay's process ran without an acknowledged keepalive. It is the content
// of the heartbeat file.
type unreportedUptimes struct {
	Earlier []uptimePeriod `json:"earlier,omitempty"`
	// StartedAt is the end of the last stop, or zero once a node has acknowledged that.
	StartedAt time.Time `json:"started_at,omitzero"`
	// PrecedingStop is the length of the stop that ended at StartedAt.
	PrecedingStop time.Duration `json:"preceding_stop_ns,omitzero"`
}

type uptimePeriod struct {
	StartedAt     time.Time     `json:"started_at"`
	EndedAt       time.Time     `json:"ended_at"`
	PrecedingStop time.Duration `json:"preceding_stop_ns"`
}

// readUnreportedUptimes returns an empty value for a missing or damaged file.
func readUnreportedUptimes(path string) *unreportedUptimes {
	var uptimes unreportedUptimes
	if content, err := os.ReadFile(path); err != nil || json.Unmarshal(content, &uptimes) != nil {
		return new(unreportedUptimes)
	}
	return &uptimes
}

func (u *unreportedUptimes) writeFile(path string) error {
	content, err := json.Marshal(u)
	if err != nil {
		return err
	}
	temporaryPath := path + ".tmp"
	if err := os.WriteFile(temporaryPath, content, 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

// addStop returns a copy in which stop ends the current uptime and starts the next.
func (u *unreportedUptimes) addStop(stop processStop) *unreportedUptimes {
	earlier := slices.Clone(u.Earlier)
	if !u.StartedAt.IsZero() {
		earlier = append(earlier, uptimePeriod{StartedAt: u.StartedAt, EndedAt: stop.endedAt.Add(-stop.duration), PrecedingStop: u.PrecedingStop})
	}
	return &unreportedUptimes{Earlier: earlier[max(0, len(earlier)-rules.MaxEarlierUptimes):], StartedAt: stop.endedAt, PrecedingStop: stop.duration}
}
