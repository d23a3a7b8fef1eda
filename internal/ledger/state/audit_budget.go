package state

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// chargeAuditBudget accepts a restricted sponsor's charge too, but the peers audit that sponsor's streams.
func (s *State) chargeAuditBudget(signer identity.PublicKey, charge *apiv1.ChargeAuditBudget) error {
	owner, err := s.authorizeService(signer)
	if err == nil {
		s.court.ChargeAuditBudget(protocol.SponsorID(owner.Id), charge.GetMessageCount(), charge.GetIsSentinel() && s.hasSentinel(owner))
	}
	return err
}

// GetAuditAllowance returns nil for an unknown ID.
func (s *State) GetAuditAllowance(id protocol.SponsorID) *apiv1.AuditAllowance {
	if lookUp(s.sponsors, id) == nil {
		return nil
	}
	return s.court.GetAuditAllowance(id)
}
