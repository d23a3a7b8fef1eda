package history

import "fmt"

// Violation is one broken promise.
type Violation struct{ Check, Detail string }

const maxViolationsPerCheck = 5

type reportFunc func(format string, arguments ...any)

var checks = []struct {
	name        string
	needsExport bool
	run         func(*History, reportFunc)
}{
	{"linearizability", false, checkLinearizability},
	{"idempotency", false, checkIdempotency},
	{"monotonic_status", false, checkMonotonicStatus},
	{"minority", false, checkMinority},
	{"agreement", false, checkAgreement},
	{"delivery", false, checkDelivery},
	{"gaps", false, checkGaps},
	{"confirmations", false, checkConfirmations},
	{"watchlists", false, checkWatchlists},
	{"budgets", false, checkBudgets},
	{"access", false, checkAccess},
	{"lineage", false, checkRestores},
	{"repair", false, checkRepairs},
	{"ledger_time", false, checkLedgerTime},
	{"ledger_outage", false, checkLedgerOutages},
	{"beacon_key", false, checkKeyRotations},
	{"watch_reserve", false, checkWatchReserve},
	{"fees", false, checkFeeProbes},
	{"durability", true, checkDurability},
	{"epoch_order", true, checkEpochOrder},
	{"payments", true, checkPayments},
	{"deposits", true, checkDeposits},
	{"unobserved_time", true, checkUnobservedTime},
	{"served_time", true, checkServedTime},
	{"sightings", true, checkSightings},
	{"stopped_time", true, checkStoppedTime},
	{"closed_streams", true, checkClosedStreams},
	{"refunds", true, checkRefunds},
	{"activation", true, checkActivation},
	{"deductions", true, checkDeductions},
	{"withholding", true, checkWithholding},
	{"conservation", true, checkConservation},
	{"burned", true, checkBurned},
	{"held_pay", true, checkHeldPay},
	{"stakes", true, checkStakes},
	{"accusations", true, checkAccusations},
	{"juries", true, checkJuries},
	{"ejections", true, checkEjections},
	{"unpaid_time", true, checkUnpaidTime},
	{"epoch_unpaid_time", true, checkEpochUnpaidTime},
}

// Check returns h.Failures and the first violations that each check finds.
func Check(h *History) []Violation {
	violations := append([]Violation(nil), h.Failures...)
	for _, check := range checks {
		if check.needsExport && (h.Export == nil || h.Final == nil) {
			continue
		}
		count := 0
		check.run(h, func(format string, arguments ...any) {
			if count++; count <= maxViolationsPerCheck {
				violations = append(violations, Violation{check.name, fmt.Sprintf(format, arguments...)})
			}
		})
	}
	return violations
}
