package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

type globalFlags struct {
	Genesis   string        `type:"path" env:"STREAMJURY_GENESIS" placeholder:"FILE" help:"Genesis file of the network."`
	Members   []string      `type:"path" env:"STREAMJURY_MEMBERS" placeholder:"FILE" help:"Member files of the current ledger nodes, once they differ from the genesis."`
	Timeout   time.Duration `env:"STREAMJURY_TIMEOUT" default:"30s" help:"Time limit of each request, retries included."`
	JSON      bool          `help:"Print the result as JSON."`
	LogLevel  string        `type:"keyword" env:"STREAMJURY_LOG_LEVEL" enum:"debug,info,warn,error" default:"info" help:"Least severe log level: debug, info, warn or error."`
	LogFormat string        `type:"keyword" env:"STREAMJURY_LOG_FORMAT" enum:"text,json" default:"text" help:"Log format: text or json."`
}

// Validate is called by kong.
func (f *globalFlags) Validate() error {
	if f.Timeout <= 0 {
		return fmt.Errorf("--timeout is %v, expected a positive duration", f.Timeout)
	}
	return nil
}

// session is what every command's Run method receives. It connects to the ledger on first use.
type session struct {
	ctx context.Context
	*globalFlags
	streams Streams
	ledger  *client.Client
	hasKey  bool
	// isApplied is true when the ledger has applied the latest transaction.
	isApplied bool
}

func (s *session) close() {
	if s.ledger != nil {
		s.ledger.Close()
	}
}

func (s *session) newLogger() *slog.Logger { return s.newLoggerTo(s.streams.Error) }

func (s *session) newLoggerTo(output io.Writer) *slog.Logger {
	var level slog.Level
	_ = level.UnmarshalText([]byte(s.LogLevel)) // kong has checked the value.
	options := &slog.HandlerOptions{Level: level}
	if s.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

func (s *session) connect() (*client.Client, error) { return s.connectAs(identity.PrivateKey{}) }

// connectAs presents key as the TLS client certificate. A key replaces an earlier anonymous connection.
func (s *session) connectAs(key identity.PrivateKey) (*client.Client, error) {
	if s.ledger != nil && (s.hasKey || key.IsZero()) {
		return s.ledger, nil
	}
	s.close()
	s.hasKey = !key.IsZero()
	initial, members, err := s.loadNetwork()
	if err != nil {
		return nil, err
	}
	s.ledger, err = client.New(client.Config{Genesis: initial, Members: members, Key: key, Logger: s.newLogger()})
	return s.ledger, err
}
