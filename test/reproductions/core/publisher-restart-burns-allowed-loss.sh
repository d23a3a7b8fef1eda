#!/bin/bash
# Expects no burn for a relay that loses under 1% of its deliveries in every window of one epoch: a quiet stream's subscribers cannot
# reach it for 9 s of epoch 2. The publisher of its busy stream restarts near the end of that epoch, and has no input yet.
# CONTROL=1 only ends that publisher's input at the same time. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, RELAY_COUNT, RELAY_ID, EPOCH, OUTAGE_S, QUIET_GROUP_ID = 30, 6, 1, 2, 9, 4321

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, RELAY_COUNT, has_sentinel=False)
    for name in ("quiet", "busy"):
        network.create_stream(name, RELAY_COUNT, pay_per_epoch=RELAY_COUNT * EPOCH_S * 500)
    network.start_publisher("quiet", messages_per_s=2)
    busy_command = ("publisher-busy", "publish", "busy", "--publisher-key", "busy.key")
    publisher = network.start_process(*busy_command)
    url = network.run_command("stream", "url", "quiet", "--sponsor-key", "sponsor.key")
    network.start_process("subscribers-quiet", "subscribe", "-url", url, "-count", 120, "-limit", 50000, binary=network.tool, group_id=QUIET_GROUP_ID)
    network.start_subscribers("busy", 90, withholding_limit=50000)
    launched_at = network.launch_network()

    def publish_until(epochs: float) -> None:
        while time.time() < launched_at + epochs * EPOCH_S:
            publisher.stdin.write(b"line\n" * 100)
            time.sleep(0.1)

    publish_until(EPOCH - 0.95)
    rule = f"meta skgid {QUIET_GROUP_ID} ip daddr 127.0.2.{RELAY_ID} reject with tcp reset"
    subprocess.run(["nft", f"table ip partition {{ chain output {{ type filter hook output priority 0; meta l4proto tcp {rule}; }}; }}"], check=True)
    publish_until(EPOCH - 0.95 + OUTAGE_S / EPOCH_S)
    network.unblock_relay_port()
    publish_until(EPOCH - 0.15)
    if not IS_CONTROL:
        publisher.terminate()
        publisher.wait(30)
        network.start_process(*busy_command)

    sleep_until(launched_at + (EPOCH + 1.1) * EPOCH_S)  # Claims follow the settlement by 3T/4.
    print(network.run_command("relay", "quality", "--relay-id", RELAY_ID))
    row = network.get_earnings(RELAY_ID)[EPOCH]
    return row["withheld"] > 0, f"receipts burned {row['withheld']} of relay {RELAY_ID}'s pay of {row['pay']} in epoch {EPOCH}"

run_scenario(run)
PYTHON
