package state

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// QuoteStreams makes those checks of CreateStreams that depend on state which no record shows, and changes nothing. Its
// error is the *transaction.Rejection that the orders would get.
func (s *State) QuoteStreams(request *apiv1.QuoteStreamsRequest) (registrationFee uint64, err error) {
	signer, err := parseKey("sponsor_key", request.SponsorKey)
	if err != nil {
		return 0, err
	}
	owner, err := s.authorizeSponsor(signer)
	if err != nil {
		return 0, err
	}
	for _, encoded := range request.PublisherKeys {
		var key identity.PublicKey
		if key, err = parseKey("publisher_keys", encoded); err == nil {
			err = s.checkPublisherKey(owner, key)
		}
		if err != nil {
			return 0, err
		}
	}
	if err := s.rules.checkStreamLimit(s, owner, int(request.AddedCount)); err != nil {
		return 0, err
	}
	return s.getRegistrationFee(s.rules.streamIDPrice, len(owner.streamIDs), int(request.AddedCount)), nil
}

// CheckOrderAgainstNewest returns the rejection, if any, of an order whose name was last given to newest, which may be nil.
// Unless isRepeat, the order creates a stream.
func CheckOrderAgainstNewest(rulesVersion uint32, newest *apiv1.Stream, order *apiv1.StreamOrder) (isRepeat bool, err error) {
	rules := getRuleSet(min(max(rulesVersion, 1), MaxRulesVersion))
	if newest == nil || newest.Status != apiv1.StreamStatus_STREAM_STATUS_OPEN && rules.releasesClosedStreams {
		return false, nil
	}
	return true, rules.checkRepeatedOrder(newest, order)
}
