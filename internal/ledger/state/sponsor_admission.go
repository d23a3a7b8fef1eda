package state

import (
	"bytes"
	"fmt"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// nameUnicodeVersion limits sponsor names to characters whose normalization and case folding Unicode keeps stable, so
// that newer tables in a later build decide nothing differently.
const nameUnicodeVersion = "15.0.0"

// FoldSponsorName returns the same text for names that differ only in case, spacing or Unicode compatibility forms.
func FoldSponsorName(name string) string {
	return strings.Join(strings.Fields(norm.NFKC.String(cases.Fold().String(norm.NFKC.String(name)))), " ")
}

func validateFoldableName(name string) error {
	isUnsupported := func(character rune) bool {
		return !unicode.Is(rangetable.Assigned(nameUnicodeVersion), character) ||
			unicode.In(character, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point)
	}
	if strings.ContainsFunc(name, isUnsupported) || FoldSponsorName(name) == "" {
		return fmt.Errorf("name %+q is blank, or has a character that is invisible or newer than Unicode %s", name, nameUnicodeVersion)
	}
	return nil
}

// admitSponsor returns the existing ID when it repeats or corrects an admission.
func (s *State) admitSponsor(signer identity.PublicKey, admission *apiv1.AdmitSponsor) ([]uint64, error) {
	if err := s.checkAdmin(signer); err != nil {
		return nil, err
	}
	key, err := parseKey("sponsor_key", admission.GetSponsorKey())
	if err != nil {
		return nil, err
	}
	if err := protocol.ValidateName(admission.Name); err != nil {
		return nil, err
	}
	byKey, byName := s.sponsorsByKey[key], lookUp(s.sponsors, s.GetSponsorIDByName(admission.Name))
	if s.rules.foldsSponsorNames && byName == nil {
		if err := validateFoldableName(admission.Name); err != nil {
			return nil, err
		}
	}
	admitted := byKey
	switch {
	case byKey != nil && (!bytes.Equal(byKey.Key, key[:]) || byName != byKey && (byName != nil || !s.isCorrectable(byKey))):
		return nil, transaction.Reject(transaction.Conflict, "key %s belongs to sponsor %d (%q)", key, byKey.Id, byKey.Name)
	case byKey != nil:
		if s.isCorrectable(byKey) {
			admitted.Name = admission.Name
		}
	case byName == nil:
		admitted = s.addSponsor(&apiv1.Sponsor{Id: uint32(len(s.sponsors.elements) + 1), Key: key.Bytes(), Name: admission.Name})
	case s.isCorrectable(byName):
		delete(s.sponsorsByKey, identity.PublicKey(byName.Key))
		admitted, byName.Key = byName, key.Bytes()
		s.indexSponsorKeys(admitted)
	default:
		return nil, transaction.Reject(transaction.Conflict, "name %q belongs to another sponsor", admission.Name)
	}
	deliveries := admitted.deliveriesPerEpoch
	s.addDeliveries(admitted, -deliveries)
	admitted.Restricted = admission.Restricted
	s.addDeliveries(admitted, deliveries)
	s.markSponsorChanged(admitted)
	return []uint64{uint64(admitted.Id)}, nil
}

// isCorrectable reports whether the sponsor has never used its admission, as one with a mistyped key cannot.
func (s *State) isCorrectable(admitted *sponsor) bool {
	return s.rules.allowsCorrections && admitted.Services == nil && len(admitted.streamIDs) == 0
}

// GetSponsorIDByName returns 0 for an unknown name. An exact match prevails, because rules 1 admitted names that fold
// to the same text.
func (s *State) GetSponsorIDByName(name string) (id protocol.SponsorID) {
	folded := FoldSponsorName(name)
	for _, admitted := range s.sponsors.elements {
		if admitted.Name == name || id == 0 && s.rules.foldsSponsorNames && FoldSponsorName(admitted.Name) == folded {
			id = protocol.SponsorID(admitted.Id)
		}
	}
	return id
}
