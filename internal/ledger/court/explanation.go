package court

import apiv1 "github.com/streamjury/streamjury/api/v1"

// ExplainCase returns one or two sentences on the stage or verdict of a case, and on what it costs the accused.
func ExplainCase(record *apiv1.Case) string {
	panel := GetCurrentPanel(record)
	switch record.Verdict {
	case apiv1.Verdict_VERDICT_ACQUITTED:
		if panel.GetTask() == taskConnect {
			return "A majority of seats reached the relay." + explainCost(record, "it")
		}
		return "A majority of seats found the relay innocent." + explainCost(record, "it")
	case apiv1.Verdict_VERDICT_DISMISSED:
		return "The screening panel saw no fault, so no jury was drawn. The case cost the relay nothing."
	case apiv1.Verdict_VERDICT_EXPIRED:
		return explainExpiry(record) + explainCost(record, "the relay")
	case apiv1.Verdict_VERDICT_UNPAID:
		return "A majority of seats found downtime. The relay loses the pay for that time, and keeps its streams and its stake."
	case apiv1.Verdict_VERDICT_SUSPENDED:
		if record.RulesVersion >= 4 {
			return "Two juries had no route to the relay, or could not resolve its host name. It is off its streams for three epochs, and keeps its stake."
		}
		return "A majority of seats found the relay unavailable. It is unpaid until it returns, and keeps its stake."
	case apiv1.Verdict_VERDICT_EJECTED:
		if tally := CountVotes(panel); tally.ChronicallyUnavailable > tally.Guilty {
			return "The jury ejected the relay for more downtime than is excused. It forfeits its held pay and its bond, and keeps its stake."
		}
		return "The jury ejected the relay, which forfeits its held pay and its bond. Too few seats saw loss first-hand, so it keeps its stake."
	case apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED:
		return "The jury ejected the relay for dropping. It forfeits its held pay, its bond and the slashed amount."
	}
	if hasLivePanel(record) {
		return "The case is open, and a panel is examining the relay."
	}
	if record.NextPanelKind == followUpJury {
		return "A jury confirmed a loss, which one outage would explain. The case waits for a follow-up jury, an epoch after that loss."
	}
	return "The case is open, and waits for a panel."
}

// explainCost is for a verdict without a penalty. subject names the accused.
func explainCost(record *apiv1.Case, subject string) string {
	for _, panel := range record.Panels {
		if panel.GetDowntime().GetDownMs() > 0 {
			return " The case cost " + subject + " only the pay for the downtime that an earlier jury found."
		}
	}
	return " The case cost " + subject + " nothing."
}

func explainExpiry(record *apiv1.Case) string {
	switch {
	case record.IsInterrupted && record.RulesVersion == 0:
		return "The ledger changed to rules 2 before a verdict."
	case record.IsInterrupted || GetCurrentPanel(record).GetIsInterrupted():
		return "The relay was absent or off its streams, so no panel could sample it."
	case len(record.Panels) == 0:
		return "The case got no panel."
	}
	return "No panel reached a majority in time."
}
