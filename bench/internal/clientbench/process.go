package clientbench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime/pprof"

	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

const (
	// clientVariable is set in the environment of a client, which is this executable.
	clientVariable  = "BENCH_CLIENT"
	clientCoreCount = 4
)

// clientConfig is a client's first line of input. It answers with a line when it is connected, and with its
// Measurement at the end of the load. A publisher starts at the second line of input.
type clientConfig struct {
	Load        load
	IsPublisher bool
	ProfilePath string
	// One of the libraries is set.
	NATS       *natsLibrary
	Streamjury *streamjuryLibrary
}

// ServeRoles runs a publisher or subscriber and exits if Compare started this process. Call it first in main.
func ServeRoles() {
	if os.Getenv(clientVariable) == "" {
		return
	}
	if err := runClient(json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)); err != nil {
		fmt.Fprintln(os.Stderr, "client failed:", err)
		os.Exit(1)
	}
	_, _ = io.Copy(io.Discard, os.Stdin) // A publisher's last messages are still in flight.
	os.Exit(0)
}

func runClient(input *json.Decoder, output *json.Encoder) error {
	var config clientConfig
	if err := input.Decode(&config); err != nil {
		return err
	}
	var system library = config.Streamjury
	if config.NATS != nil {
		system = config.NATS
	}
	ctx, finish := context.WithCancelCause(context.Background())
	defer finish(nil)
	deliveries := newChecker(config.Load, finish)
	var publish func(int, []byte) error
	var err error
	if config.IsPublisher {
		publish, err = system.openPublisher(ctx, config.Load)
	} else {
		err = system.subscribe(ctx, config.Load, deliveries)
	}
	if err = errors.Join(err, startProfile(config.ProfilePath), output.Encode(Measurement{})); err != nil {
		return err
	}
	var measured Measurement
	if config.IsPublisher {
		if err = input.Decode(new(any)); err == nil {
			measured.PublisherCPUMicros, err = publishLoad(config.Load, publish)
		}
	} else if <-ctx.Done(); errors.Is(context.Cause(ctx), errComplete) {
		measured = deliveries.getMeasurement()
	} else {
		err = context.Cause(ctx)
	}
	if pprof.StopCPUProfile(); err != nil {
		return err
	}
	return output.Encode(measured)
}

func startProfile(path string) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path) // It is closed with the process.
	if err != nil {
		return err
	}
	return pprof.StartCPUProfile(file)
}

type clientProcess struct {
	*supervisor.Process
	decoder *json.Decoder
}

// startClient returns once the client is connected. Reads of its output fail when ctx ends.
func startClient(ctx context.Context, config clientConfig) (*clientProcess, error) {
	executable, executableErr := os.Executable()
	encoded, encodeErr := json.Marshal(config)
	reader, writer, pipeErr := os.Pipe()
	if err := errors.Join(executableErr, encodeErr, pipeErr); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = reader.Close() })
	command := exec.Command(executable)
	command.Env = append(os.Environ(), clientVariable+"=1", fmt.Sprintf("GOMAXPROCS=%d", clientCoreCount))
	command.Stdout, command.Stderr = writer, os.Stderr
	process, err := supervisor.StartCommand(command)
	if _ = writer.Close(); err != nil {
		return nil, err
	}
	started := &clientProcess{Process: process, decoder: json.NewDecoder(reader)}
	if err := errors.Join(started.WriteLine(encoded), started.decoder.Decode(new(Measurement))); err != nil {
		started.Kill()
		return nil, fmt.Errorf("start client: %w", err)
	}
	return started, nil
}
