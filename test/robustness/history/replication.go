package history

import (
	"slices"
	"time"
)

// findFirstNetworkRead returns the GetNetwork that returned first among those that started after start.
func (h *History) findFirstNetworkRead(start time.Duration) (first StatusRead, found bool) {
	for _, read := range h.NetworkReads {
		if read.Start >= start && (!found || read.End < first.End) {
			first, found = read, true
		}
	}
	return first, found
}

// findReadAfterReturn is findFirstNetworkRead at the outage's end, among the nodes that the relay knows.
func (h *History) findReadAfterReturn(outage RelayOutage) (first StatusRead, found bool) {
	known := History{NetworkReads: h.NetworkReads}
	if outage.MaxKnownNodeID != 0 {
		known.NetworkReads = slices.DeleteFunc(slices.Clone(h.NetworkReads), func(read StatusRead) bool { return read.NodeID > outage.MaxKnownNodeID })
	}
	return known.findFirstNetworkRead(outage.End)
}

// Covers reports whether call went to the minority, and started and ended during the partition.
func (p Partition) Covers(call Call) bool {
	return slices.Contains(p.Minority, call.NodeID) && p.Contains(call.Interval)
}

func (h *History) listAnsweredQueries() (queries []Call) {
	for _, read := range h.CounterReads {
		queries = append(queries, read.Call)
	}
	for _, read := range h.NetworkReads {
		queries = append(queries, read.Call)
	}
	for _, read := range h.SettlementReads {
		queries = append(queries, read.Call)
	}
	for _, read := range h.CaseReads {
		queries = append(queries, read.Call)
	}
	return queries
}

func checkMinority(h *History, report reportFunc) {
	queries := h.listAnsweredQueries()
	for _, partition := range h.Partitions {
		for _, query := range queries {
			if partition.Covers(query) {
				report("query %+v was answered during partition %+v", query, partition)
			}
		}
		for _, transaction := range h.Transactions {
			checkMinorityAnswers(partition, transaction, report)
		}
		// A node that receives nothing can apply only what was committed before the partition, and every later
		// linearizable read includes that.
		bound, found := h.findFirstNetworkRead(partition.Start)
		// The majority may have caught up by that read. While every clock is true, a round's time shows when it was sealed.
		hasTrueClocks := !slices.ContainsFunc(h.ClockSteps, func(step ClockStep) bool { return step.Start < partition.End })
		for _, read := range h.LocalReads {
			if partition.MinorityReceives || !partition.Covers(read.Call) {
				continue
			}
			if found && read.exceeds(bound.Progress) {
				report("local status %+v advanced past %+v during partition %+v", read, bound.Progress, partition)
			} else if hasTrueClocks && h.convertLedgerTime(read.TimeMs) > partition.Start+h.getRoundLength() {
				report("local status %+v has a round that was sealed during partition %+v", read, partition)
			}
		}
	}
}

// checkMinorityAnswers permits an answer only to a repeat of a submission that could have reached a majority.
func checkMinorityAnswers(partition Partition, transaction Transaction, report reportFunc) {
	for _, answer := range transaction.Attempts {
		if !answer.Answered || !partition.Covers(answer.Call) {
			continue
		}
		if !slices.ContainsFunc(transaction.Attempts, func(other Attempt) bool {
			return other.Start < answer.End && (other.Start < partition.Start || !slices.Contains(partition.Minority, other.NodeID))
		}) {
			report("transaction %s was acknowledged in call %+v during partition %+v", transaction.ID, answer.Call, partition)
		}
	}
}

// checkAgreement requires every node to give each sequence number the same event as the export.
func checkAgreement(h *History, report reportFunc) {
	digests := map[uint64]string{}
	for index, event := range h.ListEvents() {
		digests[uint64(index+1)] = ComputeDigest(event)
	}
	for _, read := range h.EventReads {
		expected, known := digests[read.Sequence]
		switch {
		case !known && h.Export != nil:
			report("event %d of node %d is not in the export", read.Sequence, read.NodeID)
		case !known:
			digests[read.Sequence] = read.Digest
		case read.Digest != expected:
			report("event %d has digest %s on node %d, expected %s", read.Sequence, read.Digest, read.NodeID, expected)
		}
	}
}

// checkDurability requires the export to hold, once and unchanged, every transaction and settlement that a client saw.
func checkDurability(h *History, report reportFunc) {
	recordIndexes := map[string][]uint64{}
	for index, record := range h.Export {
		recordIndexes[record.TransactionID] = append(recordIndexes[record.TransactionID], uint64(index))
	}
	for _, transaction := range h.Transactions {
		indexes := recordIndexes[transaction.ID]
		for _, attempt := range transaction.Attempts {
			if !attempt.Answered {
				continue
			}
			if len(indexes) != 1 || h.Export[indexes[0]].Code != attempt.Code || (attempt.RecordIndex != 0 && attempt.RecordIndex != indexes[0]) {
				report("transaction %s has the answer %+v, but the export has it at indexes %v", transaction.ID, attempt, indexes)
				break
			}
		}
	}
	digests := map[uint64]string{}
	for _, settlement := range h.ListSettlements() {
		digests[settlement.GetEpoch()] = ComputeDigest(settlement)
	}
	for _, read := range h.SettlementReads {
		if read.Digest == "" || read.Digest != digests[read.Epoch] {
			report("settlement read %+v differs from the export's digest %q", read, digests[read.Epoch])
		}
	}
}

// checkKeyRotations requires each change of members to give the beacon a key that it never had.
func checkKeyRotations(h *History, report reportFunc) {
	isUsed := map[string]bool{"": true}
	for index, rotation := range h.KeyRotations {
		if isUsed[rotation.Before] = true; isUsed[rotation.After] {
			report("beacon_public_key is %q after member change %d, expected a new key", rotation.After, index+1)
		}
	}
}
