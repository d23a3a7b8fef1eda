package publishercore

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
)

func (p *testPublisher) tryRetain(message wire.Message) (sequence protocol.Sequence, err error) {
	p.world.waitUntil(func() bool {
		sequence, err = p.PublishMessage(p.world.now, message)
		p.takeActions()
		return !errors.Is(err, ErrWouldBlock)
	})
	return sequence, err
}

func (p *testPublisher) retainValue(subject, payload string) {
	_, err := p.tryRetain(wire.Message{Subject: subject, Payload: []byte(payload), IsRetained: true})
	require.NoError(p.world.t, err)
	require.NoError(p.world.t, p.flushMessages())
}

// readLastValues is a subscriber of relay 0 that has only the keys of the last values' hours. It returns "SEQUENCE PAYLOAD" by subject.
func (p *testPublisher) readLastValues() (values map[string]string, byteCount int) {
	values = map[string]string{}
	latest := p.world.relays[0].log.GetLatest()
	for _, frame := range p.world.listFrames(0, wire.TypeBatch) {
		header, _ := frame.DecodeHeader()
		if header.GetHead() <= latest.GetLastValuesCursor() {
			continue
		}
		require.GreaterOrEqual(p.world.t, header.KeyID.GetHour(), latest.GetLastValuesHour())
		_, key := p.route.Secret.DeriveKey(protocol.StreamScope{}, header.KeyID.GetHour())
		messages, err := wiretest.DecryptBatch(frame, key)
		require.NoError(p.world.t, err)
		for _, message := range messages {
			switch {
			case !message.IsRetained || message.Sequence <= latest.GetLastValuesCursor():
			case len(message.Payload) == 0:
				delete(values, message.Subject)
			case message.Origin.Sequence == 0:
				values[message.Subject] = fmt.Sprintf("%d %s", message.Sequence, message.Payload)
			default:
				require.Positive(p.world.t, message.Origin.PublishedAtMicros)
				values[message.Subject] = fmt.Sprintf("%d %s", message.Origin.Sequence, message.Payload)
			}
		}
		byteCount += len(frame)
	}
	return values, byteCount
}

func TestSuffixHoldsExactlyTheLastValuesAndStaysShort(t *testing.T) {
	for seed := range uint64(8) {
		random, w, expected := rand.New(rand.NewPCG(seed, 0)), newWorld(t), map[string]string{}
		p, popularity := w.startPublisher(), rand.NewZipf(random, 1.5, 1, 100)
		for range 40 {
			for range random.IntN(800) {
				message := wire.Message{Subject: fmt.Sprint("s", popularity.Uint64()), Payload: []byte(strings.Repeat("x", random.IntN(200))), IsRetained: random.IntN(20) == 0}
				sequence, err := p.tryRetain(message)
				require.NoError(t, err)
				if _, isMarked := expected[message.Subject]; len(message.Payload) == 0 {
					delete(expected, message.Subject)
				} else if isMarked || message.IsRetained {
					expected[message.Subject] = fmt.Sprintf("%d %s", sequence, message.Payload)
				}
			}
			require.NoError(t, p.flushMessages())
			switch random.IntN(6) {
			case 0:
				w.now = w.now.Add(time.Duration(random.IntN(200)) * time.Minute)
			case 1:
				p.closeCleanly()
				fallthrough
			case 2:
				p.disconnectRelays(0, 1, 2, 3, 4)
				p.Stop(errClosed)
				p = w.startPublisher()
			}
			w.advanceTime(time.Second)
			values, byteCount := p.readLastValues()
			require.Equal(t, expected, values, "seed %d", seed)
			require.LessOrEqual(t, byteCount, minSuffixSize+(suffixFactor+2)*p.values.size+2*wire.MaxBatchSize)
		}
	}
}

func TestRelayCannotMakeASuccessorRepeatAReplacedValue(t *testing.T) {
	for name, row := range map[string]struct {
		liarCount        protocol.RelayID
		isKept           func(batchNumber uint32) bool
		expectedSubjects []string
	}{
		"all omit one batch":   {5, func(number uint32) bool { return number != 3 }, []string{"late"}},
		"four omit the end":    {4, func(number uint32) bool { return number <= 2 }, []string{"a", "early", "late"}},
		"four omit one batch":  {4, func(number uint32) bool { return number != 3 }, []string{"a", "early", "late"}},
		"four omit everything": {4, func(uint32) bool { return false }, []string{"a", "early", "late"}},
	} {
		w := newWorld(t)
		first := w.startPublisher()
		for _, value := range [][2]string{{"early", "1"}, {"a", "replaced"}, {"a", "current"}, {"late", "1"}} {
			first.retainValue(value[0], value[1])
		}
		first.closeCleanly()
		expected, _ := first.readLastValues()
		maps.DeleteFunc(expected, func(subject, _ string) bool { return !slices.Contains(row.expectedSubjects, subject) })
		p := w.addPublisher(nil, 0, 1, 2, 3, 4)
		p.filterFetch = func(fetch Fetch, frames []wire.Frame) ([]wire.Frame, bool) {
			return slices.DeleteFunc(frames, func(frame wire.Frame) bool {
				header, _ := frame.DecodeHeader()
				return fetch.Relay <= row.liarCount && !row.isKept(header.BatchNumber)
			}), true
		}
		p.publishConfirmed("next")
		values, _ := p.readLastValues()
		require.Equal(t, expected, values, name)
	}
}

func TestRetainedValuesAreBounded(t *testing.T) {
	p, payload := newWorld(t).startPublisher(), make([]byte, wire.MaxPayloadSize)
	for index := range MaxRetainedSize/wire.MaxPayloadSize - 1 {
		p.retainValue(fmt.Sprint(index), string(payload))
	}
	_, err := p.tryRetain(wire.Message{Subject: "further", Payload: payload, IsRetained: true})
	require.ErrorIs(t, err, ErrPayloadTooLarge)
	p.retainValue("0", string(payload))
	p.retainValue("1", "")
	p.retainValue("further", string(payload))
}

func TestShortRunRepeatsFewInheritedValues(t *testing.T) {
	w := newWorld(t)
	first := w.startPublisher()
	for index := range 100 {
		first.retainValue(fmt.Sprint(index), "value")
	}
	first.closeCleanly()
	p := w.startPublisher()
	p.retainValue("next", "value")
	require.Equal(t, 2, p.countMessages())
	values, _ := p.readLastValues()
	require.Len(t, values, 101)
}
