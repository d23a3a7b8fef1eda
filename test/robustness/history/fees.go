package history

import apiv1 "github.com/streamjury/streamjury/api/v1"

// checkFeeProbes requires every node to accept a transaction that its signer can pay for, and to answer its repeat for
// free. A transaction that nobody pays for must be refused and not recorded.
func checkFeeProbes(h *History, report reportFunc) {
	isRecorded := map[string]bool{}
	for _, record := range h.Export {
		isRecorded[record.TransactionID] = true
	}
	for _, probe := range h.FeeProbes {
		for index, attempt := range probe.Funded {
			if attempt.Code != apiv1.RejectionCode_REJECTION_CODE_UNSPECIFIED {
				report("submission %d of a funded account has the answer %v in call %+v", index, attempt.Code, attempt.Call)
			}
		}
		// The ledger may have deleted the empty account.
		code := probe.Unfunded.Code
		isRefused := code == apiv1.RejectionCode_REJECTION_CODE_FEE_UNPAID || code == apiv1.RejectionCode_REJECTION_CODE_UNAUTHORIZED
		if !isRefused || isRecorded[probe.UnfundedID] {
			report("transaction %s of an empty account has the answer %+v; recorded: %t", probe.UnfundedID, probe.Unfunded, isRecorded[probe.UnfundedID])
		}
	}
}
