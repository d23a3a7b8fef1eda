package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/subscriber"
)

const (
	// joinerCount clients join all the time, and stormSize more just before each fault of the issuer.
	joinerCount, stormSize = 18, 1000
	// joinTimeout exceeds the longest documented wait of a client, after an outage of a few seconds.
	joinTimeout = 90 * time.Second
	// maxIssuerBytes is the daemon at rest, the queue of datagrams and the record of requests, twice for the garbage collector.
	maxIssuerBytes = 500 << 20
)

// datagramFault affects a share of the packets. damage returns the copies that arrive.
type datagramFault struct {
	name   string
	share  float64
	damage func(packet []byte) [][]byte
}

var datagramFaults = []datagramFault{
	{"intact", 0, nil},
	{"blocked", 1, func([]byte) [][]byte { return nil }},
	{"only small", 1, func(packet []byte) [][]byte { return slices.Repeat([][]byte{packet}, min(1, 600/len(packet))) }},
	{"lost", 0.3, func([]byte) [][]byte { return nil }},
	{"duplicated", 0.3, func(packet []byte) [][]byte { return slices.Repeat([][]byte{packet}, 2+rand.IntN(8)) }},
	{"truncated", 0.3, func(packet []byte) [][]byte { return [][]byte{packet[:rand.IntN(len(packet))]} }},
	{"extended", 0.3, func(packet []byte) [][]byte { return [][]byte{slices.Concat(packet, make([]byte, 1+rand.IntN(2000)))} }},
	{"altered", 0.3, func(packet []byte) [][]byte { return [][]byte{alterByte(packet)} }},
	{"altered, then intact", 0.3, func(packet []byte) [][]byte { return [][]byte{alterByte(packet), packet} }},
}

// alterByte prefers the first bytes, which have the types, lengths and indexes.
func alterByte(packet []byte) []byte {
	altered := slices.Clone(packet)
	altered[rand.IntN(min(len(packet), []int{12, 32, len(packet)}[rand.IntN(3)]))] ^= 1 << rand.IntN(8)
	return altered
}

// faultySocket damages a share of the packets in both directions.
type faultySocket struct {
	net.Conn
	datagramFault
	pending [][]byte
}

func (s *faultySocket) listCopies(packet []byte) [][]byte {
	if rand.Float64() < s.share {
		return s.damage(packet)
	}
	return [][]byte{packet}
}

func (s *faultySocket) Write(packet []byte) (int, error) {
	for _, sent := range s.listCopies(packet) {
		if _, err := s.Conn.Write(sent); err != nil {
			return 0, err
		}
	}
	return len(packet), nil
}

func (s *faultySocket) Read(buffer []byte) (int, error) {
	for len(s.pending) == 0 {
		size, err := s.Conn.Read(buffer)
		if err != nil {
			return 0, err
		}
		s.pending = s.listCopies(slices.Clone(buffer[:size]))
	}
	size := copy(buffer, s.pending[0])
	s.pending = s.pending[1:]
	return size, nil
}

// joinWithFault returns nil once a new client has received a message.
func (r *run) joinWithFault(ctx context.Context, account string, faultIndex int) error {
	source := r.streams[0].source
	subscribers := subscriber.NewClient(subscriber.Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil || network != "udp" {
			return socket, err
		}
		return &faultySocket{Conn: socket, datagramFault: datagramFaults[faultIndex]}, nil
	}})
	defer subscribers.Close()
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	token, err := signToken(*r.sponsor.tokenSecret.Load(), account, source.StreamName, 2*joinTimeout)
	if err != nil {
		return err
	}
	subscription, err := subscribers.Subscribe(ctx, subscriber.Request{Source: source, Token: token})
	if err != nil {
		return err
	}
	defer subscription.Close()
	_, err = subscription.Next(ctx)
	return err
}

// sendMalformedDatagrams sends the issuer hellos, and random requests with the valid cookie of each offer.
func (r *run) sendMalformedDatagrams(ctx context.Context, random *rand.Rand) (sentCount int, err error) {
	const typeHello, typeRequest, helloSize, cookieEnd = 0xf1, 0xf3, 320, 25
	socket, err := net.Dial("udp", r.sponsor.issuerAddress)
	if err != nil {
		return 0, err
	}
	defer socket.Close()
	for packet := make([]byte, 1500); ctx.Err() == nil; sentCount += 3 {
		for index := range packet {
			packet[index] = byte(random.Uint32())
		}
		packet[0] = typeHello + byte(random.IntN(7))
		_, _ = socket.Write(packet[:random.IntN(1+drawElement(random, []int{32, 128, len(packet)}))]) // The issuer may be down.
		packet[0] = typeHello
		_, _ = socket.Write(packet[:helloSize])
		_ = socket.SetReadDeadline(time.Now().Add(pollInterval))
		for size, err := 0, error(nil); err == nil && size < cookieEnd; {
			size, err = socket.Read(packet[:cookieEnd])
		}
		packet[0] = typeRequest
		_, _ = socket.Write(packet[:cookieEnd+random.IntN(len(packet)-cookieEnd)])
	}
	return sentCount, nil
}

var residentBytesPattern = regexp.MustCompile(`(?m)^process_resident_memory_bytes (.*)$`)

// injectIssuerFaults also bounds the issuer's memory. The second half has no kill, which would reset that.
func (r *run) injectIssuerFaults(ctx, scheduleCtx context.Context, startStorm func()) error {
	var peakBytes float64
	killsUntil := time.Now().Add(r.probeDuration / 2)
	for random := r.newRandom("issuer faults", 0); sleepFor(scheduleCtx, drawDuration(random, 3*time.Second, 12*time.Second)); {
		page, _ := r.sponsor.FetchMonitorPage("/metrics")
		if match := residentBytesPattern.FindSubmatch(page); match != nil {
			residentBytes, _ := strconv.ParseFloat(string(match[1]), 64)
			peakBytes = max(peakBytes, residentBytes)
		}
		startStorm()
		sleepFor(ctx, drawDuration(random, 0, 300*time.Millisecond))
		if duration := drawDuration(random, 0, 3*time.Second); time.Now().Before(killsUntil) {
			r.startFault("sponsor daemon kill", "sponsor")()
			if err := r.restartSponsor(ctx, duration); err != nil {
				return err
			}
		} else {
			r.startFault("sponsor daemon pause", "sponsor")()
			r.sponsor.Signal(syscall.SIGSTOP)
			sleepFor(ctx, duration)
			r.sponsor.Signal(syscall.SIGCONT)
		}
	}
	if r.logProgress("the issuer had at most %.0f MiB", peakBytes/(1<<20)); peakBytes == 0 || peakBytes > maxIssuerBytes {
		r.reportFailure("joins", "the issuer had %.0f resident bytes, expected 1 to %d", peakBytes, maxIssuerBytes)
	}
	r.stopProcess(r.sponsor.Process) // It reports a crash.
	return r.sponsor.Start()
}

// probeJoins requires every valid account to join and a revoked one to be denied, whatever happens to their datagrams and to the issuer.
func (r *run) probeJoins(ctx context.Context) error {
	const revokedAccount = "revoked"
	if err := r.runLedgerCommand("sponsor", "revoke", revokedAccount, "--sponsor-key", "sponsor.key"); err != nil {
		return err
	}
	sleepFor(ctx, r.epoch/2)
	scheduleCtx, endSchedule := context.WithTimeout(ctx, r.probeDuration)
	defer endSchedule()
	var group errgroup.Group
	var accountCount atomic.Int64
	durations := make([][]time.Duration, len(datagramFaults))
	checkJoin := func(faultIndex int) {
		account, expected, start := fmt.Sprint("joiner-", accountCount.Add(1)), error(nil), r.getElapsed()
		if rand.IntN(10) == 0 {
			account, expected = revokedAccount, subscriber.ErrDenied
		}
		if err := r.joinWithFault(ctx, account, faultIndex); !errors.Is(err, expected) {
			r.reportFailure("joins", "%s with %s datagrams from %v got the error %v, expected %v", account, datagramFaults[faultIndex].name, start, err, expected)
		}
		appendRecord(r, &durations[faultIndex], r.getElapsed()-start)
	}
	var joiners sync.WaitGroup
	for index := range joinerCount {
		joiners.Go(func() {
			for sleepFor(scheduleCtx, pollInterval) {
				checkJoin(index % len(datagramFaults))
			}
		})
	}
	group.Go(func() error {
		sentCount, err := r.sendMalformedDatagrams(scheduleCtx, r.newRandom("datagrams", 0))
		r.logProgress("sent %d malformed datagrams", sentCount)
		return err
	})
	err := errors.Join(r.injectIssuerFaults(ctx, scheduleCtx, func() {
		for index := range stormSize {
			joiners.Go(func() { checkJoin(index % len(datagramFaults)) })
		}
	}), group.Wait())
	joiners.Wait()
	for index, sorted := range durations {
		if slices.Sort(sorted); len(sorted) > 0 {
			r.logProgress("%d joins with %s datagrams: median %v, slowest %v", len(sorted), datagramFaults[index].name, sorted[len(sorted)/2], sorted[len(sorted)-1])
		}
	}
	return err
}
