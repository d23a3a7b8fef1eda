"""Places the hosts of a Cluster at sites, and delays their TCP connections with delay_proxy.go."""
import json, os, subprocess, time


def add_distances(cluster, sites_by_host, round_trips_ms, ports=(7100, 7101)):
    """Hosts that sites_by_host omits are at site 0. The delay applies to connections that are opened afterwards."""
    if not (binary := os.environ.get("DELAY_PROXY")):
        binary = cluster.get_path("delay_proxy")
        subprocess.run(["go", "build", "-o", binary, os.path.join(os.path.dirname(__file__), "delay_proxy.go")], check=True)
    sites = {cluster.get_address(host): site for host, site in sites_by_host.items()}
    cluster.processes.append(subprocess.Popen([binary, json.dumps({"Ports": ports, "SitesByHost": sites, "RoundTripsMs": round_trips_ms})]))
    time.sleep(0.5)
    sites_by_group = {group: 0 for group in range(5000, 5256)} | {5000 + cluster.get_host_id(host): site for host, site in sites_by_host.items()}
    rules = "".join(f"meta skgid {{ {', '.join(str(group) for group, other in sites_by_group.items() if other == site)} }} ip daddr 127.0.1.0/24 tcp dport {port} dnat to :{10000 + 1000 * site + port}\n"
                    for site in set(sites_by_group.values()) for port in ports)
    subprocess.run(["nft", "-f", "-"], input="table ip distances {\nchain output { type nat hook output priority 10;\n" + rules + "}\n}\n", text=True, check=True)
