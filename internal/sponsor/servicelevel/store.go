package servicelevel

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// RetainedDays covers a year's comparison. A day of 40,000 streams takes about 2 MB.
	RetainedDays  = 400
	formatVersion = 1
	// saveInterval is what a crash loses.
	saveInterval = time.Minute
)

// Store has a file for each day, and implements apiv1connect.ServiceLevelServiceHandler. It is safe for concurrent use.
type Store struct {
	directory  string
	serviceKey identity.PublicKey

	samples, messages *prometheus.CounterVec
	delays            prometheus.Histogram

	// fileMutex precedes mutex. Its holder sees each measurement either in the result of readDay or in unsaved.
	fileMutex, mutex sync.Mutex
	unsaved          map[Day]map[string]*apiv1.ServiceLevel
	// unwritten replaces each file whose write has failed, and which may or may not have changed. It requires fileMutex.
	unwritten map[Day]*apiv1.ServiceLevels
}

// NewStore creates directory at its first save.
func NewStore(directory string, serviceKey identity.PublicKey, registerer prometheus.Registerer) *Store {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("streamjury_sponsor_", registerer))
	s := &Store{
		directory: directory, serviceKey: serviceKey, unsaved: map[Day]map[string]*apiv1.ServiceLevel{}, unwritten: map[Day]*apiv1.ServiceLevels{},
		samples:  factory.NewCounterVec(prometheus.CounterOpts{Name: "samples_total", Help: "Samples of the sweep by outcome: available or unavailable."}, []string{"outcome"}),
		messages: factory.NewCounterVec(prometheus.CounterOpts{Name: "sampled_messages_total", Help: "Messages in the available samples by outcome: delivered or lost."}, []string{"outcome"}),
		delays: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "sampled_delay_seconds", Help: "Time from the publisher to the sentinel, for each batch of those.", Buckets: prometheus.ExponentialBuckets(0.005, 2, 12),
		}),
	}
	s.countLevel(nil) // A rate needs the series before its first increase.
	return s
}

func (s *Store) countLevel(level *apiv1.ServiceLevel) {
	s.samples.WithLabelValues("available").Add(float64(level.GetAvailableCount()))
	s.samples.WithLabelValues("unavailable").Add(float64(level.GetSampleCount() - level.GetAvailableCount()))
	s.messages.WithLabelValues("delivered").Add(float64(CountDelivered(level)))
	s.messages.WithLabelValues("lost").Add(float64(level.GetLostCount()))
}

// AddMeasurement takes a sample of the stream name that has ended at now.
func (s *Store) AddMeasurement(name string, measured *audit.Measurement, now time.Time) {
	level, day := newLevel(measured), GetDay(now)
	if s.countLevel(level); measured.IsAvailable {
		for _, batch := range measured.Batches {
			s.delays.Observe(max(0, batch.Delay.Seconds()))
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unsaved[day] == nil {
		s.unsaved[day] = map[string]*apiv1.ServiceLevel{}
	}
	AddLevel(s.unsaved[day], name, level)
}

// Run saves the measurements until ctx ends, and once more then.
func (s *Store) Run(ctx context.Context, logger *slog.Logger) {
	for isRunning := true; isRunning; {
		isRunning = retry.Sleep(ctx, saveInterval) == nil
		if err := s.saveDays(); err != nil {
			logger.Warn("cannot save the measurements of `sponsor sla`, so a restart would lose the latest", "error", err)
		}
	}
}

// saveDays keeps in memory what it cannot store.
func (s *Store) saveDays() (err error) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	s.mutex.Lock()
	days := slices.Collect(maps.Keys(s.unsaved))
	s.mutex.Unlock()
	for _, day := range days {
		err = errors.Join(err, s.mergeDay(day))
	}
	for day, levels := range s.unwritten {
		writeErr := s.writeDay(day, levels)
		if err = errors.Join(err, writeErr); writeErr == nil {
			delete(s.unwritten, day)
		}
	}
	return err
}

// mergeDay moves the day from unsaved to unwritten.
func (s *Store) mergeDay(day Day) error {
	levels, err := s.readDay(day)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	added := s.unsaved[day]
	delete(s.unsaved, day)
	s.mutex.Unlock()
	for name, level := range added {
		AddLevel(levels.Streams, name, level)
	}
	s.unwritten[day] = levels
	return nil
}

// writeDay also removes the files that precede RetainedDays.
func (s *Store) writeDay(day Day, levels *apiv1.ServiceLevels) error {
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	encoded, _ := levels.MarshalVT() // It never fails.
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		if start, parseErr := time.Parse(time.DateOnly, entry.Name()); parseErr == nil && GetDay(start)+RetainedDays <= day {
			err = errors.Join(err, os.Remove(filepath.Join(s.directory, entry.Name())))
		}
	}
	return errors.Join(err, durable.WriteFile(filepath.Join(s.directory, day.String()), encoded))
}

// readDay returns no stream for a day without a file.
func (s *Store) readDay(day Day) (*apiv1.ServiceLevels, error) {
	if levels := s.unwritten[day]; levels != nil {
		return levels.CloneVT(), nil
	}
	path, levels := filepath.Join(s.directory, day.String()), &apiv1.ServiceLevels{Streams: map[string]*apiv1.ServiceLevel{}}
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		levels.FormatVersion = formatVersion
	} else if err != nil {
		return nil, err
	} else if err := levels.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("%s is damaged; delete it: %w", path, err)
	} else if levels.FormatVersion != formatVersion {
		return nil, fmt.Errorf("%s has format_version %d, expected %d", path, levels.FormatVersion, formatVersion)
	}
	return levels, nil
}

// GetServiceLevels implements the RPC of that name.
func (s *Store) GetServiceLevels(ctx context.Context, request *apiv1.GetServiceLevelsRequest) (*apiv1.ServiceLevels, error) {
	if caller, err := transport.GetCallerKey(ctx); err != nil || caller != s.serviceKey {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("the client certificate is not the sponsor's service key"))
	}
	return s.sumDay(Day(request.GetDay()))
}

func (s *Store) sumDay(day Day) (*apiv1.ServiceLevels, error) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	levels, err := s.readDay(day)
	if err != nil {
		return nil, connect.NewError(connect.CodeDataLoss, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, level := range s.unsaved[day] {
		AddLevel(levels.Streams, name, level)
	}
	return levels, nil
}
