package cluster

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

// NewDaemon is NewProcess for a command with a monitor.
func (c *Cluster) NewDaemon(name string, arguments ...string) *Process {
	address := c.AllocateAddress()
	daemon := c.NewProcess(name, append(arguments, "--monitor-address", address)...)
	daemon.monitorAddress = address
	return daemon
}

// FetchMonitorPage returns false unless the daemon answers with status 200.
func (p *Process) FetchMonitorPage(path string) (body []byte, isOK bool) {
	dialer := net.Dialer{Timeout: time.Second}
	monitor := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}
	response, err := monitor.Get("http://" + p.monitorAddress + path)
	if err != nil {
		return nil, false
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return body, err == nil && response.StatusCode == http.StatusOK
}

// IsReady reports whether the daemon's monitor says so.
func (p *Process) IsReady() bool {
	_, isReady := p.FetchMonitorPage("/readyz")
	return isReady
}

// WriteMemberFile describes the ledger node with the key NAME.key in NAME.json, and returns that content.
func (c *Cluster) WriteMemberFile(name string, id uint64, apiAddress, peerAddress string) ([]byte, error) {
	member, err := c.RunCommand("ledger", "describe", "--node-key", name+".key", "--id", fmt.Sprint(id), "--api-address", apiAddress, "--peer-address", peerAddress)
	if err != nil {
		return nil, err
	}
	return member, os.WriteFile(filepath.Join(c.Directory, name+".json"), member, 0o644)
}
