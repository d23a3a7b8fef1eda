package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/protocol"
)

// nodeStatusTimeout keeps `ledger status` quick when a node is unreachable.
const nodeStatusTimeout = 3 * time.Second

type nodeAnswer struct {
	member *apiv1.LedgerMember
	// status is nil for an unreachable node.
	status   *apiv1.NodeStatus
	isForked bool
	// isRemoved is true for a former member that the beacon still needs.
	isRemoved bool
}

// queryLedgerNodes asks each known member for its status.
func (s *session) queryLedgerNodes() ([]*nodeAnswer, error) {
	ledger, err := s.connect()
	if err != nil {
		return nil, err
	}
	var answers []*nodeAnswer
	var queries sync.WaitGroup
	for _, member := range ledger.Members() {
		answer := &nodeAnswer{member: member}
		answers = append(answers, answer)
		queries.Go(func() { answer.status = s.queryLedgerNode(member, 0) })
	}
	queries.Wait()
	// After an interrupt every node would appear to be stopped.
	return answers, s.ctx.Err()
}

// queryLedgerNode returns nil when the node does not answer.
func (s *session) queryLedgerNode(member *apiv1.LedgerMember, maxRecordCount uint64) *apiv1.NodeStatus {
	ctx, cancel := context.WithTimeout(s.ctx, min(s.Timeout, nodeStatusTimeout))
	defer cancel()
	status, _ := s.ledger.GetNodeStatusAt(ctx, protocol.ReplicaID(member.Id), maxRecordCount)
	return status
}

type ledgerStatusCommand struct{ listFlags }

func (c *ledgerStatusCommand) Run(s *session) error {
	// A successful query makes the client adopt the current members. Without a majority the configured ones serve.
	fullTimeout := s.Timeout
	s.Timeout = min(fullTimeout, nodeStatusTimeout)
	network, majorityErr := s.getNetwork()
	answers, err := s.queryLedgerNodes()
	if majorityErr != nil && slices.ContainsFunc(answers, func(answer *nodeAnswer) bool { return answer.status.GetServing() }) {
		s.Timeout = fullTimeout // The query had no time to fail over from a silent node.
		network, majorityErr = s.getNetwork()
		answers, err = s.queryLedgerNodes()
	}
	if err != nil {
		return err
	}
	if majorityErr == nil {
		if answers, err = s.addRemovedParticipants(answers); err != nil {
			return err
		}
		for _, answer := range answers {
			answer.isRemoved = !slices.ContainsFunc(network.Members, func(member *apiv1.LedgerMember) bool { return member.Id == answer.member.Id })
		}
	}
	forkErr := s.markForkedNodes(answers)
	if err := c.printList(s, output.IterateRecords(describeAll(answers, describeNode))); err != nil {
		return err
	}
	return cmp.Or(forkErr, majorityErr)
}

// addRemovedParticipants also asks each removed member that a serving node still lists as a participant. Before
// rules 5 the client does not know those.
func (s *session) addRemovedParticipants(answers []*nodeAnswer) ([]*nodeAnswer, error) {
	for _, answer := range slices.Clone(answers) {
		for _, participant := range answer.status.GetParticipants() {
			if !answer.status.Serving || slices.ContainsFunc(answers, func(other *nodeAnswer) bool { return other.member.Id == participant.Id }) {
				continue
			}
			if err := s.ledger.SetMembers(append(s.ledger.Members(), participant)); err != nil {
				return nil, err
			}
			answers = append(answers, &nodeAnswer{member: participant, status: s.queryLedgerNode(participant, 0)})
		}
	}
	slices.SortFunc(answers, func(a, b *nodeAnswer) int { return cmp.Compare(a.member.Id, b.member.Id) })
	return answers, nil
}

// markForkedNodes compares each history with that of a reference node: the newest member of the newest lineage, among
// those that serve, or else among those whose lineage has ever run.
func (s *session) markForkedNodes(answers []*nodeAnswer) (err error) {
	holders := slices.DeleteFunc(slices.Clone(answers), func(answer *nodeAnswer) bool { return answer.status.GetHead().GetRecordCount() == 0 })
	candidates := slices.DeleteFunc(slices.Clone(holders), func(answer *nodeAnswer) bool { return !answer.status.Serving })
	if len(candidates) == 0 {
		candidates = slices.DeleteFunc(slices.Clone(holders), func(answer *nodeAnswer) bool {
			lineage := answer.status.Lineage
			return lineage != nil && answer.status.Head.RecordCount == lineage.FirstRecordIndex+1
		})
	}
	if len(candidates) == 0 {
		candidates = holders
	}
	if len(candidates) == 0 {
		return nil
	}
	reference := slices.MaxFunc(candidates, func(a, b *nodeAnswer) int {
		return cmp.Or(cmp.Compare(a.status.Lineage.GetStartedAtMs(), b.status.Lineage.GetStartedAtMs()), cmp.Compare(a.member.Id, b.member.Id))
	})
	for _, answer := range holders {
		if answer.isForked = s.areHistoriesDifferent(answer, reference); answer.isForked {
			err = errors.Join(err, fmt.Errorf("nodes %d and %d hold different histories", answer.member.Id, reference.member.Id))
		}
	}
	return err
}

func (s *session) areHistoriesDifferent(shorter, longer *nodeAnswer) bool {
	if shorter.status.Lineage.GetId() != longer.status.Lineage.GetId() {
		return true
	}
	if shorter.status.Head.RecordCount > longer.status.Head.RecordCount {
		shorter, longer = longer, shorter
	}
	expected := shorter.status.Head
	prefix := s.queryLedgerNode(longer.member, expected.RecordCount).GetHead()
	return prefix.GetRecordCount() == expected.RecordCount && !bytes.Equal(prefix.RootHash, expected.RootHash)
}

func describeNode(answer *nodeAnswer) output.Record {
	status, lineage, maxRulesVersion := answer.status, "", uint32(0)
	if status.GetBeaconReady() || status.GetLineage() != nil {
		lineage = machinestore.FormatLineage(status.Lineage)
	}
	if status != nil {
		maxRulesVersion = max(status.MaxRulesVersion, 1)
	}
	return output.NewRecord("id", answer.member.Id).
		Add("api_address", answer.member.ApiAddress).
		Add("state", getNodeState(answer)).
		Add("beacon_ready", status.GetBeaconReady()).
		Add("voter", status.GetVoter()).
		Add("applied_index", status.GetAppliedIndex()).
		Add("revealed_round", status.GetNetworkStatus().GetRevealedRound()).
		Add("watcher_count", status.GetWatcherCount()).
		Add("lineage", lineage).
		Add("max_rules_version", maxRulesVersion).
		Add("clock_offset_ms", status.GetClockOffsetMs()).
		Add("problem", describeNodeProblem(answer))
}

func describeNodeProblem(answer *nodeAnswer) string {
	switch status := answer.status; {
	case status.GetRecoveryObstacle() != "":
		return status.RecoveryObstacle
	case status.GetEquivocation() != nil:
		return fmt.Sprintf("members have signed different histories of round %d; run 'verify --follow'", status.Equivocation.Round)
	case len(status.GetMemberFaults()) > 0:
		var memberIDs []uint64
		for _, fault := range status.MemberFaults {
			memberIDs = append(memberIDs, fault.MemberId)
		}
		return fmt.Sprintf("has rejected forged entries of members %v", memberIDs)
	case status.GetHistoryDamaged():
		return "a damaged record awaits repair"
	case answer.isRemoved:
		return "removed, but needed until the beacon has a new key"
	case status.GetMembershipFileUnwritable():
		return "cannot write the membership file; set membership_file"
	}
	return ""
}

func getNodeState(answer *nodeAnswer) string {
	switch status := answer.status; {
	case status == nil:
		return "unreachable"
	case answer.isForked:
		return "forked"
	case status.Recovering:
		return "recovering"
	case !status.Serving:
		return "no_majority"
	case status.LeaderId == status.Id:
		return "leader"
	}
	return "follower"
}
