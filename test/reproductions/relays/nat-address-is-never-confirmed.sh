#!/usr/bin/env bash
# A running relay gets a new public address, which it cannot dial itself. CONTROL=1 gives the NAT a loopback.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'END'
from nat_network import *


def run(network: NatNetwork) -> tuple[bool, str]:
    network.start_streaming()
    time.sleep(10)
    network.run_owner_command(1, "update", "--address", network.forward_address("127.0.9.1", 1, IS_CONTROL))
    time.sleep(3 * EPOCH_S)
    is_broken, before_restart = network.describe_relay()
    network.kill_daemons("relay1")
    network.start_daemons("relay1")
    time.sleep(2 * EPOCH_S)
    summary = f"three epochs after its update the relay is {before_restart}; two epochs after a restart it is {network.describe_relay()[1]}"
    if is_broken:
        print("FAULT: " + summary)
    return is_broken, summary


run_scenario(run, NatNetwork)
END
