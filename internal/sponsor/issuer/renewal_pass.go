package issuer

import (
	"crypto/subtle"
	"fmt"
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

// newRenewalPass returns a pass that lasts until the end of the period after that of expiry.
func (h keyedHasher) newRenewalPass(expiry protocol.Timestamp) string {
	return h.encodePass(int64(expiry)/passPeriod.Milliseconds() + 1)
}

func (h keyedHasher) encodePass(lastPeriod int64) string {
	return fmt.Sprintf("%d.%x", lastPeriod, h.computeHash(fmt.Append(nil, "pass/", lastPeriod))[:passMACSize])
}

func (h keyedHasher) isRenewalPass(pass string, now protocol.Timestamp) bool {
	prefix, _, _ := strings.Cut(pass, ".")
	lastPeriod, err := strconv.ParseInt(prefix, 10, 64)
	return err == nil && lastPeriod >= int64(now)/passPeriod.Milliseconds() && subtle.ConstantTimeCompare([]byte(pass), []byte(h.encodePass(lastPeriod))) == 1
}
