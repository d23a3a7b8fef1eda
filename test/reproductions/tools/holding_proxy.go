//go:build ignore

// Command holding_proxy forwards calls to ledger node 1 of lib.sh, but holds each Submit back until SIGUSR1.
package main

import (
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/signal"
	"syscall"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/platform/keyfile"
	"github.com/streamjury/streamjury/internal/platform/transport"
)

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	key, node := requireValue(keyfile.Load("host1/ledger.key")), &url.URL{Scheme: "https", Host: "127.0.0.1:7010"}
	upstream, proxy := transport.NewHTTPClient(nil, transport.NewClientConfig(key.Public())), httputil.NewSingleHostReverseProxy(node)
	proxy.Transport = upstream.Transport
	isReleased, signals := make(chan struct{}), make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	go func() {
		<-signals
		close(isReleased)
	}()
	http.Handle("/", proxy)
	http.HandleFunc(apiv1connect.LedgerServiceSubmitProcedure, func(writer http.ResponseWriter, request *http.Request) {
		log.Println("received Submit")
		<-isReleased
		proxy.ServeHTTP(writer, request)
	})
	server := &http.Server{Addr: "127.0.0.1:8010", TLSConfig: transport.NewServerConfig(requireValue(transport.NewCertificate(key)))}
	log.Fatal(server.ListenAndServeTLS("", ""))
}
