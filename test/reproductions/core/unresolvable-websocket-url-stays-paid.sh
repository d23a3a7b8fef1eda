#!/bin/bash
# Expects that a relay which serves no WebSocket subscriber, half of its audience, is ejected or suspended within six epochs.
# The host name of relay 1's WebSocket URL does not resolve. CONTROL=1 lets it resolve, and the port refuses connections.
# LEAVE=1 makes the relay give notice after one epoch, and expects the notice to end.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, RELAY_COUNT, RELAY_ID, EPOCH_COUNT = 20, 8, 1, 6
MESSAGES_PER_S, SUBSCRIPTION_COUNT, FULL_PAY_PER_EPOCH = 200, 320, 20000
WEBSOCKET_COUNT = SUBSCRIPTION_COUNT * int(os.environ.get("WEBSOCKET_PERCENT", 50)) // 100
LEAVES = os.environ.get("LEAVE") == "1"

class WebSocketNetwork(Network):
    def write_config(self, name: str, **settings: str) -> None:
        if name.startswith("relay") and not (IS_CONTROL and name == f"relay{RELAY_ID}"):
            settings["browser_listen_address"] = self.get_address(name, 7201)
        Network.write_config(self, name, **settings)

def run(network: Network) -> tuple[bool, str]:
    network.__class__ = WebSocketNetwork
    network.build_tool()
    relay_ids = range(1, RELAY_COUNT + 1)
    hosts = "".join(f"127.0.2.{relay_id} relay{relay_id}.test\n" for relay_id in relay_ids if IS_CONTROL or relay_id != RELAY_ID)
    for name, text in {"hosts": hosts, "resolv.conf": "nameserver 127.0.0.1\n"}.items():
        network.write_file(name, text)
        subprocess.run(["mount", "--bind", network.get_path(name), f"/etc/{name}"], check=True)
    network.start_network(EPOCH_S, RELAY_COUNT)
    for relay_id in relay_ids:
        network.run_owner_command(relay_id, "update", "--websocket-url", f"ws://relay{relay_id}.test:7201/")
    network.create_stream("scores", RELAY_COUNT, pay_per_epoch=RELAY_COUNT * FULL_PAY_PER_EPOCH)
    network.start_publisher("scores", MESSAGES_PER_S)
    network.start_subscribers("scores", SUBSCRIPTION_COUNT - WEBSOCKET_COUNT, sends_reports=True)
    url = network.run_command("stream", "url", "scores", "--sponsor-key", "sponsor.key")
    network.start_process("subscribers-websocket", "subscribe", "-url", url, "-count", WEBSOCKET_COUNT, "-reports", "-websocket", binary=network.tool)
    deadline = network.launch_network() + (EPOCH_COUNT + 0.2) * EPOCH_S
    if LEAVES:
        time.sleep(EPOCH_S)
        network.run_owner_command(RELAY_ID, "leave")
        deadline += 3 * EPOCH_S
    statuses = set()
    while time.time() < deadline and "ejected" not in statuses:
        statuses.add(network.get_relay(RELAY_ID)["status"])
        time.sleep(0.5)
    print(network.run_command("case", "list"), network.run_command("case", "list", "--closed"), sep="\n")
    print(network.run_command("relay", "quality", "--relay-id", RELAY_ID))
    print(network.run_command("relay", "earnings", "--owner-key", "owner.key", "--relay-id", RELAY_ID))
    print("audit warning:", network.query_json("status").get("audit_warning"))
    rows = [row for epoch, row in network.get_earnings(RELAY_ID).items() if epoch < EPOCH_COUNT]
    kept_pay = sum(row["pay"] - row["withheld"] - row["downtime_deduction"] - row["forfeited"] for row in rows)
    if LEAVES:
        has_position = RELAY_ID in network.list_stream_relays("scores")
        return has_position, f"relay {RELAY_ID} {'still holds' if has_position else 'has lost'} its position {EPOCH_COUNT + 2} epochs after it gave notice"
    return statuses == {"active"}, f"relay {RELAY_ID} had the statuses {sorted(statuses)}, and kept {kept_pay} of a full pay of {len(rows) * FULL_PAY_PER_EPOCH}"

run_scenario(run)
PYTHON
