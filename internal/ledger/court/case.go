package court

import (
	"cmp"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// GetCurrentPanel returns the last panel of a case, or nil. It takes votes while the status is CASE_STATUS_VOTING.
func GetCurrentPanel(record *apiv1.Case) *apiv1.Panel {
	panels := record.GetPanels()
	if len(panels) == 0 {
		return nil
	}
	return panels[len(panels)-1]
}

// CountSeats returns the number of the panel's seats that the relay holds.
func CountSeats(panel *apiv1.Panel, relayID protocol.RelayID) uint32 {
	var seatCount uint32
	for _, holderID := range panel.GetSeats() {
		if holderID == uint32(relayID) {
			seatCount++
		}
	}
	return seatCount
}

// HasVoted reports whether the panel has recorded a vote of the relay.
func HasVoted(panel *apiv1.Panel, relayID protocol.RelayID) bool {
	return slices.ContainsFunc(panel.GetVotes(), func(vote *apiv1.Vote) bool { return vote.JurorId == uint32(relayID) })
}

// ListParticipants returns the accused, the flaggers and the seat holders of every panel, by ascending ID.
func ListParticipants(record *apiv1.Case) []protocol.RelayID {
	relayIDs := []protocol.RelayID{protocol.RelayID(record.GetAccusedId())}
	for _, flag := range record.GetFlags() {
		relayIDs = append(relayIDs, protocol.RelayID(flag.FlaggerId))
	}
	for _, panel := range record.GetPanels() {
		for _, holderID := range panel.Seats {
			relayIDs = append(relayIDs, protocol.RelayID(holderID))
		}
	}
	slices.Sort(relayIDs)
	return slices.Compact(relayIDs)
}

// HasJury reports whether the case's current panel is a jury. record may be nil.
func HasJury(record *apiv1.Case) bool { return isJury(GetCurrentPanel(record)) }

// IsSeenByJurors reports whether a sampling jury of the case has more adverse seats than colluders usually hold. record may be nil.
func IsSeenByJurors(record *apiv1.Case) bool {
	return slices.ContainsFunc(record.GetPanels(), func(panel *apiv1.Panel) bool {
		return isJury(panel) && panel.Task == taskSample && CountVotes(panel).countAdverse() >= JurySize/3
	})
}

// GetPathFaultRecord returns the accusation of path faults that guides the case's juries. It returns nil unless exactly one sponsor has
// filed one, so that no sponsor can divert the jury of another. record may be nil.
func GetPathFaultRecord(record *apiv1.Case) (found *apiv1.SentinelRecord) {
	for _, evidence := range record.GetSentinelEvidence() {
		if evidence.Record.HasPathFaults && found != nil {
			return nil
		} else if evidence.Record.HasPathFaults {
			found = evidence.Record
		}
	}
	return found
}

// IsEjection reports whether verdict removes the accused from the network.
func IsEjection(verdict apiv1.Verdict) bool {
	return verdict == apiv1.Verdict_VERDICT_EJECTED || verdict == apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED
}

func isDowntime(verdict apiv1.Verdict) bool {
	return verdict == apiv1.Verdict_VERDICT_SUSPENDED || verdict == apiv1.Verdict_VERDICT_UNPAID
}

func findFlag(record *apiv1.Case, flaggerID protocol.RelayID) *apiv1.Flag {
	for _, flag := range record.GetFlags() {
		if flag.FlaggerId == uint32(flaggerID) {
			return flag
		}
	}
	return nil
}

// hasEvidence reports whether a party other than the flaggers supports the accusation.
func hasEvidence(record *apiv1.Case) bool {
	return len(record.SentinelEvidence) > 0 || record.AbsenceEvidence != nil
}

func hasLivePanel(record *apiv1.Case) bool {
	return record.Status == apiv1.CaseStatus_CASE_STATUS_DRAWING || record.Status == apiv1.CaseStatus_CASE_STATUS_VOTING
}

func isJury(panel *apiv1.Panel) bool {
	return panel.GetKind() >= apiv1.PanelKind_PANEL_KIND_FIRST_JURY
}

func compareCaseIDs(first, second *apiv1.Case) int { return cmp.Compare(first.Id, second.Id) }
