"""Checks that a relay with a fault of its own is in maintenance before any case, with real processes and 10-minute epochs.

Usage, as root, after `make build`: unshare --net python3 test/reproductions/core/own_loss.py FAULT [MESSAGES_PER_S [LINK_LOSS_PERCENT]]
FAULT is outbound or inbound (its link loses 10% of the packets), skips (its process omits 10% of the batches), subscribers
(the paths of all its subscribers lose 30%, and it must stay), or stalls (its link holds packets back and loses none, and it must stay). CONTROL=1 turns automatic maintenance off.
TUNNEL=1 gives the link a round trip of 70 ms, which stalls always has.
"""
import contextlib
import fcntl
import queue
import struct
import threading

from court_network import *

FAULT: str = sys.argv[1]
MESSAGES_PER_S: int = int(sys.argv[2]) if len(sys.argv) > 2 else 5
LINK_LOSS_PERCENT: int = int(sys.argv[3]) if len(sys.argv) > 3 else 10
RELAY_COUNT, STAKE, WARM_UP_S, TIMEOUT_S = 13, 100000, 90, 330
SUBSCRIBER_IP = "198.18.9.1"
TUNNEL_DELAY_S, STALL_S, STALL_PERIOD_S = 0.035, 0.8, 1.5
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


class Tunnel:
    """Joins the devices outer and inner in user space. While is_starved, it forwards nothing for STALL_S of each STALL_PERIOD_S."""

    def __init__(self) -> None:
        self.is_starved: bool = False
        descriptors = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)]
        for descriptor, name in zip(descriptors, (b"outer", b"inner")):
            fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name, IFF_TUN_WITHOUT_HEADER))
        self.directions: list[list[int]] = [descriptors, descriptors[::-1]]

    def start_forwarding(self) -> None:
        for source, destination in self.directions:
            packets: queue.Queue[tuple[float, bytes]] = queue.Queue()
            threading.Thread(target=self.read_packets, args=(source, packets), daemon=True).start()
            threading.Thread(target=self.write_packets, args=(destination, packets), daemon=True).start()

    def read_packets(self, source: int, packets: queue.Queue[tuple[float, bytes]]) -> None:
        with contextlib.suppress(OSError):  # The device ends with its namespace.
            while packet := os.read(source, 65536):
                packets.put((time.time() + TUNNEL_DELAY_S, packet))

    def write_packets(self, destination: int, packets: queue.Queue[tuple[float, bytes]]) -> None:
        while True:
            due_at, packet = packets.get()
            time.sleep(max(0, due_at - time.time(), self.is_starved * (STALL_S - time.time() % STALL_PERIOD_S)))
            with contextlib.suppress(OSError):
                os.write(destination, packet)


class SplitNetwork(Network):
    """Relay 1 has a network namespace of its own, behind a veth pair or a Tunnel."""

    def __init__(self) -> None:
        super().__init__()
        self.environment["SUBSCRIBER_IP"] = SUBSCRIBER_IP
        holder = self.start_process("namespace", "--net", "sleep", "infinity", binary="unshare")
        wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10, "the namespace")
        self.relay_prefix: list[str] = ["nsenter", "--net", "--target", str(holder.pid)]
        self.tunnel: Tunnel | None = Tunnel() if FAULT == "stalls" or os.environ.get("TUNNEL") else None
        self.run_script([], f"ip link {'set' if self.tunnel else 'add outer type veth peer'} inner netns {holder.pid};"
                            "ip link set lo up; ip address add 198.18.0.1/16 dev lo;"
                            "ip address add 198.19.0.1/24 dev outer; ip link set outer up")
        self.run_script(self.relay_prefix, "ip link set lo up; ip address add 198.19.0.2/24 dev inner; ip link set inner up; ip route add default via 198.19.0.1")
        if self.tunnel:
            self.tunnel.start_forwarding()

    def run_script(self, prefix: list[str], script: str) -> None:
        subprocess.run([*prefix, "sh", "-ec", script], check=True)

    def get_address(self, name: str, port: int) -> str:
        return f"198.19.0.2:{port}" if name == "relay1" else super().get_address(name, port).replace("127.0.", "198.18.")

    def start_daemons(self, *names: str) -> None:
        if names != ("relay1",):
            return super().start_daemons(*names)
        command = [BINARY, "relay", "run", "-c", "relay1.toml", f"--no-auto-maintenance={IS_CONTROL}"]
        if FAULT == "skips":
            command = [self.tool, "drop", "-key", "relay1.key", "-address", self.get_address("relay1", 7200), "-percent", "10", f"-honest={not IS_CONTROL}"]
        self.start_process("relay1", *self.relay_prefix[1:], *command, binary=self.relay_prefix[0])

    def is_ready(self, name: str) -> bool:
        return name == "relay1" and FAULT == "skips" or super().is_ready(name)

    def set_packet_loss(self, is_lossy: bool) -> None:
        prefix, match, percent = {"outbound": ([], "iifname outer", LINK_LOSS_PERCENT), "inbound": (self.relay_prefix, "iifname inner", LINK_LOSS_PERCENT),
                                  "subscribers": ([], f"iifname outer ip daddr {SUBSCRIBER_IP}", 30)}[FAULT]
        table = f"table ip loss {{ chain input {{ type filter hook input priority 0; {match} numgen random mod 100 < {percent} drop; }}; }}"
        subprocess.run([*prefix, "nft", table if is_lossy else "delete table ip loss"], check=True)

    def read_gauges(self) -> str:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        lines = opener.open(f"http://{self.get_address('relay1', 9400)}/metrics", timeout=30).read().decode().splitlines()
        return ", ".join(line for line in lines if line.startswith(("streamjury_relay_link_loss", "streamjury_relay_auto_maintenance")))


def wait_for_change(network: Network, status: str, timeout_s: float) -> tuple[dict[str, Any], float]:
    """Returns relay 1 once it has another status, or at the timeout, and the elapsed seconds."""
    started_at = time.time()
    while (relay := network.get_relay(1))["status"] == status and time.time() < started_at + timeout_s:
        time.sleep(1)
    return relay, time.time() - started_at


def run(network: SplitNetwork) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(600, RELAY_COUNT)
    network.create_stream("scores", RELAY_COUNT, pay_per_epoch=100000)
    network.start_process("publisher", "publish", "-key", "scores.key", "-rate", MESSAGES_PER_S, "scores", binary=network.tool)
    network.start_subscribers("scores", 10 * RELAY_COUNT, sends_reports=True)
    network.launch_network()
    time.sleep(WARM_UP_S)
    if FAULT == "skips":
        network.daemons["relay1"].send_signal(signal.SIGUSR1)
    elif FAULT == "stalls":
        network.tunnel.is_starved = True
    else:
        network.set_packet_loss(True)
    must_stay = FAULT in ("subscribers", "stalls")
    relay, elapsed_s = wait_for_change(network, "active", TIMEOUT_S / 2 if must_stay else TIMEOUT_S)
    case_count = len(network.list_cases(1) + network.query_json("case", "list", "--closed", "--relay", 1))
    summary = f"after {elapsed_s:.0f} s relay 1 is {relay['status']}, with a stake of {relay['stake']} and {case_count} cases"
    if must_stay:
        return relay["status"] != "active", f"{summary}; {network.read_gauges()}"
    is_protected = relay["status"] == "maintenance" and relay["stake"] == STAKE and case_count == 0
    if FAULT == "skips" or not is_protected:
        return not is_protected, summary
    has_stayed = wait_for_change(network, "maintenance", 60)[0]["status"] == "maintenance"
    summary += f"; 60 s later {network.read_gauges()}"
    network.set_packet_loss(False)
    relay, elapsed_s = wait_for_change(network, "maintenance", 60)
    return not has_stayed or relay["status"] != "active", f"{summary}; {elapsed_s:.0f} s after the repair it is {relay['status']}"


run_scenario(run, SplitNetwork)
