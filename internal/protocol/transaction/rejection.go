package transaction

import (
	"errors"
	"fmt"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// Short names of the rejection codes.
const (
	Malformed         = apiv1.RejectionCode_REJECTION_CODE_MALFORMED
	BadSignature      = apiv1.RejectionCode_REJECTION_CODE_BAD_SIGNATURE
	Expired           = apiv1.RejectionCode_REJECTION_CODE_EXPIRED
	Unauthorized      = apiv1.RejectionCode_REJECTION_CODE_UNAUTHORIZED
	NotFound          = apiv1.RejectionCode_REJECTION_CODE_NOT_FOUND
	Conflict          = apiv1.RejectionCode_REJECTION_CODE_CONFLICT
	InsufficientFunds = apiv1.RejectionCode_REJECTION_CODE_INSUFFICIENT_FUNDS
	WrongState        = apiv1.RejectionCode_REJECTION_CODE_WRONG_STATE
	LimitExceeded     = apiv1.RejectionCode_REJECTION_CODE_LIMIT_EXCEEDED
	FeeUnpaid         = apiv1.RejectionCode_REJECTION_CODE_FEE_UNPAID
	Superseded        = apiv1.RejectionCode_REJECTION_CODE_SUPERSEDED
)

// Rejection is the error form of a TransactionResult with a rejection code.
type Rejection struct {
	Code   apiv1.RejectionCode
	Reason string
}

// Reject returns a *Rejection with a formatted reason.
func Reject(code apiv1.RejectionCode, format string, arguments ...any) error {
	return &Rejection{Code: code, Reason: fmt.Sprintf(format, arguments...)}
}

func (r *Rejection) Error() string {
	code := strings.ToLower(strings.TrimPrefix(r.Code.String(), "REJECTION_CODE_"))
	return fmt.Sprintf("transaction rejected (%s): %s", code, r.Reason)
}

// NewRejectedResult converts err to a result. An error that is not a *Rejection is classified as Malformed.
func NewRejectedResult(err error) *apiv1.TransactionResult {
	if rejection, ok := errors.AsType[*Rejection](err); ok {
		return &apiv1.TransactionResult{RejectionCode: rejection.Code, RejectionReason: rejection.Reason}
	}
	return &apiv1.TransactionResult{RejectionCode: Malformed, RejectionReason: err.Error()}
}

// GetResultError returns nil for an applied transaction, and a *Rejection otherwise.
func GetResultError(result *apiv1.TransactionResult) error {
	if result.GetRejectionCode() == apiv1.RejectionCode_REJECTION_CODE_UNSPECIFIED {
		return nil
	}
	return &Rejection{Code: result.RejectionCode, Reason: result.RejectionReason}
}
