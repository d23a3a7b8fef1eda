#!/bin/bash
# Expects that a relay which omits half of its batches is ejected within three epochs. Consecutive publish commands, each shorter
# than a twentieth of an epoch, send all messages. CONTROL=1 sends the same lines through one command.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from short_runs import *

EPOCH_S, RELAY_COUNT, RELAY_ID, SUBSCRIPTION_COUNT = 40, 8, 1, 160

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, RELAY_COUNT)
    name = f"relay{RELAY_ID}"
    network.kill_daemons(name)
    dropper = network.start_process(name, "drop", "-key", f"{name}.key", "-address", network.get_address(name, 7200), binary=network.tool)
    network.create_stream("scores", RELAY_COUNT, pay_per_epoch=80000)
    network.start_subscribers("scores", SUBSCRIPTION_COUNT, sends_reports=True)
    publisher = RepeatedPublisher(network, "scores", write_count=100, lines_per_write=1)
    launched_at = network.launch_network()
    sleep_until(launched_at + 0.25 * EPOCH_S)
    dropper.send_signal(signal.SIGUSR1)
    while time.time() < launched_at + 3.5 * EPOCH_S and network.get_relay(RELAY_ID)["status"] != "ejected":
        time.sleep(1)
    deliveries_per_epoch = publisher.stop_publishing() * SUBSCRIPTION_COUNT * EPOCH_S
    print_audit(network, RELAY_ID)
    status, epoch_count = network.get_relay(RELAY_ID)["status"], (time.time() - launched_at) / EPOCH_S - 0.25
    return status != "ejected", f"relay {RELAY_ID} is {status} after {epoch_count:.1f} epochs of dropping, at {deliveries_per_epoch:.0f} deliveries an epoch"

run_scenario(run)
PYTHON
