package verifier

import (
	"fmt"
	"time"
)

func (r *replay) listCaveats() (caveats []string) {
	if start := r.report.StartTime; !start.IsZero() {
		caveats = append(caveats, fmt.Sprintf("The state of %s is the word of a majority of the members; nothing before it was checked.", start.UTC().Format(time.RFC3339)))
	}
	if !r.keyChain.isTrusted {
		subject := "this history"
		if known := r.options.KnownCheckpoint; known != nil {
			subject = fmt.Sprintf("any record after the first %d", known.RecordCount)
		}
		caveats = append(caveats, fmt.Sprintf("Under rules 1, one member's key or the admin key could have forged %s.", subject))
	}
	if round := r.keyChain.lastRules1Round; round > 0 {
		caveats = append(caveats, fmt.Sprintf("Rounds 1 to %d ran under rules 1, where one member or the admin could have chosen their draws.", round))
	}
	for _, lineage := range r.report.Lineages {
		if lineage.FirstRecordIndex > 0 {
			caveats = append(caveats, fmt.Sprintf("Lineage %q continues a backup of %d records, and lacks whatever the ledger had acknowledged after them.",
				lineage.Name, lineage.FirstRecordIndex))
		}
		if len(lineage.NewKeyHolderIDs) > 0 {
			caveats = append(caveats, fmt.Sprintf("Lineage %q gave a new beacon key to members %v, and only the known checkpoint vouches for that key.",
				lineage.Name, lineage.NewKeyHolderIDs))
		}
	}
	for _, omission := range r.omissions {
		caveats = append(caveats, fmt.Sprintf("Record %d does not list the fees of %d repeated request(s). Balances include them, and account statements show them as unexplained.",
			omission.recordIndex, omission.feeCount))
	}
	return caveats
}
