#!/usr/bin/env bash
# A relay behind a NAT without loopback restarts together with its router, which loses its port forwarding. CONTROL=1 gives the NAT a loopback.
EPOCH_S=60 PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'END'
from nat_network import *


def run(network: NatNetwork) -> tuple[bool, str]:
    network.start_audited_network(EPOCH_S)
    network.kill_daemons("relay1")
    if not IS_CONTROL:
        network.add_output_rules("nat", f"meta skgid {RELAY_GROUP_ID_BASE + 1} ip daddr {network.get_relay_host(1)} tcp dport 7200 reject with tcp reset")
    network.start_daemons("relay1")
    time.sleep(20)
    network.kill_daemons("relay1")
    network.block_relay_port(1)
    network.start_daemons("relay1")
    is_broken, summary = network.judge_relay(1, 3 * EPOCH_S)
    if is_broken:
        print("FAULT: " + summary)
    return is_broken, summary


run_scenario(run, NatNetwork)
END
