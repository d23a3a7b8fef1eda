package view

import (
	"bytes"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// HasSponsorKey reports whether key is the own key or the service key of the sponsor of GetOwnSponsor.
func (s *Snapshot) HasSponsorKey(key []byte) bool {
	sponsor := s.GetOwnSponsor()
	return bytes.Equal(sponsor.GetKey(), key) || bytes.Equal(sponsor.GetServices().GetServiceKey(), key)
}

// LacksEndorsement reports whether s is a sponsor's cache without an endorsement of serviceKey, which the ledger may have.
func (s *Snapshot) LacksEndorsement(serviceKey []byte) bool {
	services := s.GetOwnSponsor().GetServices()
	return s.isCached && services != nil && (len(services.Endorsement) == 0 || !s.HasSponsorKey(serviceKey))
}

// AdoptServiceKey makes the filter's key the service key of a view that LacksEndorsement, as the ledger has done. The
// caller has verified endorsement.
func (v *View) AdoptServiceKey(endorsement []byte) {
	v.updateMutex.Lock()
	defer v.updateMutex.Unlock()
	cached, key := v.GetSnapshot(), v.config.Filter.GetSponsorKey()
	if !cached.LacksEndorsement(key) {
		return
	}
	sponsor := cached.GetOwnSponsor().CloneVT()
	if !bytes.Equal(sponsor.Services.ServiceKey, key) {
		sponsor.PreviousServiceKey = sponsor.Services.ServiceKey
	}
	sponsor.Services.ServiceKey, sponsor.Services.Endorsement = key, endorsement
	update := &apiv1.WatchUpdate{Version: cached.Version, Sponsors: []*apiv1.Sponsor{sponsor}}
	for _, route := range cached.Routes {
		route = route.CloneVT()
		route.SponsorKey, route.PreviousServiceKey, route.ServiceKey, route.ServiceKeyEndorsement = sponsor.Key, sponsor.PreviousServiceKey, key, endorsement
		update.Routes = append(update.Routes, route)
	}
	v.publishUpdateLocked(update)
}
