package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/daemon/relaynode"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

const (
	// reachabilityTimeout includes the start of a daemon that a script has just run.
	reachabilityTimeout = 5 * time.Second
	probeRetryDelay     = 100 * time.Millisecond
	maxClockOffset      = 2 * time.Second
	// spareDescriptorCount covers publishers, peers, audits, the ledger and files.
	spareDescriptorCount = 1024
	// maxReconnectTime is how long a relay may take for the handshakes of all its subscriptions after a restart.
	maxReconnectTime     = time.Minute
	handshakeTestTime    = time.Second
	handshakeWorkerCount = 8
)

type relayCheckCommand struct {
	nodeKeyFlag
	monitorFlag
	listFlags
	Address      string `required:"" placeholder:"HOST:PORT" help:"Public address of the relay."`
	WebsocketURL string `placeholder:"URL" help:"Public wss:// URL for browser subscribers."`
	Capacity     uint32 `placeholder:"COUNT" help:"Subscriptions that the relay should serve. The default is 16,000."`
}

// Run prints every check, also after one has failed.
func (c *relayCheckCommand) Run(s *session) error {
	if err := checkPublicAddress(c.Address); err != nil {
		return err
	}
	key, err := c.loadNodeKey()
	if err != nil {
		return err
	}
	network, err := s.getNetwork()
	if err != nil {
		return err
	}
	var records []output.Record
	var failedNames []string
	addResult := func(name string, check func() (finding string, err error)) bool {
		finding, err := check()
		result := "ok"
		if err != nil {
			result, finding, failedNames = "failed", err.Error(), append(failedNames, name)
		}
		records = append(records, output.NewRecord("check", name).Add("result", result).Add("finding", finding))
		return err == nil
	}
	endpoint := &apiv1.RelayEndpoint{NodeKey: key.Public().Bytes(), Address: c.Address, WebsocketUrl: c.WebsocketURL}
	capacity := int(protocol.GetRelayCapacity(c.Capacity))
	addResult("clock", func() (string, error) { return checkClock(time.Now(), network) })
	if addResult("address", func() (string, error) {
		return "the node key answers at " + c.Address, waitForRelay(s.ctx, endpoint, checkRelayAddress)
	}) {
		addResult("handshakes", func() (string, error) { return checkHandshakeRate(s.ctx, endpoint, capacity) })
	}
	if c.WebsocketURL != "" {
		addResult("websocket_url", func() (string, error) {
			return "a relay answers at " + c.WebsocketURL, waitForRelay(s.ctx, endpoint, checkWebSocketURL)
		})
	}
	addResult("descriptors", func() (string, error) { return c.checkDescriptors(s, capacity) })
	if err := c.printList(s, output.IterateRecords(records)); err != nil || len(failedNames) == 0 {
		return err
	}
	return fmt.Errorf("failed checks: %s", strings.Join(failedNames, ", "))
}

// checkClock allows for the age of the ledger's time, which advances once a round.
func checkClock(now time.Time, network *apiv1.Network) (finding string, err error) {
	offset := now.Sub(time.UnixMilli(network.GetStatus().GetTimeMs())).Round(time.Millisecond)
	round := time.Duration(network.GetParameters().GetRoundMs()) * time.Millisecond
	if offset < -maxClockOffset || offset > round+maxClockOffset {
		return "", fmt.Errorf("this host's clock is %v after the ledger's last round, expected %v to %v; enable time synchronization", offset, -maxClockOffset, round+maxClockOffset)
	}
	return fmt.Sprintf("%v after the ledger's last round", offset), nil
}

type endpointCheck func(context.Context, *apiv1.RelayEndpoint) error

// waitForRelay repeats check for up to reachabilityTimeout, and returns its last error that is not that timeout.
func waitForRelay(ctx context.Context, endpoint *apiv1.RelayEndpoint, check endpointCheck) (lastErr error) {
	ctx, cancel := context.WithTimeout(ctx, reachabilityTimeout)
	defer cancel()
	for {
		if err := check(ctx, endpoint); err == nil {
			return nil
		} else if lastErr == nil || !errors.Is(err, context.DeadlineExceeded) {
			lastErr = err
		}
		if retry.Sleep(ctx, probeRetryDelay) != nil {
			return lastErr
		}
	}
}

func checkRelayAddress(ctx context.Context, endpoint *apiv1.RelayEndpoint) error {
	instanceIDs, err := relaynode.ListInstances(ctx, nil, endpoint)
	if err != nil {
		return fmt.Errorf("no relay with this node key answers at %s: %w", endpoint.Address, cmp.Or(errors.Unwrap(err), err))
	} else if len(instanceIDs) > 1 {
		return relaynode.ErrSharedAddress
	}
	return nil
}

func checkWebSocketURL(ctx context.Context, endpoint *apiv1.RelayEndpoint) error {
	connection, err := relayclient.DialWebSocket(ctx, nil, endpoint)
	if err != nil {
		return fmt.Errorf("no relay answers at %s: %w", endpoint.WebsocketUrl, cmp.Or(errors.Unwrap(err), err))
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, connection.Close)()
	if frame, err := connection.ReadFrame(); err != nil || frame.Type() != wire.TypeChallenge {
		return fmt.Errorf("the WebSocket server at %s sends no relay's challenge", endpoint.WebsocketUrl)
	}
	return nil
}

// checkHandshakeRate shares the host's processors with the relay, so it measures less than the relay can do.
func checkHandshakeRate(ctx context.Context, endpoint *apiv1.RelayEndpoint, capacity int) (finding string, err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTestTime+reachabilityTimeout)
	defer cancel()
	var workers errgroup.Group
	var handshakeCount atomic.Int64
	start := time.Now()
	for range handshakeWorkerCount {
		workers.Go(func() error {
			for isFirst := true; isFirst || time.Since(start) < handshakeTestTime; isFirst = false {
				if _, err := relaynode.ProbeAddress(ctx, nil, endpoint); err != nil {
					return err
				}
				handshakeCount.Add(1)
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return "", fmt.Errorf("a connection failed after %d handshakes: %w", handshakeCount.Load(), err)
	}
	rate, minRate := float64(handshakeCount.Load())/time.Since(start).Seconds(), float64(capacity)/maxReconnectTime.Seconds()
	if rate < minRate {
		return "", fmt.Errorf("%.0f a second, expected %.0f so that %d subscriptions reconnect within %v; add processors, or lower --capacity", rate, minRate, capacity, maxReconnectTime)
	}
	return fmt.Sprintf("%.0f a second", rate), nil
}

// checkDescriptors asks the daemon, because a service has another limit than this shell.
func (c *relayCheckCommand) checkDescriptors(s *session, capacity int) (finding string, err error) {
	var limit float64
	if err := c.queryRelayMonitor(s, "/metrics", func(body io.Reader) (err error) {
		for lines := bufio.NewScanner(body); lines.Scan(); {
			if value, isFound := strings.CutPrefix(lines.Text(), "process_max_fds "); isFound {
				limit, err = strconv.ParseFloat(value, 64)
				return err
			}
		}
		return errors.New("it has no metric process_max_fds")
	}); err != nil {
		return "", err
	}
	if minLimit := capacity + spareDescriptorCount; limit < float64(minLimit) {
		return "", fmt.Errorf("the daemon may open %.0f files, expected %d; raise LimitNOFILE or `ulimit -n`, or lower --capacity", limit, minLimit)
	}
	finding = fmt.Sprintf("the daemon may open %.0f files", limit)
	if safeLimit := capacity + spareDescriptorCount + rules.AuditConnectionCount; limit < float64(safeLimit) {
		finding += fmt.Sprintf("; raise that to %d, and leave max_connections unset, so that a flood of auditors displaces nobody", safeLimit)
	}
	return finding, nil
}

// queryRelayMonitor passes readBody the answer of the running relay's monitor to a request for path.
func (f monitorFlag) queryRelayMonitor(s *session, path string, readBody func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(s.ctx, s.Timeout)
	defer cancel()
	address := cmp.Or(f.MonitorAddress, relayMonitorAddress)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+path, nil)
	if err != nil {
		return newUsageError("--monitor-address: %w", err)
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return fmt.Errorf("no relay answers at monitor_address %s: %w", address, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("monitor_address %s answered %q; the daemon there is no relay, or is not ready", address, response.Status)
	}
	if err := readBody(io.LimitReader(response.Body, maxMonitorResponseBytes)); err != nil {
		return fmt.Errorf("read %s of monitor_address %s: %w", path, address, err)
	}
	return nil
}
