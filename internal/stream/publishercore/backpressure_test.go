package publishercore

import (
	"fmt"
	"testing"
	"time"

	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

func TestOneRelaysSlowReaderDelaysNoOtherSubscriber(t *testing.T) {
	const declaredRate, offeredCount = 50, 1000
	w := newWorld(t)
	w.relays[0].hasBackpressure = true
	p := w.startConfiguredPublisher(func(_ *Config, route *Route) { route.DeclaredRate = declaredRate })
	var violation error
	if count := p.publishFor(time.Second, "message"); count < offeredCount {
		violation = fmt.Errorf("the stream took %d messages in a second, expected at least %d", count, offeredCount)
	}
	expectedfailure.Require(t, "slow-reader-holds-stream-to-floor", violation, `the stream took \d+ messages in a second`)
}
