package issuer

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rsa"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
)

var secret = bytes.Repeat([]byte{1}, MinTokenSecretSize)

// signToken returns a token for alice and every stream, with changes applied. A nil value removes the claim.
func signToken(t *testing.T, method jwt.SigningMethod, key any, changes jwt.MapClaims) string {
	claims := jwt.MapClaims{"sub": "alice", "streams": []string{"*"}, "exp": time.Now().Unix() + 3600}
	maps.Copy(claims, changes)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	token := jwt.NewWithClaims(method, claims)
	token.Header["kid"] = method.Alg()
	signed, err := token.SignedString(key)
	require.NoError(t, err)
	return signed
}

func getRefusalCode(t *testing.T, access Access, token, streamName string) connect.Code {
	if _, err := (&tokenVerifier{access: access}).authorizeStream(t.Context(), token, streamName, time.Now()); err != nil {
		return connect.CodeOf(err)
	}
	return 0
}

func TestTokenAdmitsToItsStreamsWithItsLimit(t *testing.T) {
	access := Access{TokenSecrets: [][]byte{bytes.Repeat([]byte{2}, MinTokenSecretSize), secret}}
	token, err := NewToken(secret, Claims{Subject: "alice", Streams: []string{"scores", "quotes/*"}, Expiry: time.Unix(1<<32, 0), WithholdingLimit: 2.5})
	require.NoError(t, err)
	for _, name := range []string{"scores", "quotes/eur"} {
		claims, err := (&tokenVerifier{access: access}).authorizeStream(t.Context(), token, name, time.Now())
		require.NoError(t, err)
		require.Equal(t, Claims{Subject: "alice", Expiry: time.Unix(1<<32, 0), WithholdingLimit: 2.5}, claims)
	}
	require.Equal(t, connect.CodePermissionDenied, getRefusalCode(t, access, token, "scores2"))
	require.Zero(t, getRefusalCode(t, access, signToken(t, jwt.SigningMethodHS256, secret, jwt.MapClaims{"nbf": time.Now().Unix() + 30}), "scores"))
}

func TestInvalidTokensAreRefused(t *testing.T) {
	signChanged := func(claim string, value any) string {
		return signToken(t, jwt.SigningMethodHS256, secret, jwt.MapClaims{claim: value})
	}
	extended := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"sub": "a", "streams": []string{"scores"}, "exp": time.Now().Unix() + 600})
	extended.Header["crit"], extended.Header["single_use"] = []string{"single_use"}, true
	criticalToken, err := extended.SignedString(secret)
	require.NoError(t, err)
	for name, token := range map[string]string{
		"critical extension":         criticalToken,
		"empty":                      "",
		"unsigned":                   signToken(t, jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, nil),
		"other secret":               signToken(t, jwt.SigningMethodHS256, []byte("other"), nil),
		"without expiry":             signChanged("exp", nil),
		"expired":                    signChanged("exp", time.Now().Unix()-1),
		"expiry in milliseconds":     signChanged("exp", time.Now().UnixMilli()),
		"valid tomorrow":             signChanged("nbf", time.Now().Unix()+86_400),
		"without subject":            signChanged("sub", nil),
		"foreign audience":           signChanged("aud", "billing"),
		"foreign and empty audience": signChanged("aud", []string{"billing", ""}),
		"negative limit":             signChanged("withholding_limit", -1),
	} {
		require.Equal(t, connect.CodeUnauthenticated, getRefusalCode(t, Access{TokenSecrets: [][]byte{secret}}, token, "scores"), name)
	}
	require.Equal(t, connect.CodeUnauthenticated, getRefusalCode(t, Access{}, signToken(t, jwt.SigningMethodHS256, []byte{}, nil), "scores"))
	require.ErrorContains(t, Access{TokenSecrets: [][]byte{[]byte("short")}}.validate(), "5 bytes")
}

func TestTokensFromAJWKSURLNeedTheirIssuerAndAudience(t *testing.T) {
	rsaKey, err := rsa.GenerateKey(nil, 2048)
	require.NoError(t, err)
	ecdsaKey, err := ecdsa.GenerateKey(elliptic.P256(), nil)
	require.NoError(t, err)
	point, err := ecdsaKey.PublicKey.Bytes()
	require.NoError(t, err)
	encode := base64.RawURLEncoding.EncodeToString
	provider := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"keys": [{"kty": "RSA", "kid": "RS256", "n": %q, "e": "AQAB"}, {"kty": "EC", "kid": "ES256", "crv": "P-256", "x": %q, "y": %q}]}`,
			encode(rsaKey.N.Bytes()), encode(point[1:33]), encode(point[33:]))
	}))
	defer provider.Close()
	keys := startTokenKeys(t, provider.URL, nil)
	require.ErrorContains(t, Access{TokenKeys: keys}.validate(), "token_audience")

	access := Access{TokenKeys: keys, TokenIssuer: "login", TokenAudience: "streams"}
	for method, key := range map[jwt.SigningMethod]any{jwt.SigningMethodRS256: rsaKey, jwt.SigningMethodES256: ecdsaKey} {
		require.Zero(t, getRefusalCode(t, access, signToken(t, method, key, jwt.MapClaims{"iss": "login", "aud": []string{"mail", "streams"}}), "scores"))
		for _, claims := range []jwt.MapClaims{{"iss": "other", "aud": "streams"}, {"iss": "login", "aud": "mail"}, {"iss": "login"}, {"aud": "streams"}} {
			require.Equal(t, connect.CodeUnauthenticated, getRefusalCode(t, access, signToken(t, method, key, claims), "scores"), "%v", claims)
		}
	}
	confused := signToken(t, jwt.SigningMethodHS256, rsaKey.N.Bytes(), jwt.MapClaims{"iss": "login", "aud": "streams"})
	require.Equal(t, connect.CodeUnauthenticated, getRefusalCode(t, access, confused, "scores"))
}

func TestClaimNamesAreCaseSensitive(t *testing.T) {
	for claims, expected := range map[string]connect.Code{
		`{"sub": "alice", "exp": 9000000000, "streams": ["free"], "Streams": ["scores"]}`:    connect.CodePermissionDenied,
		`{"sub": "alice", "exp": 1, "EXP": 9000000000, "streams": ["scores"]}`:               connect.CodeUnauthenticated,
		`{"sub": "alice", "exp": 9000000000, "aud": "billing", "AUD": "", "streams": ["*"]}`: connect.CodeUnauthenticated,
		`{"sub": "alice", "exp": 9000000000, "streams": ["scores"], "Streams": 1}`:           0,
	} {
		encode := base64.RawURLEncoding.EncodeToString
		content := encode([]byte(`{"alg": "HS256"}`)) + "." + encode([]byte(claims))
		signature, err := jwt.SigningMethodHS256.Sign(content, secret)
		require.NoError(t, err)
		require.Equal(t, expected, getRefusalCode(t, Access{TokenSecrets: [][]byte{secret}}, content+"."+encode(signature), "scores"), claims)
	}
}

func FuzzAuthorizeStream(f *testing.F) {
	token, err := NewToken(secret, Claims{Subject: "alice", Streams: []string{"scores"}, Expiry: time.Unix(1<<33, 0)})
	require.NoError(f, err)
	f.Add(token, "scores")
	f.Fuzz(func(t *testing.T, token, streamName string) {
		if claims, err := (&tokenVerifier{access: Access{TokenSecrets: [][]byte{secret}}}).authorizeStream(t.Context(), token, streamName, time.Now()); err == nil {
			require.Equal(t, []string{"alice", "scores"}, []string{claims.Subject, streamName})
		}
	})
}

func TestShortSecretSignsNoToken(t *testing.T) {
	for _, size := range []int{0, MinTokenSecretSize - 1} {
		_, err := NewToken(make([]byte, size), Claims{Subject: "alice"})
		require.ErrorContains(t, err, "expected at least 32")
	}
}
