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

func TestRequireFailsOnlyWithoutViolation(t *testing.T) {
	counter := &errorCounter{TB: t}
	expectedfailure.Require(counter, "example", errors.New("the promise is broken"))
	require.Zero(t, counter.errorCount)
	expectedfailure.Require(counter, "example", nil)
	require.Equal(t, 1, counter.errorCount)
}
