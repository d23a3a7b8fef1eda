package devnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/platform/keyfile"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
)

const (
	layoutFormatVersion = 1
	maxRelayCount       = 100
	initialBalance      = 1_000_000_000_000
	tokenLifetime       = 365 * 24 * time.Hour

	configName = "streamjury.toml"
	// clientConfig lets every command act on the devnet. Its paths are relative to the file.
	clientConfig = `genesis = "genesis.json"
admin_key = "admin.key"
sponsor_key = "sponsor.key"
service_key = "service.key"
publisher_key = "publisher.key"
token_secret = "token.secret"
token_file = "token"
data_directory = "publisher"
`
)

// Offsets from Layout.FirstPort. Each ledger node and each relay has two consecutive ports.
const (
	dashboardPort = iota
	issuerPort
	browserIssuerPort
	sentinelPort
	firstLedgerPort
	firstRelayPort = firstLedgerPort + 2*LedgerNodeCount
)

// Layout is fixed when a devnet's directory is first used.
type Layout struct {
	FormatVersion int    `json:"format_version"`
	RelayCount    int    `json:"relay_count"`
	EpochMs       int64  `json:"epoch_ms"`
	Host          string `json:"host"`
	FirstPort     int    `json:"first_port"`
}

func (l Layout) getAddress(portOffset int) string {
	return net.JoinHostPort(l.Host, strconv.Itoa(l.FirstPort+portOffset))
}

// ErrInvalidLayout reports a requested Layout with a field out of range.
var ErrInvalidLayout = errors.New("invalid devnet setting")

func (l Layout) getPortCount() int { return firstRelayPort + 2*l.RelayCount }

func (l Layout) validate() error {
	switch {
	case l.FormatVersion != layoutFormatVersion:
		return fmt.Errorf("format_version is %d, expected %d", l.FormatVersion, layoutFormatVersion)
	case l.RelayCount < 1 || l.RelayCount > maxRelayCount:
		return fmt.Errorf("relay count is %d, expected 1 to %d", l.RelayCount, maxRelayCount)
	case net.ParseIP(l.Host) == nil || net.ParseIP(l.Host).IsUnspecified():
		return fmt.Errorf("host is %q, expected an IP address of this machine", l.Host)
	case l.FirstPort < 1 || l.FirstPort > 65536-l.getPortCount():
		return fmt.Errorf("first port is %d, expected 1 to %d", l.FirstPort, 65536-l.getPortCount())
	}
	return genesis.ValidateParameters(genesis.NewParameters(time.Duration(l.EpochMs) * time.Millisecond))
}

// checkPorts finds a conflict before the genesis fixes the addresses.
func (l Layout) checkPorts() error {
	for offset := range l.getPortCount() {
		listener, err := net.Listen("tcp", l.getAddress(offset))
		if err != nil {
			return fmt.Errorf("the devnet needs %d ports from %d on: %w", l.getPortCount(), l.FirstPort, err)
		}
		_ = listener.Close()
	}
	return nil
}

// files is the content of a devnet's directory.
type files struct {
	Layout
	directory                      string
	genesis                        *apiv1.Genesis
	admin, sponsor, service, owner identity.PrivateKey
	ledgerKeys, relayKeys          []identity.PrivateKey
	tokenSecret                    []byte
}

func (f *files) getPath(name string) string { return filepath.Join(f.directory, name) }

// readOrCreate returns the content of the named file, after writing the result of create to it if it is missing.
func (f *files) readOrCreate(name string, create func() ([]byte, error)) ([]byte, error) {
	content, err := os.ReadFile(f.getPath(name))
	if !errors.Is(err, fs.ErrNotExist) {
		return content, err
	}
	if content, err = create(); err != nil {
		return nil, err
	}
	return content, durable.CreateFile(f.getPath(name), content)
}

// openFiles creates each file that is missing, so it also completes an interrupted first start.
func openFiles(directory string, requested Layout) (*files, error) {
	f := &files{directory: directory}
	requested.FormatVersion = layoutFormatVersion
	encoded, err := f.readOrCreate("layout.json", func() ([]byte, error) {
		if err := requested.validate(); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidLayout, err)
		}
		if err := requested.checkPorts(); err != nil {
			return nil, err
		}
		return json.MarshalIndent(requested, "", "  ")
	})
	if err != nil {
		return nil, err
	}
	if err := errors.Join(json.Unmarshal(encoded, &f.Layout), f.validate()); err != nil {
		return nil, fmt.Errorf("%s: %w", f.getPath("layout.json"), err)
	}
	if err := f.openKeys(); err != nil {
		return nil, err
	}
	if encoded, err = f.readOrCreate("genesis.json", f.createNetwork); err != nil {
		return nil, err
	}
	if f.genesis, err = genesis.Decode(encoded); err != nil {
		return nil, err
	}
	if _, err := f.readOrCreate(configName, func() ([]byte, error) { return []byte(clientConfig), nil }); err != nil {
		return nil, err
	}
	return f, f.writeToken()
}

func (f *files) openKeys() (err error) {
	openKey := func(name string) identity.PrivateKey {
		key, keyErr := keyfile.Load(f.getPath(name + ".key"))
		if errors.Is(keyErr, fs.ErrNotExist) {
			key, keyErr = keyfile.Generate(f.getPath(name + ".key"))
		}
		err = errors.Join(err, keyErr)
		return key
	}
	f.admin, f.sponsor, f.service, f.owner = openKey("admin"), openKey("sponsor"), openKey("service"), openKey("owner")
	openKey("publisher")
	for index := range LedgerNodeCount {
		f.ledgerKeys = append(f.ledgerKeys, openKey(getLedgerName(index)))
	}
	for index := range f.RelayCount {
		f.relayKeys = append(f.relayKeys, openKey(getRelayName(index)))
	}
	return err
}

func getLedgerName(index int) string { return fmt.Sprint("ledger-", index+1) }

func getRelayName(index int) string { return fmt.Sprint("relay-", index+1) }

// createNetwork returns the encoded genesis of a new network, whose history it has started.
func (f *files) createNetwork() ([]byte, error) {
	initial := &apiv1.Genesis{
		FormatVersion: genesis.FormatVersion,
		Name:          "devnet",
		CreatedAtMs:   time.Now().UnixMilli(),
		AdminKey:      f.admin.Public().Bytes(),
		Parameters:    genesis.NewParameters(time.Duration(f.EpochMs) * time.Millisecond),
	}
	for index, key := range f.ledgerKeys {
		port := firstLedgerPort + 2*index
		initial.Members = append(initial.Members, genesis.NewMember(protocol.ReplicaID(index+1), key, f.getAddress(port+1), f.getAddress(port)))
	}
	for _, key := range []identity.PrivateKey{f.admin, f.sponsor, f.owner} {
		initial.Accounts = append(initial.Accounts, &apiv1.Account{Key: key.Public().Bytes(), Balance: initialBalance})
	}
	// The history starts before genesis.json exists, so a later start on emptied directories never starts another.
	// Without genesis.json no node has run, and the directory holds at most an interrupted attempt.
	directory := f.getPath(getLedgerName(0))
	if _, err := os.Stat(f.getPath(getLedgerName(1))); err == nil {
		return nil, fmt.Errorf("%s holds a ledger, but no genesis.json", f.directory)
	}
	if err := os.RemoveAll(directory); err != nil {
		return nil, err
	}
	if _, err := node.InitializeHistory(initial, directory); err != nil {
		return nil, err
	}
	return genesis.Encode(initial)
}

// writeToken renews, at each start, a token for every stream of the devnet's sponsor.
func (f *files) writeToken() (err error) {
	secretPath := f.getPath("token.secret")
	if err := keyfile.GenerateSecret(secretPath); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if f.tokenSecret, err = keyfile.LoadSecret(secretPath); err != nil {
		return err
	}
	token, err := issuer.NewToken(f.tokenSecret, issuer.Claims{Subject: "developer", Streams: []string{"*"}, Expiry: time.Now().Add(tokenLifetime)})
	if err != nil {
		return err
	}
	return durable.WriteFile(f.getPath("token"), []byte(token+"\n"))
}
