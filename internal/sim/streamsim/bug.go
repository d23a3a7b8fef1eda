package streamsim

// Bug is a planted violation of the protocol, at the input of one of the cores. Each must fail some history.
type Bug string

// The safety bugs lose a confirmed message silently, the next stops delivery, five cause a needless gap, and the last a wrong error.
const (
	LongLease              Bug = "long-lease"
	LeaseFromReply         Bug = "lease-from-reply"
	StaleRead              Bug = "stale-read"
	OnlyPredecessor        Bug = "only-predecessor"
	LeaseEndFromStaleTime  Bug = "lease-end-from-stale-time"
	SharedLockID           Bug = "shared-lock-id"
	CertainEmptyRun        Bug = "certain-empty-run"
	RestoreAddsNoRun       Bug = "restore-adds-no-run"
	RestoreKeepsGeneration Bug = "restore-keeps-generation"
	ShortProvisionalGap    Bug = "short-provisional-gap"
	GapFromProvisionalHead Bug = "gap-from-provisional-head"
	IgnoredOverlap         Bug = "ignored-overlap"
	IgnoredUncertainty     Bug = "ignored-uncertainty"
	IgnoredProvisional     Bug = "ignored-provisional"
	ClosureIgnoresUnended  Bug = "closure-ignores-unended"
	NoRenumbering          Bug = "no-renumbering"
	NoEndAfterClosure      Bug = "no-end-after-closure"
	NoEndFromRelays        Bug = "no-end-from-relays"
	StaleLatest            Bug = "stale-latest"
	NoRecordedEnd          Bug = "no-recorded-end"
	ReplacedKeyCannotDrain Bug = "replaced-key-cannot-drain"
	RestoreLeadsClock      Bug = "restore-leads-clock"
)
