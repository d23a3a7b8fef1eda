package expectedfailure_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

type errorCounter struct {
	testing.TB
	errorCount int
}

func (counter *errorCounter) Errorf(string, ...any) { counter.errorCount++ }

func TestRequirePassesOnlyWithTheExpectedViolation(t *testing.T) {
	for name, test := range map[string]struct {
		violation          error
		pattern            string
		expectedErrorCount int
	}{
		"expected violation":  {errors.New("3 messages are lost"), `\d+ messages are lost`, 0},
		"no violation":        {nil, `\d+ messages are lost`, 1},
		"another error":       {errors.New("connection refused"), `\d+ messages are lost`, 1},
		"pattern matches all": {errors.New("connection refused"), `.*`, 1},
	} {
		counter := &errorCounter{TB: t}
		expectedfailure.Require(counter, "example", test.violation, test.pattern)
		require.Equal(t, test.expectedErrorCount, counter.errorCount, name)
	}
}
