package publisher

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/streamjury/streamjury/internal/platform/durable"
)

const (
	sponsorFileName      = "sponsor.json"
	sponsorFormatVersion = 1
)

// sponsorFile binds a publisher key to its first sponsor. The ledger forgets old keys, and then lets any sponsor register one.
type sponsorFile struct {
	FormatVersion int    `json:"format_version"`
	NetworkID     string `json:"network_id"`
	PublisherKey  string `json:"publisher_key"`
	SponsorID     uint32 `json:"sponsor_id"`
}

// readSponsorID returns 0 if the file is missing, or belongs to another network or key.
func readSponsorID(path, networkID, publisherKey string) (uint32, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	var file sponsorFile
	if err := json.Unmarshal(content, &file); err != nil {
		return 0, fmt.Errorf("sponsor file %s: %w", path, err)
	} else if file.FormatVersion != sponsorFormatVersion {
		return 0, fmt.Errorf("sponsor file %s has format_version %d, expected %d", path, file.FormatVersion, sponsorFormatVersion)
	} else if file.NetworkID != networkID || file.PublisherKey != publisherKey {
		return 0, nil
	}
	return file.SponsorID, nil
}

// loadSponsor runs before the first route.
func (p *Publisher) loadSponsor() {
	if p.state.sponsorPath == "" {
		return
	}
	var err error
	if p.sponsorID, err = readSponsorID(p.state.sponsorPath, p.config.Ledger.NetworkID().String(), p.config.Key.Public().String()); err != nil {
		p.config.Logger.Warn("continuing with the sponsor of the first route", "error", err)
	}
}

// bindSponsorLocked reports whether sponsorID is the first that this key has had.
func (p *Publisher) bindSponsorLocked(sponsorID uint32) bool {
	if p.sponsorID == 0 && p.state.sponsorPath != "" {
		file := sponsorFile{sponsorFormatVersion, p.config.Ledger.NetworkID().String(), p.config.Key.Public().String(), sponsorID}
		content, _ := json.Marshal(file) // Integers and strings always marshal.
		p.tasks.Go(func() {
			if err := durable.WriteFile(p.state.sponsorPath, content); err != nil {
				p.config.Logger.Warn("cannot save the publisher's sponsor", "error", err)
			}
		})
	}
	p.sponsorID = cmp.Or(p.sponsorID, sponsorID)
	return p.sponsorID == sponsorID
}
