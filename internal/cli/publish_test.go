package cli

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func collectLines(reader *lineReader, afterLine func()) (lines []string, err error) {
	err = reader.readLines(func(line []byte) error {
		lines = append(lines, string(line))
		afterLine()
		return nil
	})
	return lines, err
}

func TestLineReaderNamesTheLineThatIsTooLong(t *testing.T) {
	longest := strings.Repeat("x", 100)
	lines, err := collectLines(newLineReader(t.Context(), strings.NewReader("a\r\n\n"+longest+"\r\n"+longest+longest+"\nb"), 100), func() {})
	require.ErrorContains(t, err, "line 4 is longer than the limit")
	require.Equal(t, []string{"a", "", longest}, lines)

	lines, err = collectLines(newLineReader(t.Context(), strings.NewReader("a\nlast"), 100), func() {})
	require.NoError(t, err)
	require.Equal(t, []string{"a", "last"}, lines)
}

func TestSignalStopsReadingAtALineBoundaryAndDropsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const line = "twelve bytes\n"
		ctx, interrupt := context.WithCancel(t.Context())
		input := strings.NewReader(strings.Repeat(line, 1000))
		lines, err := collectLines(newLineReader(ctx, input, 100), interrupt)
		require.NoError(t, err)
		require.Positive(t, input.Len())
		require.Equal(t, strings.Repeat(line, 1000)[input.Len():], strings.Join(lines, "\n")+"\n")
	})
}

func TestSignalReportsAnIncompleteLineAndLateInput(t *testing.T) {
	for written, expectedError := range map[string]error{"a\n": nil, "a\npartial": errIncompleteLine} {
		synctest.Test(t, func(t *testing.T) {
			ctx, interrupt := context.WithCancel(t.Context())
			input, writer := io.Pipe()
			go func() {
				_, _ = io.WriteString(writer, written)
				synctest.Wait()
				interrupt()
			}()
			reader := newLineReader(ctx, input, 100)
			lines, err := collectLines(reader, func() {})
			require.ErrorIs(t, err, expectedError)
			require.Equal(t, []string{"a"}, lines)
			require.False(t, reader.pollLateInput())

			_, _ = io.WriteString(writer, "late\n")
			synctest.Wait()
			require.True(t, reader.pollLateInput())
			lines, err = collectLines(reader, func() {})
			require.NoError(t, err)
			require.Equal(t, []string{"late"}, lines)
		})
	}
}

func TestLineSplitsAtItsFirstSpaceOrTab(t *testing.T) {
	for line, expected := range map[string][2]string{"eq.A 1 2": {"eq.A", "1 2"}, "eq.A\t 1": {"eq.A", " 1"}, "eq.A": {"eq.A", ""}, " 1": {"", "1"}} {
		message, err := (&publishCommand{Streams: []string{"quotes"}, WithSubjects: true}).parseTextLine([]byte(line))
		require.NoError(t, err)
		require.Equal(t, expected, [2]string{message.subject, string(message.payload)})
	}
}
