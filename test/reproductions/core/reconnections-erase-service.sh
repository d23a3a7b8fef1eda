#!/bin/bash
# Expects that faults during a ledger outage cost a relay at most its pay for their time. Relays 1 and 2 serve the first 40 s of the outage.
# Then relay 1 restarts 20 times, and relay 2 is cut off 20 times for 0.2 s. CONTROL=1 lowers both counts to 10.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 30
FAULT_COUNT = 10 if IS_CONTROL else 20

def run(network: Network) -> tuple[bool, str]:
    network.start_network(epoch_s=EPOCH_S, relay_count=5, has_sentinel=False)
    network.create_stream("scores", relay_count=5, pay_per_epoch=5 * EPOCH_S * 1000)  # 1 for each millisecond.
    network.start_publisher("scores", messages_per_s=20)
    launch_time = network.launch_network()
    time.sleep(3)
    network.kill_daemons(*LEDGER_NODES)
    time.sleep(40)
    downtimes_s = {1: 0.0, 2: 0.0, 3: 0.0}
    for _ in range(FAULT_COUNT):
        start_time = time.time()
        network.block_relay_port(2)
        time.sleep(0.2)
        network.unblock_relay_port()
        downtimes_s[2] += time.time() - start_time
        start_time = time.time()
        network.kill_daemons("relay1")
        network.start_daemons("relay1")
        wait_until(lambda: network.run_command("-Hltn", "src", network.get_address("relay1", 7200), binary="ss"), 20, "the port of relay1")
        downtimes_s[1] += time.time() - start_time
        time.sleep(2.8)
    network.start_daemons(*LEDGER_NODES)
    network.wait_until_ready(*LEDGER_NODES)
    epoch_count = int((time.time() + 12 - launch_time) // EPOCH_S) + 1
    sleep_until(launch_time + epoch_count * EPOCH_S + 2)
    losses_s = {relay_id: round(epoch_count * EPOCH_S - sum(row["pay"] for row in network.get_earnings(relay_id).values()) / 1000, 1) for relay_id in downtimes_s}
    downtimes_s = {relay_id: round(downtime_s, 1) for relay_id, downtime_s in downtimes_s.items()}
    return any(losses_s[relay_id] > downtimes_s[relay_id] + 5 for relay_id in losses_s), f"relays were down for {downtimes_s} s and unpaid for {losses_s} s"

run_scenario(run)
PYTHON
