package publisher

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnusableStateDirectoryIsOnlyAWarning(t *testing.T) {
	filePath := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(filePath, nil, 0o600))
	var log bytes.Buffer
	state, err := openStateDirectory(filepath.Join(filePath, "state"), slog.New(slog.NewTextHandler(&log, nil)))
	require.NoError(t, err)
	state.close()
	require.Contains(t, log.String(), "continuing without the state directory")
}

func TestVersion1ServiceFileOpens(t *testing.T) {
	records, err := readServiceFile("testdata/service-v1.json")
	require.NoError(t, err)
	require.Equal(t, serviceLog{{3, 1}: {1_800_000_000_000, 1_800_000_060_000}, {3, 7}: {1_800_000_000_000, 1_800_000_060_000}}, records)
}

func TestVersion1SponsorFileOpens(t *testing.T) {
	for identifiers, expectedID := range map[[2]string]uint32{{"01", "02"}: 3, {"01", "ff"}: 0, {"ff", "02"}: 0} {
		sponsorID, err := readSponsorID("testdata/sponsor-v1.json", identifiers[0], identifiers[1])
		require.NoError(t, err)
		require.Equal(t, expectedID, sponsorID)
	}
}

func TestStateDirectoryAdmitsOnePublisherAtATime(t *testing.T) {
	path := t.TempDir()
	first, err := openStateDirectory(path, slog.Default())
	require.NoError(t, err)
	_, err = openStateDirectory(path, slog.Default())
	require.ErrorContains(t, err, "another publisher uses")
	first.close()
	second, err := openStateDirectory(path, slog.Default())
	require.NoError(t, err)
	second.close()
}
