package transaction

import apiv1 "github.com/streamjury/streamjury/api/v1"

const (
	// BytesPerFeeUnit holds a signed transfer or top-up.
	BytesPerFeeUnit = 256
	// EnvelopeSize is what a Transaction adds to a body of under 128 bytes: the key, the signature and three tags.
	EnvelopeSize = 102
	// unitFeesPerMinStake is the ratio of min_stake to the fee of one unit.
	unitFeesPerMinStake = 1000
)

// GetUnitFee returns the fee for each BytesPerFeeUnit, or part of them, of a signed transaction.
func GetUnitFee(parameters *apiv1.Parameters) uint64 {
	return max(1, parameters.GetMinStake()/unitFeesPerMinStake)
}

// CountFeeUnits returns the size in units of BytesPerFeeUnit, rounded up.
func (c Checked) CountFeeUnits() uint64 {
	return uint64(c.Size+BytesPerFeeUnit-1) / BytesPerFeeUnit
}
