package publisher

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/durable"
)

const (
	serviceFileName      = "service.json"
	serviceFormatVersion = 1
	// maxStoredPeriods bounds the file of a publisher that keeps restarting during one outage.
	maxStoredPeriods = 1 << 20
)

// serviceFile keeps the evidence of service during a ledger outage across a restart. Its times are network time.
type serviceFile struct {
	FormatVersion int            `json:"format_version"`
	Periods       []storedPeriod `json:"periods"`
}

type storedPeriod struct {
	RelayID   uint32   `json:"relay_id"`
	StartMs   int64    `json:"start_ms"`
	EndMs     int64    `json:"end_ms"`
	StreamIDs []uint32 `json:"stream_ids"`
}

func readServiceFile(path string) (serviceLog, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return serviceLog{}, nil
	} else if err != nil {
		return nil, err
	}
	var file serviceFile
	if err := json.Unmarshal(content, &file); err != nil {
		return nil, fmt.Errorf("service file %s: %w", path, err)
	}
	if file.FormatVersion != serviceFormatVersion {
		return nil, fmt.Errorf("service file %s has format_version %d, expected %d", path, file.FormatVersion, serviceFormatVersion)
	}
	service := serviceLog{}
	for _, period := range file.Periods {
		service.addRecords(&apiv1.ServiceRecord{RelayId: period.RelayID, Period: &apiv1.Period{StartMs: period.StartMs, EndMs: period.EndMs}, StreamIds: period.StreamIDs})
	}
	return service, nil
}

// writeServiceFile removes the file when records is empty.
func writeServiceFile(path string, records []*apiv1.ServiceRecord) error {
	if len(records) == 0 {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	file := serviceFile{FormatVersion: serviceFormatVersion}
	for _, record := range records[:min(len(records), maxStoredPeriods)] {
		file.Periods = append(file.Periods, storedPeriod{record.RelayId, record.Period.StartMs, record.Period.EndMs, record.StreamIds})
	}
	content, _ := json.Marshal(file) // Integers always marshal.
	return durable.WriteFile(path, content)
}
