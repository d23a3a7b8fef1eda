#!/usr/bin/env bash
# Expects that a relay which is stopped for 90 s of a ledger outage of 135 s is not paid for its stop. The publisher restarts in the outage. One node
# returns with a clock that has stood still, which delays the first seal until it is stopped 20 s later. CONTROL=1 leaves that clock right.
PYTHONPATH=$(dirname "$(readlink -f "$0")") PYTHONDONTWRITEBYTECODE=1 exec python3 - <<'END'
import time
from clocks import enable_clock_offsets
from cluster import IS_CONTROL, feed_lines, run_scenario

EPOCH_S, PAY, STOP_S, OUTAGE_S = 20, 100000, 90, 135

def run_outage(c):
    offsets_s = enable_clock_offsets(c)
    c.create_network(f"{EPOCH_S}s")
    c.create_stream("quotes", pay=PAY)
    feed_lines(publisher := c.start_publisher("publisher", "quotes", "--data-directory", "publisher.data"))
    c.launch()
    time.sleep(8)
    for host in c.ledgers:
        c.stop(host)
    time.sleep(2)
    c.stop("relay1")
    stopped_at = time.time()
    publisher.terminate()
    publisher.wait(30)
    feed_lines(c.start_publisher("publisher", "quotes", "--data-directory", "publisher.data"))
    time.sleep(stopped_at + STOP_S - time.time())
    c.start("relay1")
    time.sleep(OUTAGE_S - STOP_S - 2)
    offsets_s["ledger1"] = 0 if IS_CONTROL else -OUTAGE_S
    for host in c.ledgers:
        c.start(host)
    time.sleep(20)
    c.stop("ledger1")
    time.sleep(10 + 2 * EPOCH_S)
    last_epoch = max(epoch["epoch"] for epoch in c.query("epoch", "list"))
    pay = [sum(row["pay"] for row in c.query("relay", "earnings", "--relay-id", relay_id) if row["epoch"] <= last_epoch) for relay_id in (1, 2)]
    unpaid_s = (pay[1] - pay[0]) * 5 * EPOCH_S / PAY
    return unpaid_s < STOP_S - 15, f"relay 1 was stopped for {STOP_S} s, and was paid for {unpaid_s:.0f} s less than relay 2, which got {pay[1] * 5 * EPOCH_S / PAY:.0f} s of {last_epoch * EPOCH_S} s"

run_scenario(run_outage)
END
