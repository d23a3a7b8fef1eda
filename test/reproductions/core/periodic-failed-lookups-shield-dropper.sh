#!/bin/bash
# Expects that a relay which refuses every WebSocket subscriber, half of its audience, is ejected, or mostly suspended, within six epochs.
# The name server answers lookups of its WebSocket host name with NXDOMAIN for FAILED_LOOKUP_SHARE of each PERIOD_S. CONTROL=1 always answers with the address.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import socket
from court_network import *

EPOCH_S, RELAY_COUNT, RELAY_ID, EPOCH_COUNT, FULL_PAY_PER_EPOCH = 20, 8, 1, 6, 20000
FAILED_LOOKUP_SHARE = 0 if IS_CONTROL else float(os.environ.get("FAILED_LOOKUP_SHARE", 0.2))
PERIOD_S = float(os.environ.get("PERIOD_S", 5))

class WebSocketNetwork(Network):
    def write_config(self, name: str, **settings: str) -> None:
        if name.startswith("relay") and name != f"relay{RELAY_ID}":
            settings["browser_listen_address"] = self.get_address(name, 7201)
        Network.write_config(self, name, **settings)

def answer_lookups() -> None:
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 53))
    address_record = bytes.fromhex("c00c 0001 0001 00000000 0004") + bytes([127, 0, 2, RELAY_ID])
    while True:
        query, client = server.recvfrom(1500)
        question = query[12:query.index(0, 12) + 5]
        is_type_a = question[-4:-2] == b"\0\1"
        is_nxdomain = is_type_a and time.time() / PERIOD_S % 1 < FAILED_LOOKUP_SHARE
        answer_count = int(is_type_a and not is_nxdomain)
        header = query[:2] + bytes([0x85, 0x83 if is_nxdomain else 0x80, 0, 1, 0, answer_count, 0, 0, 0, 0])
        server.sendto(header + question + address_record * answer_count, client)

def run(network: Network) -> tuple[bool, str]:
    network.__class__ = WebSocketNetwork
    network.build_tool()
    threading.Thread(target=answer_lookups, daemon=True).start()
    network.write_file("resolv.conf", "nameserver 127.0.0.1\n")
    subprocess.run(["mount", "--bind", network.get_path("resolv.conf"), "/etc/resolv.conf"], check=True)
    network.start_network(EPOCH_S, RELAY_COUNT)
    for relay_id in range(1, RELAY_COUNT + 1):
        address = "dropper.test:7201" if relay_id == RELAY_ID else network.get_address(f"relay{relay_id}", 7201)
        network.run_owner_command(relay_id, "update", "--websocket-url", f"ws://{address}/")
    network.create_stream("scores", RELAY_COUNT, pay_per_epoch=RELAY_COUNT * FULL_PAY_PER_EPOCH)
    network.start_publisher("scores", 200)
    network.start_subscribers("scores", 160, sends_reports=True)
    url = network.run_command("stream", "url", "scores", "--sponsor-key", "sponsor.key")
    network.start_process("subscribers-websocket", "subscribe", "-url", url, "-count", 160, "-reports", "-websocket", binary=network.tool)
    deadline, statuses = network.launch_network() + (EPOCH_COUNT + 0.2) * EPOCH_S, []
    while time.time() < deadline and "ejected" not in statuses:
        statuses.append(network.get_relay(RELAY_ID)["status"])
        time.sleep(0.5)
    print(network.run_command("case", "list"), network.run_command("case", "list", "--closed"), sep="\n")
    print(network.run_command("relay", "earnings", "--owner-key", "owner.key", "--relay-id", RELAY_ID))
    rows = [row for epoch, row in network.get_earnings(RELAY_ID).items() if epoch < EPOCH_COUNT]
    kept_pay = sum(row["pay"] - row["withheld"] - row["downtime_deduction"] - row["forfeited"] for row in rows)
    active_share = statuses.count("active") / len(statuses)
    return statuses[-1] != "ejected" and active_share > 0.6, (f"relay {RELAY_ID} is {statuses[-1]}, was active for {active_share:.0%} of the time, "
                                                              f"and kept {kept_pay} of a full pay of {len(rows) * FULL_PAY_PER_EPOCH}")

run_scenario(run)
PYTHON
