"""A network in which relay 8 registers the IPv6 address of its dual-stack host, and every other host has only IPv4."""
from court_network import *

EPOCH_S = 20
MESSAGES_PER_S = int(os.environ.get("MESSAGES_PER_S", 60))
FULL_PAY_PER_EPOCH = 20000
RELAY_ID = 8
RELAY_IP = "fd00:1::8"
STREAM_NAMES = ["quotes", "scores"]

class TwoHostNetwork(Network):
    def get_address(self, name: str, port: int) -> str:
        if name == f"relay{RELAY_ID}":
            return f"[{RELAY_IP}]:{port}" if port == 7200 else f"10.1.0.2:{port}"
        return Network.get_address(self, name, port).replace("127.", "10.", 1)

def run_shell(script: str, *prefix: str) -> None:
    subprocess.run([*prefix, "sh", "-ec", script], check=True)

def start_unroutable_network(network: Network, has_route: bool = False) -> float:
    """Returns the launch time. With has_route the other hosts have a route to RELAY_IP, and are refused."""
    network.__class__ = TwoHostNetwork
    host = network.start_process("host", "--net", "sleep", "infinity", binary="unshare")
    wait_until(lambda: os.readlink(f"/proc/{host.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10, "the second network namespace")
    enter_host = ["nsenter", f"--net=/proc/{host.pid}/ns/net"]
    run_shell(f"ip address add 10.0.0.0/16 dev lo; ip link add near type veth peer name far netns {host.pid}; "
              "ip address add 10.1.0.1/24 dev near; ip link set near up")
    run_shell(f"ip link set lo up; ip address add 10.1.0.2/24 dev far; ip link set far up; ip route add default via 10.1.0.1; "
              f"ip address add {RELAY_IP}/128 dev lo", *enter_host)
    if has_route:
        run_shell(f"ip address add {RELAY_IP}/128 dev lo")

    network.build_tool()
    network.start_network(EPOCH_S, relay_count=RELAY_ID - 1)
    network.start_daemons = lambda name: network.start_process(name, *enter_host[1:], BINARY, "relay", "run", "-c", f"{name}.toml", binary="nsenter")
    network.join_relay(RELAY_ID)
    network.wait_until_ready(f"relay{RELAY_ID}")
    for name in STREAM_NAMES:
        network.create_stream(name, relay_count=RELAY_ID, pay_per_epoch=80000)
        network.start_publisher(name, messages_per_s=MESSAGES_PER_S)
    launched_at = network.launch_network()
    for name in STREAM_NAMES:
        network.start_subscribers(name, 160, sends_reports=True)
    return launched_at

def sum_kept_pay(network: Network, epochs: range) -> int:
    rows = [row for epoch, row in network.get_earnings(RELAY_ID).items() if epoch in epochs]
    return sum(row["pay"] - row["withheld"] - row["downtime_deduction"] - row["forfeited"] for row in rows)
