#!/bin/bash
# Expects no burn for relays that lose under 1% of their deliveries in every window of one epoch: in epoch N a quiet stream's
# subscribers cannot reach relay N for 9 s. The busy stream has a burst every 0.9 epochs, which its publisher reports before it
# restarts. CONTROL=1 leaves out the restarts. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, RELAY_COUNT, EPOCHS, OUTAGE_S, QUIET_GROUP_ID = 30, 6, [2, 3, 4], 9, 4321

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, RELAY_COUNT, has_sentinel=False)
    for name in ("quiet", "busy"):
        network.create_stream(name, RELAY_COUNT, pay_per_epoch=RELAY_COUNT * EPOCH_S * 500)
    network.start_publisher("quiet", messages_per_s=2)
    url = network.run_command("stream", "url", "quiet", "--sponsor-key", "sponsor.key")
    network.start_process("subscribers-quiet", "subscribe", "-url", url, "-count", 120, "-limit", 50000, binary=network.tool, group_id=QUIET_GROUP_ID)
    network.start_subscribers("busy", 90, withholding_limit=50000)
    launched_at = network.launch_network()

    def publish_bursts() -> None:
        command = ("publisher-busy", "publish", "busy", "--publisher-key", "busy.key")
        publisher = network.start_process(*command)
        for burst_index in range(len(EPOCHS) + 2):
            sleep_until(launched_at + (0.65 + 0.9 * burst_index) * EPOCH_S)
            for _ in range(10):
                publisher.stdin.write(b"line\n" * 1000)
                time.sleep(0.1)
            time.sleep(EPOCH_S / 20 + 0.2)
            if not IS_CONTROL:
                publisher.terminate()
                if publisher.wait(30) != 0:
                    raise SetupError(f"publish exited with {publisher.returncode}")
                publisher = network.start_process(*command)

    threading.Thread(target=publish_bursts, daemon=True).start()
    for epoch in EPOCHS:
        sleep_until(launched_at + (epoch - 0.7) * EPOCH_S)
        rule = f"meta skgid {QUIET_GROUP_ID} ip daddr 127.0.2.{epoch} reject with tcp reset"
        subprocess.run(["nft", f"table ip partition {{ chain output {{ type filter hook output priority 0; meta l4proto tcp {rule}; }}; }}"], check=True)
        time.sleep(OUTAGE_S)
        network.unblock_relay_port()

    sleep_until(launched_at + (EPOCHS[-1] + 1.1) * EPOCH_S)  # Claims follow the settlement by 3T/4.
    withheld = [network.get_earnings(epoch)[epoch]["withheld"] for epoch in EPOCHS]
    return any(withheld), f"receipts burned {withheld} of a pay of {EPOCH_S * 1000} in epochs {EPOCHS}"

run_scenario(run)
PYTHON
