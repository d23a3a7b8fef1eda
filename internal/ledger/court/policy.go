package court

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// policy holds the decisions that differ between rules versions. A method that returns an error has changed nothing.
type policy interface {
	// checkFlag and checkRecord follow the checks that all versions share. isAddition is false for a record that
	// replaces another.
	checkFlag(flag *apiv1.Flag, accusation *apiv1.FlagRelay) error
	checkRecord(record *apiv1.SentinelRecord, isAddition bool) error
	// reviseCase follows each accusation, and noteQueued each change of a case's status to waiting.
	reviseCase(openCase *apiv1.Case, hadEvidence bool)
	noteQueued(waiting *apiv1.Case)
	// advanceCases runs in each seal. It ends overdue panels and cases, and orders panels.
	advanceCases()

	// assessVote rejects or completes a vote that is about to be recorded.
	assessVote(openCase *apiv1.Case, vote *apiv1.Vote) error
	// evaluateJury follows each vote and the deadline. Before rules 4 it calls evaluateDowntime for a jury in which no
	// majority has voted to eject or to acquit.
	evaluateJury(openCase *apiv1.Case, panel *apiv1.Panel, tally Tally)
	evaluateDowntime(openCase *apiv1.Case, tally Tally)
	// concludeCase applies the verdict of a panel that ejects nobody.
	concludeCase(openCase *apiv1.Case, verdict apiv1.Verdict)
	// unlockForSlash unlocks up to amount of the relay's deposits, and returns what it unlocked.
	unlockForSlash(relayID protocol.RelayID, amount protocol.Amount) protocol.Amount

	// These keep the audit budget.
	chargeFlag()
	settleReservation(ended *apiv1.Panel)
	getBudget() (committed, limit uint64)

	// restoreState runs after the cases are restored.
	saveState(snapshot *apiv1.CourtSnapshot)
	restoreState(snapshot *apiv1.CourtSnapshot) error
}
