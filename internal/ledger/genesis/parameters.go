package genesis

import (
	"errors"
	"fmt"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
)

const (
	// DefaultEpochLength is the epoch length of a production network.
	DefaultEpochLength = 600 * time.Second
	// MinEpochLength and MaxEpochLength bound Parameters.epoch_ms.
	MinEpochLength = time.Second
	MaxEpochLength = 24 * time.Hour
	// DefaultMinStake is the smallest stake that a relay may bond by default.
	DefaultMinStake = 1000

	maxUnbondingEpochs = 1000
	// Case deadlines count rounds, so an epoch needs enough of them to resolve a fraction of its length.
	minRoundsPerEpoch = 10
	minRoundMs        = 10
)

// NewParameters returns the default parameters for a network with the given epoch length.
func NewParameters(epochLength time.Duration) *apiv1.Parameters {
	epochMs := epochLength.Milliseconds()
	return &apiv1.Parameters{
		EpochMs:         epochMs,
		RoundMs:         min(max(epochMs/80, 250), 2000, epochMs/minRoundsPerEpoch),
		MinStake:        DefaultMinStake,
		UnbondingEpochs: court.MinUnbondingEpochs,
		Court:           court.NewDefaultParameters(DefaultMinStake),
	}
}

// GetPresenceInterval returns the period of relay keepalives and of each ledger node's presence reports.
func GetPresenceInterval(parameters *apiv1.Parameters) time.Duration {
	return time.Duration(max(parameters.GetEpochMs()/60, 1000)) * time.Millisecond
}

// GetPresenceGrace returns the silence after which a relay is absent: three intervals, and the time to move to another
// ledger node when its own fails.
func GetPresenceGrace(parameters *apiv1.Parameters) time.Duration {
	const missedIntervalLimit, failoverTime = 3, 3 * time.Second
	return missedIntervalLimit*GetPresenceInterval(parameters) + failoverTime
}

// GetMaxStateAge returns how far the ledger's time may be behind the clocks of a node that accepts a transaction or renews a lease.
func GetMaxStateAge(parameters *apiv1.Parameters) time.Duration {
	return GetPresenceGrace(parameters) + time.Duration(parameters.GetRoundMs())*time.Millisecond
}

// GetPresenceBackoff bounds the delay between the attempts of a call on which a relay's keepalives depend. A sighting covers
// only one interval before its own, so a relay that returns later than that loses pay for time in which it ran.
func GetPresenceBackoff(parameters *apiv1.Parameters) time.Duration {
	return GetPresenceInterval(parameters) / 4
}

// GetPingDelay returns the silence after which a node pings a client. With GetPingTimeout it is less than the absence after which
// a relay is substituted, so the minority side of a one-way partition gets no route that it cannot reach.
func GetPingDelay(parameters *apiv1.Parameters) time.Duration {
	return min(max(time.Duration(parameters.GetEpochMs()/10)*time.Millisecond, time.Second), time.Minute)
}

// GetPingTimeout returns how long a node waits for the answer to a ping before it closes the connection.
func GetPingTimeout(parameters *apiv1.Parameters) time.Duration {
	return min(GetPresenceGrace(parameters), 15*time.Second)
}

// ValidateParameters returns an error for parameters under which the protocol's guarantees do not hold.
func ValidateParameters(parameters *apiv1.Parameters) error {
	switch {
	case parameters == nil:
		return errors.New("parameters are missing")
	case parameters.EpochMs < MinEpochLength.Milliseconds() || parameters.EpochMs > MaxEpochLength.Milliseconds():
		return fmt.Errorf("epoch_ms is %d, expected %d to %d",
			parameters.EpochMs, MinEpochLength.Milliseconds(), MaxEpochLength.Milliseconds())
	case parameters.RoundMs < minRoundMs || parameters.RoundMs > parameters.EpochMs/minRoundsPerEpoch:
		return fmt.Errorf("round_ms is %d, expected %d to %d (a tenth of epoch_ms)",
			parameters.RoundMs, minRoundMs, parameters.EpochMs/minRoundsPerEpoch)
	case parameters.MinStake == 0:
		return errors.New("min_stake is 0, expected at least 1")
	case parameters.UnbondingEpochs > maxUnbondingEpochs:
		return fmt.Errorf("unbonding_epochs is %d, expected at most %d", parameters.UnbondingEpochs, maxUnbondingEpochs)
	}
	return court.CheckParameters(parameters)
}
