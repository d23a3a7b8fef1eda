package issuer

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/platform/retry"
)

// startTokenKeys follows location, or provider if that is not nil.
func startTokenKeys(t *testing.T, location string, provider *loginProvider) *TokenKeys {
	keys, err := NewTokenKeys(location)
	require.NoError(t, err)
	if provider != nil {
		keys.fetchKeys = provider.fetchKeys
	}
	first := keys.latest.Load()
	var running sync.WaitGroup
	running.Go(func() { keys.followKeys(t.Context(), slog.New(slog.DiscardHandler)) })
	t.Cleanup(running.Wait)
	if provider == nil {
		<-first.superseded
	}
	return keys
}

type providerKey struct {
	private *ecdsa.PrivateKey
	listed  jwkset.JWK
}

func newProviderKey(t *testing.T, id string) providerKey {
	private, err := ecdsa.GenerateKey(elliptic.P256(), nil)
	require.NoError(t, err)
	listed, err := jwkset.NewJWKFromKey(&private.PublicKey, jwkset.JWKOptions{Metadata: jwkset.JWKMetadataOptions{KID: id}})
	require.NoError(t, err)
	return providerKey{private, listed}
}

// loginProvider answers in virtual time.
type loginProvider struct {
	t      *testing.T
	access Access

	mutex      sync.Mutex
	keys       []jwkset.JWK
	delay      time.Duration
	fetchCount int
}

// runWithProvider starts an issuer whose provider answers after delay. The provider fails while it has no key.
func runWithProvider(t *testing.T, delay time.Duration, test func(*testing.T, *loginProvider)) {
	synctest.Test(t, func(t *testing.T) {
		p := &loginProvider{t: t, delay: delay}
		p.access = Access{TokenSecrets: [][]byte{secret}, TokenKeys: startTokenKeys(t, "https://login.example", p)}
		synctest.Wait()
		test(t, p)
	})
}

func (p *loginProvider) fetchKeys(ctx context.Context, _ *slog.Logger) ([]jwkset.JWK, error) {
	p.mutex.Lock()
	keys := p.keys
	p.fetchCount++
	p.mutex.Unlock()
	if retry.Sleep(ctx, p.delay) != nil || keys == nil {
		return nil, errors.New("the provider is down")
	}
	return keys, nil
}

func (p *loginProvider) setKeys(keys ...jwkset.JWK) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.keys = keys
}

func (p *loginProvider) replaceKey(id string) providerKey {
	key := newProviderKey(p.t, id)
	p.setKeys(key.listed)
	return key
}

func (p *loginProvider) signToken(key providerKey, lifetime time.Duration) string {
	token := jwt.NewWithClaims(jwt.SigningMethodES256, jwt.MapClaims{"sub": "alice", "streams": "*", "exp": time.Now().Add(lifetime).Unix()})
	if id := key.listed.Marshal().KID; id != "" {
		token.Header["kid"] = id
	}
	signed, err := token.SignedString(key.private)
	require.NoError(p.t, err)
	return signed
}

func (p *loginProvider) getCode(key providerKey) connect.Code {
	return getRefusalCode(p.t, p.access, p.signToken(key, time.Hour), "scores")
}

func TestNewProviderKeyAdmitsAtOnceAndRevokesTheRemovedOne(t *testing.T) {
	for _, ids := range [][2]string{{"first", "second"}, {"", ""}, {"same", "same"}} {
		runWithProvider(t, 0, func(t *testing.T, p *loginProvider) {
			first := p.replaceKey(ids[0])
			require.Zero(t, p.getCode(first))
			second := p.replaceKey(ids[1])
			require.Zero(t, p.getCode(second), "key IDs %q", ids)
			require.Equal(t, connect.CodeUnauthenticated, p.getCode(first), "key IDs %q", ids)
		})
	}
}

func TestUnlistedKeysAreDeniedAndDoNotDelayTheNextKey(t *testing.T) {
	runWithProvider(t, 0, func(t *testing.T, p *loginProvider) {
		p.replaceKey("first")
		startedAt, unlisted := time.Now(), newProviderKey(t, "unlisted")
		for range 100 {
			require.Equal(t, connect.CodeUnauthenticated, p.getCode(unlisted))
		}
		require.Zero(t, p.getCode(p.replaceKey("second")))
		require.LessOrEqual(t, p.fetchCount, 1+int(time.Since(startedAt)/minKeyFetchInterval))
	})
}

func TestRemovedProviderKeyExpiresWithoutARequest(t *testing.T) {
	runWithProvider(t, 0, func(t *testing.T, p *loginProvider) {
		first := p.replaceKey("first")
		require.Zero(t, p.getCode(first))
		p.replaceKey("second")
		time.Sleep(maxKeyFetchInterval + time.Second)
		require.Equal(t, connect.CodeUnauthenticated, p.getCode(first))
	})
}

func TestProviderOutageDeniesOnlyInvalidClaims(t *testing.T) {
	runWithProvider(t, 0, func(t *testing.T, p *loginProvider) {
		key := newProviderKey(t, "first")
		require.Equal(t, connect.CodeUnavailable, p.getCode(key))
		require.Equal(t, connect.CodeUnauthenticated, getRefusalCode(t, p.access, p.signToken(key, -time.Second), "scores"))
		p.setKeys(key.listed)
		require.Zero(t, p.getCode(key))
		p.setKeys()
		require.Equal(t, connect.CodeUnavailable, p.getCode(newProviderKey(t, "second")))
		require.Zero(t, p.getCode(key))
	})
}

func TestFetchFromASlowProviderOutlastsItsRequest(t *testing.T) {
	const delay = 7 * time.Second
	runWithProvider(t, delay, func(t *testing.T, p *loginProvider) {
		valid, invalid := p.signToken(p.replaceKey("first"), time.Hour), p.signToken(newProviderKey(t, "unlisted"), time.Hour)
		require.Equal(t, connect.CodeUnavailable, getRefusalCode(t, p.access, valid, "scores"))
		require.Equal(t, connect.CodeUnavailable, getRefusalCode(t, p.access, invalid, "scores"))
		time.Sleep(2 * delay)
		require.Zero(t, getRefusalCode(t, p.access, valid, "scores"))
		require.Equal(t, connect.CodeUnauthenticated, getRefusalCode(t, p.access, invalid, "scores"))
	})
}

func TestHangingProviderDelaysNeitherTheStartNorHS256Tokens(t *testing.T) {
	runWithProvider(t, time.Hour, func(t *testing.T, p *loginProvider) {
		require.Zero(t, getRefusalCode(t, p.access, signToken(t, jwt.SigningMethodHS256, secret, nil), "scores"))
		require.Zero(t, time.Since(time.Now().Truncate(24*time.Hour)), "virtual time has advanced")
	})
}

func fetchFromHandler(t *testing.T, handler http.HandlerFunc) ([]jwkset.JWK, error) {
	provider := httptest.NewServer(handler)
	defer provider.Close()
	return fetchJWKS(t.Context(), provider.URL, slog.New(slog.DiscardHandler))
}

func TestUnusableProviderKeysAreSkipped(t *testing.T) {
	encodeKey := func(id string, use jwkset.USE) []byte {
		listed := newProviderKey(t, id).listed.Marshal()
		listed.USE = use
		encoded, err := json.Marshal(listed)
		require.NoError(t, err)
		return encoded
	}
	keys, err := fetchFromHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"keys": [%s, %s, {"kty": "RSA"}, {"kty": 1}, {"kty": "oct", "k": "AA"}, null, %s]}`,
			encodeKey("tls", "tls"), encodeKey("encryption", jwkset.UseEnc), encodeKey("signature", jwkset.UseSig))
	})
	require.NoError(t, err)
	require.Len(t, keys, 1)
	require.Equal(t, "signature", keys[0].Marshal().KID)
}

func TestProviderKeyIsUsableWhateverItsCertificateFields(t *testing.T) {
	listed := newProviderKey(t, "a").listed.Marshal()
	listed.X5C, listed.X5T = []string{"AA=="}, strings.Repeat("ab", 20)
	keys, err := fetchFromHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(jwkset.JWKSMarshal{Keys: []jwkset.JWKMarshal{listed}})
	})
	require.NoError(t, err)
	require.Len(t, keys, 1)
}

func TestInvalidJWKSResponseIsAFailedFetch(t *testing.T) {
	for expected, body := range map[string]string{
		"at most 4194304 bytes": `{"keys": [], "padding": "` + strings.Repeat("x", maxJWKSBytes) + `"}`,
		"no member keys":        `{"error": "maintenance"}`,
	} {
		_, err := fetchFromHandler(t, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, body) })
		require.ErrorContains(t, err, expected)
	}
}

func TestJWKSRedirectToPlainHTTPIsRefused(t *testing.T) {
	_, err := fetchFromHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		// The name is not a loopback address, although it resolves to this server.
		http.Redirect(writer, request, "http://"+strings.Replace(request.Host, "127.0.0.1", "localhost", 1), http.StatusMovedPermanently)
	})
	require.ErrorContains(t, err, "expected an https URL")
	origin := []*http.Request{httptest.NewRequest(http.MethodGet, "https://login.example", nil)}
	require.Error(t, checkJWKSRedirect(httptest.NewRequest(http.MethodGet, "http://127.0.0.1", nil), origin))
	require.NoError(t, checkJWKSRedirect(httptest.NewRequest(http.MethodGet, "https://keys.example", nil), origin))
}
