package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/member"
)

func TestPeriodHasEndedByTheOtherClocksIfTheOwnOneIsSlow(t *testing.T) {
	now := time.Now()
	api := &service{config: &Config{Now: func() time.Time { return now.Add(-time.Minute) }}, rounds: new(roundRunner)}
	api.rounds.status.Store(&member.Status{SealClockOffset: -time.Minute})
	require.True(t, api.hasTimePassed(now.UnixMilli()))
	require.False(t, api.hasTimePassed(now.UnixMilli()+1))
}
