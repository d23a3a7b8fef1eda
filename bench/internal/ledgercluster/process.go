package ledgercluster

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"

	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

// A server is this executable with its role and JSON configuration in the environment.
const (
	roleVariable   = "BENCH_SERVER_ROLE"
	configVariable = "BENCH_SERVER_CONFIG"
)

// StartRole runs this executable as role on cores, with its output in logPath.
func StartRole(role string, config any, cores []int, logPath string) (*supervisor.Process, error) {
	encoded, err := json.Marshal(config)
	if err != nil {
		return nil, err
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	log, err := supervisor.OpenLog(logPath)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(executable)
	command.Env = append(os.Environ(), roleVariable+"="+role, configVariable+"="+string(encoded))
	command.Stdout, command.Stderr = log, log
	return supervisor.StartOnCores(command, cores)
}

// ServeRole runs serve and exits if this process was started as role. Otherwise it returns.
func ServeRole[Config any](role string, serve func(Config) error) {
	if os.Getenv(roleVariable) != role {
		return
	}
	var config Config
	err := json.Unmarshal([]byte(os.Getenv(configVariable)), &config)
	if err == nil {
		err = serve(config)
	}
	fmt.Fprintln(os.Stderr, role, "ended:", err)
	os.Exit(1)
}

// Cores divides the machine between the servers and the load generator.
type Cores struct {
	Nodes [][]int
	Load  []int
	all   []int
}

// AssignCores gives each of nodeCount servers coresPerNode cores, and pins this process to the remaining ones. On a
// machine without a core to spare, all processes share all cores.
func AssignCores(nodeCount, coresPerNode int) (Cores, error) {
	all, err := supervisor.ListCores()
	if err != nil {
		return Cores{}, err
	}
	cores := Cores{Load: all, all: all}
	for range nodeCount {
		if len(all) <= nodeCount*coresPerNode {
			cores.Nodes = append(cores.Nodes, all)
		} else {
			cores.Nodes, cores.Load = append(cores.Nodes, cores.Load[:coresPerNode]), cores.Load[coresPerNode:]
		}
	}
	return cores, supervisor.PinSelf(cores.Load)
}

// Release gives this process all of its cores back.
func (c Cores) Release() { _ = supervisor.PinSelf(c.all) } // These cores were available a moment ago.

// FindFreeAddresses returns loopback addresses that nothing listens on. Their host is not the source address of
// outgoing connections, so none of those takes one of the ports.
func FindFreeAddresses(count int) (addresses []string, err error) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.77.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

// SumUsage returns the total CPU time of the running processes, and the memory of the largest.
func SumUsage(processes []*supervisor.Process) (total supervisor.Usage) {
	for _, running := range processes {
		usage, _ := running.GetUsage() // A process that has ended counts as zero.
		total.CPUTime += usage.CPUTime
		total.ResidentBytes = max(total.ResidentBytes, usage.ResidentBytes)
	}
	return total
}
