// Package cluster runs `streamjury` processes on loopback addresses, behind TCP proxies that can partition them.
// It needs Linux, and no privileges.
package cluster

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/sim/netfault"
)

// firstPort is below the range of ephemeral ports, so no outgoing connection takes a stopped process's port.
const firstPort = 21000

// Cluster owns one directory, one loopback IP address and the processes that use them.
type Cluster struct {
	Directory string

	binary string
	host   string

	mutex       sync.Mutex
	nextPort    int
	processes   []*Process
	environment []string
	// redirects maps a link to the endpoint that receives its new connections instead.
	redirects map[Link]Endpoint
	listeners []net.Listener
	// connections holds the open connections of all proxies.
	connections map[*connection]struct{}
	links       map[Link]*netfault.Link

	identifiedClient atomic.Pointer[Process]
}

// New reserves a random loopback address. directory must not exist.
func New(binary, directory string) (*Cluster, error) {
	if err := os.Mkdir(directory, 0o755); err != nil {
		return nil, err
	}
	c := &Cluster{Directory: directory, binary: binary, nextPort: firstPort, connections: map[*connection]struct{}{}, links: map[Link]*netfault.Link{}}
	c.redirects = map[Link]Endpoint{}
	c.host = fmt.Sprintf("127.%d.%d.%d", 200+rand.IntN(50), rand.IntN(256), 1+rand.IntN(254))
	reservation, err := net.Listen("tcp", c.AllocateAddress())
	if err != nil {
		return nil, err
	}
	c.listeners = append(c.listeners, reservation)
	return c, nil
}

// AllocateAddress returns an unused host and port.
func (c *Cluster) AllocateAddress() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nextPort++
	return fmt.Sprintf("%s:%d", c.host, c.nextPort)
}

// GenerateKey writes NAME.key in the format of docs/formats.md.
func (c *Cluster) GenerateKey(name string) (client.PrivateKey, error) {
	key := client.GenerateKey()
	seed := key.Seed()
	content, err := json.Marshal(map[string]any{"format_version": 1, "public_key": key.Public().String(), "seed": hex.EncodeToString(seed[:])})
	if err != nil {
		return key, err
	}
	return key, os.WriteFile(filepath.Join(c.Directory, name+".key"), content, 0o600)
}

// ListProcesses returns every process that NewProcess has described.
func (c *Cluster) ListProcesses() []*Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.processes)
}

// Close kills every process and closes the proxies.
func (c *Cluster) Close() {
	for _, process := range c.ListProcesses() {
		process.Stop()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, listener := range c.listeners {
		listener.Close()
	}
}
