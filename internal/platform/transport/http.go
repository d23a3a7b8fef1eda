package transport

import (
	"crypto/tls"
	"net/http"
	"time"
)

// NewHTTPClient returns an HTTP/2 client that dials through dial. It pings a silent connection and abandons it
// when no answer comes, so a partition does not block later requests.
func NewHTTPClient(dial DialFunc, config *tls.Config) *http.Client {
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	return &http.Client{Transport: &http.Transport{
		DialContext:         ResolveDial(dial),
		TLSClientConfig:     config,
		Protocols:           protocols,
		MaxConnsPerHost:     1,
		TLSHandshakeTimeout: 10 * time.Second,
		IdleConnTimeout:     2 * time.Minute,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: 30 * time.Second, PingTimeout: 10 * time.Second},
	}}
}
