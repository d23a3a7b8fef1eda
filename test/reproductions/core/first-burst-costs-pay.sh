#!/bin/bash
# Expects that a publisher's own uplink costs no relay its pay or membership. One publisher sends a steady stream, and 480 kB every 10 s on
# another. Each has 5 of 9 relays, so one relay carries both. The uplink of 7 Mbit/s is about half used. No relay's link is limited.
# CONTROL=1 sends the same over the same uplink from one publisher for each stream. SENTINEL=0 runs no sentinel.
# DEADLINE_MS sets the deadline of each stream (default 250).
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from slow_uplink import *

EPOCH_S, RELAY_COUNT, EPOCH_COUNT = 20, 9, int(os.environ.get("EPOCH_COUNT", 6))

def run(network: Network) -> tuple[bool, str]:
    limit_uplink(int(os.environ.get("UPLINK_BITS_PER_S", 7_000_000)))
    network.build_tool()
    network.start_network(EPOCH_S, RELAY_COUNT, has_sentinel=os.environ.get("SENTINEL") != "0")
    network.generate_key("publisher")
    for name in ("quotes", "snapshots"):
        network.run_command("stream", "create", name, "--pay-per-epoch", 50000, "--funding", 5000000, "--deadline-ms", DEADLINE_MS,
                            "--sponsor-key", "sponsor.key", "--publisher-key", "publisher.key")
        wait_until(lambda: len(network.list_stream_relays(name)) == 5, 60, f"the relays of {name}")
    burst_arguments = ["-burst-stream", "snapshots", "-burst-interval", os.environ.get("BURST_INTERVAL", "10s")]
    publishers = [network.start_process("publisher", "publish", "-key", "publisher.key", "-rate", 40, "-size", os.environ.get("PAYLOAD_SIZE", 1000), *arguments,
                                        binary=network.tool, group_id=PUBLISHER_GROUP_ID)
                  for arguments in ([burst_arguments, ["quotes"]] if IS_CONTROL else [[*burst_arguments, "quotes"]])]
    network.start_subscribers("quotes", 400, withholding_limit=50000)
    network.start_subscribers("snapshots", 20, withholding_limit=50000)
    launched_at, byte_count = network.launch_network(), count_uplink_bytes()
    print({name: network.list_stream_relays(name) for name in ("quotes", "snapshots")})
    penalized = list_penalized_relays(network, RELAY_COUNT, launched_at + EPOCH_COUNT * EPOCH_S)
    if any(publisher.poll() is not None for publisher in publishers):
        raise SetupError("a publisher has exited")
    duration_s = time.time() - launched_at
    return bool(penalized), f"after {duration_s:.0f} s at {8e-6 * (count_uplink_bytes() - byte_count) / duration_s:.1f} Mbit/s the penalized relays are {penalized}"

run_scenario(run)
PYTHON
