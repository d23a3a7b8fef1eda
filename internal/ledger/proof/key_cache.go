package proof

import (
	"bytes"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// keyedLink is a link of a key chain, and the beacon key that it proves.
type keyedLink struct {
	publicKey []byte
	link      *apiv1.KeyLink
}

func findLink(links []keyedLink, publicKey []byte) int {
	return slices.IndexFunc(links, func(known keyedLink) bool { return bytes.Equal(known.publicKey, publicKey) })
}

// KeyCache holds the links that earlier proofs needed, so that a later one reads no deal from the history. Each link follows
// the one whose key signed it. It is immutable, and the zero value is empty.
type KeyCache struct{ links []keyedLink }

// NewKeyCache verifies the output of GetKeyChain.
func NewKeyCache(chain *apiv1.KeyChain) (cache KeyCache, _ error) {
	trusted, err := VerifyKeyChain(chain)
	if err != nil {
		return cache, err
	}
	for index, link := range chain.Links {
		cache.links = append(cache.links, keyedLink{trusted.keys[index].PublicKey, link})
	}
	return cache, nil
}

// HasKey reports whether the cache has the link of a beacon key.
func (c KeyCache) HasKey(publicKey []byte) bool { return findLink(c.links, publicKey) >= 0 }

// Merge returns the cache with the links of other, and whether any of them is new.
func (c KeyCache) Merge(other KeyCache) (merged KeyCache, isChanged bool) {
	merged.links = slices.Clip(c.links)
	for _, added := range other.links {
		if !c.HasKey(added.publicKey) {
			merged.links = append(merged.links, added)
		}
	}
	return merged, len(merged.links) > len(c.links)
}

// GetKeyChain returns every link.
func (c KeyCache) GetKeyChain(initial *apiv1.Genesis) *apiv1.KeyChain {
	chain := &apiv1.KeyChain{Genesis: initial}
	for _, known := range c.links {
		chain.Links = append(chain.Links, known.link)
	}
	return chain
}

// copyLink adds a link of source, after those that it depends on.
func (c *KeyCache) copyLink(source KeyCache, publicKey []byte) {
	if c.HasKey(publicKey) {
		return
	}
	known := source.links[findLink(source.links, publicKey)]
	for _, recorded := range known.link.RecordedDeals {
		c.copyLink(source, recorded.Checkpoint.PublicKey)
	}
	c.links = append(c.links, known)
}
