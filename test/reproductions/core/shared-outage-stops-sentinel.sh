#!/bin/bash
# Expects that a relay which omits 12% of its batches is ejected within three epochs. Two thirds of an epoch earlier, five of the ten relays, with 18% of
# the stake, have crashed. Their subscribers read from the other five, so no delivery stops. CONTROL=1 omits the crash.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, RELAY_COUNT = 30, 10
CRASHED_RELAY_IDS = range(6, 11)

def count_sentinel_messages(network: Network) -> float:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = opener.open(f"http://{network.get_address('sponsor1', 9400)}/metrics").read().decode()
    return sum(float(line.split()[1]) for line in metrics.splitlines() if line.startswith("streamjury_audit_messages_total"))

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, relay_count=1)
    for relay_id in range(2, RELAY_COUNT + 1):
        network.join_relay(relay_id, stake=22000 if relay_id in CRASHED_RELAY_IDS else 100000)
    network.wait_until_ready(*[f"relay{relay_id}" for relay_id in range(2, RELAY_COUNT + 1)])
    network.kill_daemons("relay1")
    dropper = network.start_process("relay1", "drop", "-key", "relay1.key", "-address", network.get_address("relay1", 7200), "-percent", 12,
                                    binary=network.tool)
    network.create_stream("scores", RELAY_COUNT, pay_per_epoch=100000)
    network.start_publisher("scores", messages_per_s=50)
    network.start_subscribers("scores", count=300, sends_reports=True)
    sleep_until(network.launch_network() + 1.2 * EPOCH_S)
    if not IS_CONTROL:
        network.kill_daemons(*[f"relay{relay_id}" for relay_id in CRASHED_RELAY_IDS])
    time.sleep(EPOCH_S * 2 / 3)

    dropper.send_signal(signal.SIGUSR1)
    started_at, message_counts = time.time(), [count_sentinel_messages(network)]
    for epoch_count in range(1, 4):
        sleep_until(started_at + epoch_count * EPOCH_S)
        message_counts.append(count_sentinel_messages(network))
    status, spent = network.get_relay(1)["status"], [round(later - earlier) for earlier, later in zip(message_counts, message_counts[1:])]
    return status != "ejected", f"after three epochs relay 1 is {status}, and the sentinel has spent {spent} messages in them"

run_scenario(run)
PYTHON
