package state

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func (s *State) authorizeNode(signer identity.PublicKey) (protocol.RelayID, error) {
	if found := s.relaysByNodeKey[signer]; found != nil {
		return found.getID(), nil
	}
	return 0, transaction.Reject(transaction.Unauthorized, "signer %s is not a relay's node key", signer)
}

// authorizeAccuser accepts the service key of a sponsor whose word about relays the admin has not restricted.
func (s *State) authorizeAccuser(signer identity.PublicKey) (*sponsor, error) {
	owner, err := s.authorizeService(signer)
	if err == nil && owner.Restricted {
		return nil, transaction.Reject(transaction.Unauthorized, "sponsor %d was admitted without the right to file records or withhold pay", owner.Id)
	}
	return owner, err
}

func (s *State) checkLaunched() error {
	if s.header.Epoch == 0 {
		return transaction.Reject(transaction.WrongState, "the network is not launched, so it hears no accusations")
	}
	return nil
}

func (s *State) flagRelay(signer identity.PublicKey, accusation *apiv1.FlagRelay) ([]uint64, error) {
	flaggerID, err := s.authorizeNode(signer)
	if err != nil {
		return nil, err
	}
	if err := s.checkLaunched(); err != nil {
		return nil, err
	}
	if err := checkNoUnknownFields(accusation); err != nil {
		return nil, err
	}
	caseID, err := s.court.FlagRelay(flaggerID, accusation)
	s.applyCourtEffects()
	return []uint64{uint64(caseID)}, err
}

func (s *State) submitSentinelRecord(signer identity.PublicKey, record *apiv1.SentinelRecord) ([]uint64, error) {
	owner, err := s.authorizeAccuser(signer)
	if err != nil {
		return nil, err
	}
	if err := s.checkLaunched(); err != nil {
		return nil, err
	}
	if err := checkNoUnknownFields(record); err != nil {
		return nil, err
	}
	caseID, err := s.court.SubmitSentinelRecord(protocol.SponsorID(owner.Id), record)
	s.applyCourtEffects()
	return []uint64{uint64(caseID)}, err
}

func (s *State) castVote(signer identity.PublicKey, ballot *apiv1.CastVote) error {
	jurorID, err := s.authorizeNode(signer)
	if err != nil {
		return err
	}
	if err := checkNoUnknownFields(ballot); err != nil {
		return err
	}
	err = s.court.CastVote(jurorID, ballot)
	s.applyCourtEffects()
	return err
}

// getOpenCase returns the case against the relay, or nil.
func (s *State) getOpenCase(r *relay) *apiv1.Case {
	return s.court.GetCase(protocol.CaseID(r.Record.OpenCaseId))
}

// GetCase returns nil unless the case is open. A closed case is in the case_closed event.
func (s *State) GetCase(id protocol.CaseID) *apiv1.Case { return s.court.GetCase(id).CloneVT() }

// GetOpenCaseIDs returns the open cases in ascending order.
func (s *State) GetOpenCaseIDs() []protocol.CaseID { return getCaseIDs(s.court.ListCases()) }

// GetCaseIDsOfRelay returns the open cases in which the relay is accused, a flagger, or seated on the current panel.
func (s *State) GetCaseIDsOfRelay(id protocol.RelayID) []protocol.CaseID {
	return getCaseIDs(s.court.ListCasesOfRelay(id))
}

// GetCourt gives access to the court's read methods, which return no copies. The caller must call no other.
func (s *State) GetCourt() *court.Court { return s.court }

func getCaseIDs(cases []*apiv1.Case) []protocol.CaseID {
	caseIDs := make([]protocol.CaseID, len(cases))
	for index, listed := range cases {
		caseIDs[index] = protocol.CaseID(listed.Id)
	}
	return caseIDs
}
