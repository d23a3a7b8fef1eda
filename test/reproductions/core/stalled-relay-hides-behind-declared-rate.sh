#!/bin/bash
# Expects that a relay which forwards nothing is ejected within three epochs (checked for four), and is not paid meanwhile.
# A firewall cuts relay 1 off from the publishers and from the other relays' feeds. Subscribers, auditors and the ledger
# still reach it. Its streams run within their declared rate. CONTROL=1 declares no rate. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 40
MESSAGES_PER_S = 40
RELAY_COUNT = 8
STREAM_NAMES = ["quotes", "scores"]
RELAY_GROUP_ID, PUBLISHER_GROUP_ID = 4241, 4242

class GroupedNetwork(Network):
    def start_process(self, name: str, *arguments: object, **options: Any) -> subprocess.Popen[bytes]:
        group_id = RELAY_GROUP_ID if name == "relay1" else PUBLISHER_GROUP_ID if name.startswith("publisher") else None
        return Network.start_process(self, name, *arguments, **options, group_id=group_id)

def run(network: Network) -> tuple[bool, str]:
    network.__class__ = GroupedNetwork
    network.build_tool()
    network.start_network(EPOCH_S, RELAY_COUNT)
    for name in STREAM_NAMES:
        network.create_stream(name, relay_count=RELAY_COUNT, pay_per_epoch=80000)
        if not IS_CONTROL:
            network.run_command("stream", "update", name, "--sponsor-key", "sponsor.key", "--declared-messages-per-s", MESSAGES_PER_S * 5 // 4)
        network.start_publisher(name, MESSAGES_PER_S)
    launched_at = network.launch_network()
    for name in STREAM_NAMES:
        network.start_subscribers(name, 160, sends_reports=True)
    sleep_until(launched_at + EPOCH_S)
    print("audit warning:", network.query_json("status").get("audit_warning"))

    rules = (f"meta skgid {PUBLISHER_GROUP_ID} ip daddr 127.0.2.1 tcp dport 7200 reject with tcp reset; "
             f"meta skgid {RELAY_GROUP_ID} ip daddr != 127.0.2.1 tcp dport 7200 reject with tcp reset")
    subprocess.run(["nft", f"table ip firewall {{ chain output {{ type filter hook output priority 0; {rules}; }}; }}"], check=True)
    blocked_at = time.time()
    while (relay := network.get_relay(1))["status"] != "ejected" and time.time() < blocked_at + 4 * EPOCH_S:
        time.sleep(2)
    print(network.run_command("case", "list"), network.run_command("case", "list", "--closed"), sep="\n")
    print(network.run_command("relay", "quality", "--relay-id", 1))
    print(network.run_command("relay", "earnings", "--owner-key", "owner.key", "--relay-id", 1))
    return relay["status"] != "ejected", (f"after {time.time() - blocked_at:.0f} s without a frame relay 1 is {relay['status']}, "
                                          f"with total_paid {relay['total_paid']} and deducted_pay {relay['deducted_pay']}")

run_scenario(run)
PYTHON
