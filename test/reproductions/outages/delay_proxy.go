//go:build ignore

// Command delay_proxy forwards TCP connections with a delay that depends on the sites of both ends.
//
// Usage: delay_proxy CONFIG_JSON. A connection to HOST:(10000 + 1000*SITE + PORT) comes from SITE, and goes to HOST:PORT.
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"net"
	"os"
	"time"
)

var config struct {
	Ports        []int
	SitesByHost  map[string]int
	RoundTripsMs [][]int
}

func copyDelayed(source, destination net.Conn, delay time.Duration) {
	type chunk struct {
		data  []byte
		dueAt time.Time
	}
	chunks := make(chan chunk, 4096)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 32<<10); ; {
			count, err := source.Read(buffer)
			chunks <- chunk{append([]byte(nil), buffer[:count]...), time.Now().Add(delay)}
			if err != nil {
				return
			}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.dueAt))
		if _, err := destination.Write(next.data); err != nil {
			source.Close()
		}
	}
	destination.Close()
}

func main() {
	if err := json.Unmarshal([]byte(os.Args[1]), &config); err != nil {
		log.Fatal(err)
	}
	for site, roundTripsMs := range config.RoundTripsMs {
		for _, port := range config.Ports {
			listener, err := net.Listen("tcp4", fmt.Sprint(":", 10000+1000*site+port))
			if err != nil {
				log.Fatal(err)
			}
			go func() {
				for {
					client, err := listener.Accept()
					if err != nil {
						log.Fatal(err)
					}
					go func() {
						host := client.LocalAddr().(*net.TCPAddr).IP.String()
						roundTrip := time.Duration(roundTripsMs[config.SitesByHost[host]]) * time.Millisecond
						time.Sleep(roundTrip) // The TCP handshake.
						server, err := net.Dial("tcp4", fmt.Sprint(host, ":", port))
						if err != nil {
							client.(*net.TCPConn).SetLinger(0)
							client.Close()
							return
						}
						go copyDelayed(client, server, roundTrip/2)
						copyDelayed(server, client, roundTrip/2)
					}()
				}
			}()
		}
	}
	select {}
}
