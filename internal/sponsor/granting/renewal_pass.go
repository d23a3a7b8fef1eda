package granting

import (
	"crypto/subtle"
	"encoding/hex"
	"strconv"
	"strings"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// passPeriod is the resolution of a pass's expiry. All grants that expire in one period have the same pass, so it
	// identifies no subscriber to an observer of the ClientHello.
	passPeriod  = time.Hour
	passMACSize = 8
)

// NewRenewalPass returns a pass that lasts until the end of the period after that of expiry.
func (h Hasher) NewRenewalPass(expiry protocol.Timestamp) string {
	return h.encodePass(int64(expiry)/passPeriod.Milliseconds() + 1)
}

func (h Hasher) encodePass(lastPeriod int64) string {
	hash := h.hashFixedFields('p', protocol.StreamScope{}, 0, lastPeriod)
	return strconv.FormatInt(lastPeriod, 10) + "." + hex.EncodeToString(hash[:passMACSize])
}

// IsRenewalPass reports whether pass is an unexpired result of NewRenewalPass.
func (h Hasher) IsRenewalPass(pass string, now protocol.Timestamp) bool {
	prefix, _, _ := strings.Cut(pass, ".")
	lastPeriod, err := strconv.ParseInt(prefix, 10, 64)
	return err == nil && lastPeriod >= int64(now)/passPeriod.Milliseconds() && subtle.ConstantTimeCompare([]byte(pass), []byte(h.encodePass(lastPeriod))) == 1
}
