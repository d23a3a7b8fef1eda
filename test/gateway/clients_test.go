//go:build linux

//nolint:misspell // Mosquitto is a name, and its messages are in British English.
package gateway_test

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
)

var hasOtherClients = flag.Bool("other-clients", false, "test with Node's nats package, mosquitto-clients and curl; see make test-clients")

// startClient returns a function that waits for a line of the program's output that contains text.
func startClient(t *testing.T, arguments ...string) func(text string) string {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	t.Cleanup(func() { cancel(); _ = command.Wait() })
	lines := bufio.NewScanner(output)
	return func(text string) string {
		t.Helper()
		var skipped []string
		for lines.Scan() {
			if strings.Contains(lines.Text(), text) {
				return lines.Text()
			}
			skipped = append(skipped, lines.Text())
		}
		require.Failf(t, "missing output", "%s did not print %q, only %q", arguments[0], text, skipped)
		return ""
	}
}

func TestOtherClientsExchangeMessages(t *testing.T) {
	if !*hasOtherClients {
		t.Skip("needs -other-clients")
	}
	n := startNetwork(t, "news")
	secret, vendorMQTT, customerMQTT := strings.Repeat("s", 32), n.AllocateAddress(), n.AllocateAddress()
	n.writeFile("gateway.secret", secret)
	// Node publishes and subscribes on one connection, so this gateway does both.
	vendor := n.startGateway("vendor", "--publish", "news", "--subscribe", n.getURL("news", "news"), "--jetstream-retention", "1h",
		"--mqtt-listen-address", vendorMQTT, "--gateway-secret", "gateway.secret")
	customer := n.startGateway("customer", "--subscribe", n.getURL("news", "news"), "--mqtt-listen-address", customerMQTT)
	vendor.waitForSubscriptions(t, 1)
	customer.waitForSubscriptions(t, 1)
	host, vendorPort, _ := net.SplitHostPort(vendorMQTT)
	_, customerPort, _ := net.SplitHostPort(customerMQTT)

	node := startClient(t, "node", "clients/exchange.js", vendor.natsAddress, secret)
	mosquitto := startClient(t, "stdbuf", "-oL", "mosquitto_sub", "-h", host, "-p", customerPort, "-t", "streamjury/out/news/#", "-v", "-d")
	curl := startClient(t, "curl", "-sN", "--noproxy", "*", customer.httpURL+"news")
	node("subscribed")
	mosquitto("Subscribed")
	curl("event: subscribed")

	startClient(t, "mosquitto_pub", "-h", host, "-p", vendorPort, "-t", "streamjury/in/news", "-m", "0")("not authorised")
	result := startClient(t, "curl", "-s", "--noproxy", "*", "--oauth2-bearer", secret, "-d", "1", vendor.httpURL+"news?subject=from.curl")("sequence")
	first := parseDocument(t, []byte(result)).Sequence
	startClient(t, "mosquitto_pub", "-h", host, "-p", vendorPort, "-u", "any", "-P", secret, "-t", "streamjury/in/news/_/from/mqtt", "-m", "2")
	node("live streamjury.out.news._.from.curl 1")
	node("live streamjury.out.news._.from.mqtt 2")
	node(fmt.Sprint("confirmed ", first+2))
	for index, sender := range []string{"curl", "mqtt", "node"} {
		node(fmt.Sprint("replayed ", first+uint64(index), " ", index+1))
		mosquitto(fmt.Sprintf("streamjury/out/news/_/from/%s %d", sender, index+1))
		curl(fmt.Sprintf(`"subject":"from.%s","payload":"%d"`, sender, index+1))
	}
}

func testWebPages(t *testing.T, n *network) {
	const listedOrigin = "https://listed.example"
	address := n.AllocateAddress()
	g := n.startGateway("pages", "--publish", "page", "--subscribe", n.getURL("page", "page"), "--nats-websocket-listen-address", address, "--gateway-origin", listedOrigin)
	g.waitForSubscriptions(t, 1)
	for origin, isAllowed := range map[string]bool{listedOrigin: true, "https://other.example": false} {
		socket, _, err := websocket.Dial(t.Context(), "ws://"+address, &websocket.DialOptions{HTTPHeader: http.Header{"Origin": {origin}}}) //nolint:bodyclose // Dial closes it.
		if require.Equal(t, isAllowed, err == nil, "%s: %v", origin, err); isAllowed {
			_ = socket.CloseNow()
		}
	}
	nextMessage := subscribeNATS(t, connectNATS(t, "ws://"+address), "streamjury.out.page._")
	requirePost(t, http.StatusOK, g.httpURL+"page", "over WebSocket")
	require.Equal(t, "over WebSocket", string(nextMessage().Data))
}
