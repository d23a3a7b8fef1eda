//go:build ignore

// Command court_tool supplies the clients of court_network.py. It reads genesis.json and token.secret from the working directory.
//
//	court_tool subscribe -url URL -count N -limit L     runs N subscriptions, which send receipts only with a withholding limit L
//	court_tool publish -key FILE -rate N STREAM...      publishes N messages a second to each stream, from one publisher
//	court_tool drop -key FILE -address ADDR -percent N  runs a relay daemon that omits N% of its subscribers' batches after SIGUSR1
//	court_tool flag -key FILE -accused ID               flags a relay, and prints the case's ID once a panel is drawn
//	court_tool record -key FILE -accused ID             files a sentinel's record of dropping without sampling, and prints the case's ID
package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/signal"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/daemon/relaynode"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

// subscriberIP is the source address of the subscriptions, and of no auditor.
var subscriberIP = cmp.Or(os.Getenv("SUBSCRIBER_IP"), "127.0.9.1")

var (
	streamURL         = flag.String("url", "", "URL of the stream")
	subscriptionCount = flag.Int("count", 1, "number of subscriptions")
	subjectPrefix     = flag.String("subject", "account", "prefix of the subject of each token")
	withholdingLimit  = flag.Float64("limit", 0, "withholding limit of each account")
	sendsReports      = flag.Bool("reports", false, "send loss reports also without a withholding limit")
	usesWebSocket     = flag.Bool("websocket", false, "subscribe over WebSocket")
	messagesPerS      = flag.Int("rate", 10, "messages a second on each stream")
	payloadSize       = flag.Int("size", 1000, "bytes of each steady message")
	burstStream       = flag.String("burst-stream", "", "further stream of the publisher, which gets 480 kB at once")
	burstInterval     = flag.Duration("burst-interval", 10*time.Second, "time between the bursts of -burst-stream")
	keyPath           = flag.String("key", "", "file of a node key, a publisher key, or the service key for a record")
	listenAddress     = flag.String("address", "", "listen address")
	dropPercent       = flag.Float64("percent", 50, "percentage of batches to omit")
	servesAuditors    = flag.Bool("serve-auditors", false, "omit batches only for connections from "+subscriberIP)
	isHonest          = flag.Bool("honest", false, "let the relay enter maintenance when it sees its loss")
	accusedID         = flag.Uint("accused", 0, "ID of the relay to accuse")
)

func main() {
	checkError(flag.CommandLine.Parse(os.Args[2:]))
	map[string]func(context.Context){"subscribe": runSubscriptions, "publish": runPublisher, "drop": runDropper, "flag": flagRelay, "record": submitRecord}[os.Args[1]](context.Background())
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func requireValue[Value any](value Value, err error) Value {
	checkError(err)
	return value
}

func runSubscriptions(ctx context.Context) {
	source, secret := requireValue(subscriber.ParseSource(*streamURL)), bytes.TrimSpace(requireValue(os.ReadFile("token.secret")))
	subscribers := subscriber.NewClient(subscriber.Config{Dial: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(subscriberIP)}}).DialContext})
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGINT) // The subscriptions then send their receipts, and release their tickets.
	defer stop()
	var readers sync.WaitGroup
	for index := range *subscriptionCount {
		readers.Go(func() {
			claims := issuer.Claims{Subject: fmt.Sprint(*subjectPrefix, index), Streams: []string{source.StreamName}, Expiry: time.Now().Add(time.Hour), WithholdingLimit: *withholdingLimit}
			request := subscriber.Request{Source: source, Token: requireValue(issuer.NewToken(secret, claims)), DisableReceipts: *withholdingLimit == 0 && !*sendsReports}
			request.UseWebSocket = *usesWebSocket
			subscription := requireValue(subscribers.Subscribe(ctx, request))
			defer subscription.Close()
			for {
				_, err := subscription.Next(ctx)
				if ctx.Err() != nil {
					return
				}
				if _, isGap := errors.AsType[*subscriber.GapError](err); !isGap {
					checkError(err)
				}
			}
		})
	}
	readers.Wait()
	subscribers.Close()
}

func runPublisher(ctx context.Context) {
	ledger := requireValue(client.New(client.Config{Genesis: requireValue(client.LoadGenesis("genesis.json"))}))
	names := append(strings.Fields(*burstStream), flag.Args()...)
	opened := requireValue(publisher.Open(ctx, publisher.Config{Ledger: ledger, Key: requireValue(client.LoadKey(*keyPath)), StreamNames: names}))
	if *burstStream != "" {
		go publishBursts(ctx, opened)
	}
	for range time.Tick(time.Second / time.Duration(*messagesPerS)) {
		for _, name := range flag.Args() {
			requireValue(opened.Publish(ctx, requireValue(opened.FindStream(name)), make([]byte, *payloadSize)))
		}
	}
}

func publishBursts(ctx context.Context, opened *publisher.Publisher) {
	for range time.Tick(*burstInterval) {
		for range 30 {
			requireValue(opened.Publish(ctx, requireValue(opened.FindStream(*burstStream)), make([]byte, 16000)))
		}
	}
}

var isDropping atomic.Bool

type droppingListener struct{ relay.Listener }

type droppingConnection struct{ net.Conn }

func (l droppingListener) Accept() (*relay.Client, error) {
	accepted, err := l.Listener.Accept()
	if err == nil && accepted.FirstFrame.Type() == wire.TypeSubscribe &&
		(!*servesAuditors || strings.HasPrefix(accepted.Conn.RemoteAddr().String(), subscriberIP+":")) {
		accepted.Conn = droppingConnection{accepted.Conn}
	}
	return accepted, err
}

func (c droppingConnection) Write(frames []byte) (int, error) {
	var kept []byte
	for rest := frames; len(rest) > 0; {
		frame, err := wire.SplitFrame(rest)
		if frame == nil {
			return 0, errors.Join(err, errors.New("incomplete frame"))
		}
		if rest = rest[len(frame):]; frame.Type() != wire.TypeBatch || !isDropping.Load() || 100*rand.Float64() >= *dropPercent {
			kept = append(kept, frame...)
		}
	}
	_, err := c.Conn.Write(kept)
	return len(frames), err
}

func runDropper(ctx context.Context) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	go func() {
		<-signals
		isDropping.Store(true)
	}()
	genesis, key := requireValue(client.LoadGenesis("genesis.json")), requireValue(client.LoadKey(*keyPath))
	listener := requireValue(relay.Listen(relay.ListenerConfig{Key: key, Address: *listenAddress, Logger: slog.Default()}))
	checkError(relaynode.Run(ctx, relaynode.Config{Genesis: genesis, Key: key, Listener: droppingListener{listener},
		ChecksItself: *isHonest, AllowsMaintenance: func() bool { return true }}))
}

func flagRelay(ctx context.Context) {
	ledger := requireValue(client.New(client.Config{Genesis: requireValue(client.LoadGenesis("genesis.json"))}))
	accusation := &apiv1.FlagRelay{AccusedId: uint32(*accusedID), Charge: apiv1.Charge_CHARGE_DROPPING}
	caseID := requireValue(ledger.Submit(ctx, requireValue(client.LoadKey(*keyPath)), client.NewBody(accusation))).Result.Ids[0]
	for len(requireValue(ledger.GetCase(ctx, client.CaseID(caseID))).GetPanels()) == 0 ||
		requireValue(ledger.GetCase(ctx, client.CaseID(caseID))).Status == apiv1.CaseStatus_CASE_STATUS_DRAWING {
		time.Sleep(20 * time.Millisecond)
	}
	fmt.Println(caseID)
}

func submitRecord(ctx context.Context) {
	ledger := requireValue(client.New(client.Config{Genesis: requireValue(client.LoadGenesis("genesis.json"))}))
	samples := &apiv1.SampleSummary{SampleCount: 100, MissCount: 50, LogEvidenceMillis: 20_000}
	record := &apiv1.SentinelRecord{AccusedId: uint32(*accusedID), Charge: apiv1.Charge_CHARGE_DROPPING, Samples: samples}
	fmt.Println(requireValue(ledger.Submit(ctx, requireValue(client.LoadKey(*keyPath)), client.NewBody(record))).Result.Ids[0])
}
