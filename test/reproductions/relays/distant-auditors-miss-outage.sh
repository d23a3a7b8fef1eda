#!/usr/bin/env bash
# A relay refuses every connection and sends keepalives. Its auditors are 200 ms of round trip away, and the deadline is 500 ms.
# CONTROL=1 shortens the round trip to 100 ms.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'END'
from network import *

EPOCH_S, ROUND_TRIP_S = 60, 0.1 if IS_CONTROL else 0.2


def run(network: RelayNetwork) -> tuple[bool, str]:
    network.start_process("proxy", os.path.join(os.environ["PYTHONPATH"], "delay_proxy.py"), ROUND_TRIP_S, binary=sys.executable)
    rule = f"meta skgid {{ {SPONSOR_GROUP_ID}, {RELAY_GROUP_ID_BASE}-{RELAY_GROUP_ID_BASE + 99} }} tcp dport 7200 dnat to 127.0.0.1:7299"
    subprocess.run(["nft", f"table ip distance {{ chain output {{ type nat hook output priority -100; {rule}; }}; }}"], check=True)
    network.start_audited_network(EPOCH_S, deadline_ms=500)
    network.block_relay_port(1)
    is_ejected, summary = network.judge_relay(1, 3 * EPOCH_S)
    summary += f"; deducted pay: {network.get_relay(1)['deducted_pay']}; cases: {len(network.list_all_cases())}"
    if not is_ejected:
        print("FAULT: after three epochs of refusals " + summary)
    return not is_ejected, summary


run_scenario(run, RelayNetwork)
END
