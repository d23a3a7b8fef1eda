#!/usr/bin/env bash
# Expects that a stream pays for a partition of seven epochs between the ledger and the publisher together with two relays that hold
# 80% of the stake. CONTROL=1 divides that stake among three relays.
PYTHONPATH=$(dirname "$(readlink -f "$0")") PYTHONDONTWRITEBYTECODE=1 exec python3 - <<'END'
import time
from cluster import IS_CONTROL, feed_lines, run_scenario, wait_until

EPOCH_S, PAY, LARGE_STAKE = 10, 560000, 2000000

def run_partition(c):
    c.create_network(f"{EPOCH_S}s")
    large_relays = ["relay6", "relay7", "relay8"][:3 if IS_CONTROL else 2]
    for host in large_relays:
        c.relays.append(host)
        c.create_disk(host)
        c.run_command("relay", "join", "--owner-key", "owner.key", "--proof", c.configure_relay(host, host), "--address", c.get_address(host, 7200),
                      "--stake", LARGE_STAKE // len(large_relays), "--websocket-url", f"ws://{c.get_address(host, 7201)}", "--skip-check")
        c.start(host)
    c.wait_until_ready(large_relays)
    wait_until(lambda: not any(relay["absent"] for relay in c.query("relay", "list")), 60, "the presence of all relays")
    c.create_stream("quotes", relay_count=len(c.relays), pay=PAY)
    feed_lines(c.start_publisher("publisher", "quotes"))
    c.launch()
    time.sleep(5)
    c.cut("ledger", c.ledgers, large_relays + ["publisher"], "reject")
    time.sleep(7 * EPOCH_S)
    c.heal("ledger")
    for _ in range(3):
        c.run_command("epoch", "wait", "--timeout", f"{3 * EPOCH_S}s")
    earnings = c.query("relay", "earnings", "--relay-id", 6)
    paid_s = sum(earning["pay"] for earning in earnings) * len(c.relays) * EPOCH_S / PAY
    return paid_s < len(earnings) * EPOCH_S - 3, f"relay 6 ran throughout, and was paid for {paid_s:.1f} s of {len(earnings) * EPOCH_S} s"

run_scenario(run_partition)
END
