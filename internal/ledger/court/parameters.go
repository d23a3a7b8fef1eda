package court

import (
	"errors"
	"fmt"
	"math"
	"math/big"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// JurySize is the only jury size that genesis accepts.
	JurySize = 21
	// MaxBudgetBasisPoints is the share of deliveries for flags and panels; sentinels and peers get the rest of 1%.
	MaxBudgetBasisPoints = 65
	// MinUnbondingEpochs covers three epochs of detection and the epoch in which the relay leaves.
	MinUnbondingEpochs = 4
	// MaxJuryError and MaxCaseError are the promised probabilities of ejecting an honest relay.
	MaxJuryError = 1e-4
	MaxCaseError = 1e-6

	// maxSeatMessages keeps a multiple of any seat budget within Panel.seat_message_budget.
	maxSeatMessages = 1 << 20
)

// NewDefaultParameters returns the parameters that docs/guarantees.md derives its figures for.
func NewDefaultParameters(minStake protocol.Amount) *apiv1.CourtParameters {
	flagDeposit := max(uint64(minStake)/20, JurySize)
	return &apiv1.CourtParameters{
		JurySize:                 JurySize,
		SupermajoritySeats:       14,
		ScreeningSize:            7,
		ScreeningPassSeats:       3,
		FlagDeposit:              flagDeposit,
		SeatFee:                  flagDeposit / JurySize,
		SlashBasisPoints:         5000,
		MaxRedraws:               2,
		MaxBackedCases:           4,
		BudgetBasisPoints:        MaxBudgetBasisPoints,
		ScreeningSeatMessages:    300,
		JurySeatMessages:         1200,
		ConfirmationSeatMessages: 200,
	}
}

// CheckParameters returns an error for each parameter that would break a promise of docs/guarantees.md.
func CheckParameters(parameters *apiv1.Parameters) error {
	court := parameters.GetCourt()
	if court == nil {
		return errors.New("court parameters are missing")
	}
	var problems []error
	checkRange := func(name string, value, minimum, maximum uint64, reason string) {
		if value < minimum || value > maximum {
			problems = append(problems, fmt.Errorf("%s is %d, expected %d to %d: %s", name, value, minimum, maximum, reason))
		}
	}
	checkRange("jury_size", uint64(court.JurySize), JurySize, JurySize, "P1 promises a 21-seat jury")
	checkRange("supermajority_seats", uint64(court.SupermajoritySeats), JurySize/2+1, JurySize, "P1 needs a majority")
	checkRange("max_redraws", uint64(court.MaxRedraws), 1, 10, "P3 needs a redraw after a timeout, and cases must end")
	checkRange("screening_size", uint64(court.ScreeningSize), 0, JurySize, "a screening panel is no larger than a jury")
	checkRange("screening_pass_seats", uint64(court.ScreeningPassSeats), min(1, uint64(court.ScreeningSize)),
		uint64(court.ScreeningSize+1)/2, "P3 fails if a colluding minority can dismiss a case")
	checkRange("max_backed_cases", uint64(court.MaxBackedCases), 1, 16, "P5 needs a bounded queue")
	checkRange("budget_basis_points", uint64(court.BudgetBasisPoints), 1, MaxBudgetBasisPoints, "P4 limits all audit traffic to 1%")
	checkRange("screening_seat_messages", uint64(court.ScreeningSeatMessages), 90, maxSeatMessages, "P3 needs samples to detect 10% loss")
	checkRange("jury_seat_messages", uint64(court.JurySeatMessages), 600, maxSeatMessages, "P3 needs samples to prove 10% loss")
	checkRange("confirmation_seat_messages", uint64(court.ConfirmationSeatMessages), 60, maxSeatMessages, "a slash needs first-hand samples")
	checkRange("slash_basis_points", uint64(court.SlashBasisPoints), 1000, basisPointsPerUnit, "dropping must lose money")
	checkRange("unbonding_epochs", uint64(parameters.UnbondingEpochs), MinUnbondingEpochs, math.MaxUint32, "unbonding must outlast detection and trial")
	if len(problems) > 0 {
		return errors.Join(problems...)
	}

	minSlash := protocol.Amount(parameters.MinStake).Scale(uint64(court.SlashBasisPoints), basisPointsPerUnit)
	checkRange("flag_deposit", court.FlagDeposit, 1, min(uint64(minSlash)/2, math.MaxInt64>>maxPenaltyCount),
		"P5 needs a deposit, and half of the slash of min_stake must cover the matching reward")
	checkRange("seat_fee", court.SeatFee, 1, court.FlagDeposit/JurySize, "jury service must pay, from one forfeited flag_deposit")
	// A seat is wrong if a colluder holds it (15%), or an honest juror errs (1 in 1,000).
	juryError, caseError := GetWrongfulEjectionBounds(court, 0, big.NewRat(150_850, 1_000_000))
	if juryError > MaxJuryError || caseError > MaxCaseError {
		problems = append(problems, fmt.Errorf(
			"supermajority_seats %d with max_redraws %d ejects an honest relay with probability %.2g per jury and %.2g per case; P2 allows %g and %g",
			court.SupermajoritySeats, court.MaxRedraws, juryError, caseError, MaxJuryError, MaxCaseError))
	}
	return errors.Join(problems...)
}

// GetWrongfulEjectionBounds returns the probability that one jury has a wrong majority, and an upper bound on the
// probability that one case ejects an honest relay, when wrongSeats seats of each jury are wrong and each other seat
// is wrong independently with seatError. It assumes that colluders can force every redraw. The arithmetic is exact,
// so every machine gets the same result.
func GetWrongfulEjectionBounds(court *apiv1.CourtParameters, wrongSeats int, seatError *big.Rat) (juryError, caseError float64) {
	getTail := func(minSeats uint32) *big.Rat {
		return getBinomialTail(int64(court.JurySize)-int64(wrongSeats), max(0, int64(minSeats)-int64(wrongSeats)), seatError)
	}
	majorityTail, supermajorityTail := getTail(court.JurySize/2+1), getTail(court.SupermajoritySeats)
	// With r redraws there are r+1 first juries, and (r+1)(r+2)/2 pairs of a first and a second jury.
	drawCount := int64(court.MaxRedraws) + 1
	direct := new(big.Rat).Mul(supermajorityTail, big.NewRat(drawCount, 1))
	twoJuries := new(big.Rat).Mul(majorityTail, majorityTail)
	twoJuries.Mul(twoJuries, big.NewRat(drawCount*(drawCount+1), 2))
	juryError, _ = majorityTail.Float64()
	caseError, _ = direct.Add(direct, twoJuries).Float64()
	return juryError, caseError
}

// getBinomialTail returns P(Binomial(trialCount, probability) >= minCount).
func getBinomialTail(trialCount, minCount int64, probability *big.Rat) *big.Rat {
	complement := new(big.Rat).Sub(big.NewRat(1, 1), probability)
	tail := new(big.Rat)
	for successCount := minCount; successCount <= trialCount; successCount++ {
		term := new(big.Rat).SetInt(new(big.Int).Binomial(trialCount, successCount))
		for index := range trialCount {
			if index < successCount {
				term.Mul(term, probability)
			} else {
				term.Mul(term, complement)
			}
		}
		tail.Add(tail, term)
	}
	return tail
}
