#!/bin/bash
# Expects that a reboot during a ledger outage costs a relay at most its pay for that time. A host that is down answers
# no packet. Ten of 21 relays are down for 3.5 s to 10 s. CONTROL=1 lets their hosts refuse the connections instead.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

import socket

EPOCH_S = 24
DOWNTIMES_S = {relay_id: 2.8 + 0.7 * relay_id for relay_id in range(1, 11)}

def is_listening(address: str) -> bool:
    host, port = address.split(":")
    with socket.socket() as connection:
        return connection.connect_ex((host, int(port))) == 0

def run(network: Network) -> tuple[bool, str]:
    network.start_network(epoch_s=EPOCH_S, relay_count=21, has_sentinel=False)
    network.create_stream("scores", relay_count=21, pay_per_epoch=21 * EPOCH_S * 1000)  # 1 for each millisecond.
    network.start_publisher("scores", messages_per_s=20)
    launch_time = network.launch_network()
    time.sleep(3)
    network.kill_daemons(*LEDGER_NODES)
    time.sleep(1)
    for relay_id in () if IS_CONTROL else DOWNTIMES_S:
        rule = f"ip daddr 127.0.2.{relay_id} tcp dport 7200 drop; ip saddr 127.0.2.{relay_id} tcp sport 7200 drop"
        subprocess.run(["nft", f"table ip relay{relay_id} {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"], check=True)
    killed_at, downtimes_ms = time.time(), {21: 0}
    network.kill_daemons(*[f"relay{relay_id}" for relay_id in DOWNTIMES_S])
    for relay_id, downtime_s in DOWNTIMES_S.items():
        name = f"relay{relay_id}"
        sleep_until(killed_at + downtime_s)
        if not IS_CONTROL:
            subprocess.run(["nft", f"delete table ip {name}"], check=True)
        network.start_daemons(name)
        wait_until(lambda: is_listening(network.get_address(name, 7200)), 10, f"the port of {name}")
        downtimes_ms[relay_id] = round(1000 * (time.time() - killed_at))
    time.sleep(7)
    network.start_daemons(*LEDGER_NODES)
    sleep_until(launch_time + 2 * EPOCH_S + 1)
    losses_ms = {relay_id: 2000 * EPOCH_S - sum(row["pay"] for row in network.get_earnings(relay_id).values()) for relay_id in downtimes_ms}
    return any(losses_ms[relay_id] > downtimes_ms[relay_id] + 1000 for relay_id in losses_ms), f"relays were down for {downtimes_ms} ms and unpaid for {losses_ms} ms"

run_scenario(run)
PYTHON
