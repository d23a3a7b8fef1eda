#!/usr/bin/env bash
# A relay moves by the procedure of docs/operator.md to a host behind a NAT without loopback. CONTROL=1 gives the NAT a loopback.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'END'
from nat_network import *


def run(network: NatNetwork) -> tuple[bool, str]:
    network.start_streaming()
    address = network.forward_address("127.0.9.1", 101, IS_CONTROL)
    network.write_config("relay101", node_key="relay1.key", listen_address=network.get_address("relay101", 7200))
    network.start_daemons("relay101")
    network.wait_until_ready("relay101")
    time.sleep(10)
    network.run_owner_command(1, "update", "--address", address)
    time.sleep(2)
    network.daemons["relay1"].terminate()
    time.sleep(3 * EPOCH_S)
    is_broken, state = network.describe_relay()
    if is_broken:
        print(f"FAULT: three epochs after its move the relay is {state}")
    return is_broken, f"three epochs after its move the relay is {state}"


run_scenario(run, NatNetwork)
END
