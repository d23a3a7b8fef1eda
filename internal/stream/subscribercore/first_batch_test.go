package subscribercore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

func TestPrimaryThatConcealsABusyStreamFromItsFirstBatchIsLeftInTime(t *testing.T) {
	measureDelay := func(config Config) time.Duration {
		m := newModel(t, 1, 4)
		m.subscribe(config)
		m.relays[0].setBehavior(behavior{isSilent: true})
		m.publishBatches(600, 100*time.Millisecond)
		m.requireNoGap()
		return m.getMaxDelay()
	}
	require.Less(t, measureDelay(Config{HasLiveBackup: true}), time.Second)
	delay := measureDelay(Config{})
	require.Less(t, delay, wire.GetHeartbeatInterval(epochLength)+deadline+time.Second)
	var violation error
	if delay > 2*time.Second {
		violation = fmt.Errorf("the longest delay is %s, expected about a second", delay)
	}
	expectedfailure.Require(t, "concealed-first-batch-stalls", violation, "the longest delay is")
}
