package subscriber_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/subscriber"
)

func TestSourceTextKeepsAnyStreamName(t *testing.T) {
	for _, name := range []string{"quotes", "fx/eur usd", "a?b#c%", "<b>=1</b>", "/leading", "münchen"} {
		expected := subscriber.Source{IssuerAddress: "[::1]:7400", ServiceKey: subscriber.PublicKey{1}, StreamName: name}
		actual, err := subscriber.ParseSource(expected.String() + "\n")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestSourceTextKeepsItsOptionsOutsideTheRequiredParts(t *testing.T) {
	expected := subscriber.Source{IssuerAddress: "a:1", StreamName: "quotes", FallbackAddresses: "b.example:2,[::1]:3", MinSerial: 7}
	const key = "0000000000000000000000000000000000000000000000000000000000000000"
	require.Equal(t, "streamjury://"+key+":serial=7,issuer=b.example%3A2,issuer=%5B%3A%3A1%5D%3A3@a:1/quotes", expected.String())
	actual, err := subscriber.ParseSource(expected.String())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	for _, option := range []string{"serial=x", "issuer=b.example"} {
		_, err = subscriber.ParseSource("streamjury://" + key + ":" + option + "@a:1/quotes")
		require.ErrorContains(t, err, "option")
	}
}

func TestBadSourceNamesTheCause(t *testing.T) {
	_, err := subscriber.ParseSource("https://issuer.example:7400/quotes")
	require.ErrorContains(t, err, "streamjury://SERVICE_KEY@HOST:PORT/STREAM_NAME")
	_, err = subscriber.ParseSource("streamjury://abcd@issuer.example:7400/quotes")
	require.ErrorContains(t, err, "public key has 2 bytes")
}

func FuzzParseSource(f *testing.F) {
	f.Add(subscriber.Source{IssuerAddress: "issuer.example:7400", StreamName: "quotes"}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if source, err := subscriber.ParseSource(text); err == nil {
			require.NotEmpty(t, source.StreamName)
			require.Contains(t, source.IssuerAddress, ":")
		}
	})
}
