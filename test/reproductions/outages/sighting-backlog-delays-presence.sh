#!/usr/bin/env bash
# Expects that running relays are present, and paid in full, after three ledger nodes that are 300 ms apart have been cut off
# from one another for 100 s. Relays and publisher reach every node throughout. CONTROL=1 leaves the distance out. Needs go and nft.
PYTHONPATH=$(dirname "$(readlink -f "$0")") PYTHONDONTWRITEBYTECODE=1 exec python3 - <<'END'
import os, time
from cluster import IS_CONTROL, SetupError, Subscriber, feed_lines, run_scenario, wait_until
from distance import add_distances

EPOCH_S, PAY, PARTITION_S, ROUND_TRIP_MS = 20, 100000, int(os.environ.get("PARTITION_S", 100)), 0 if IS_CONTROL else int(os.environ.get("ROUND_TRIP_MS", 300))

def run_partition(c):
    c.create_network(f"{EPOCH_S}s")
    url = c.create_stream("quotes", pay=PAY)
    add_distances(c, {host: site for site, host in enumerate(c.ledgers)}, [[ROUND_TRIP_MS * (a != b) for b in range(3)] for a in range(3)], ports=(7101,))
    for host in c.ledgers:  # Only new connections are delayed.
        c.stop(host)
    for host in c.ledgers:
        c.start(host)
    c.wait_until_ready(c.ledgers)
    subscriber, sent = Subscriber(c, "subscriber", url), feed_lines(c.start_publisher("publisher", "quotes"))
    are_present = lambda: not any(relay["absent"] or relay["status"] != "active" for relay in c.query("relay", "list"))
    wait_until(are_present, 30, "the presence of all relays")
    c.launch()
    time.sleep(15)
    if not are_present():
        raise SetupError("a relay is absent before the partition")
    c.cut("ledger", c.ledgers, c.ledgers, "reject")
    time.sleep(PARTITION_S)
    c.heal("ledger")
    healed_at, statuses = time.time(), set()
    time.sleep(25)
    c.run_command("stream", "create", "new", "--pay-per-epoch", 1, "--funding", 100, "--sponsor-key", "sponsor.key", "--publisher", c.keys["publisher"])
    time.sleep(5)
    new_relay_count = len(c.list_stream_relays("new"))
    wait_until(lambda: statuses.update(relay["status"] for relay in c.query("relay", "list")) or are_present() or time.sleep(1), 400)
    absence_s = time.time() - healed_at
    for _ in range(3):
        c.run_command("epoch", "wait", "--timeout", f"{3 * EPOCH_S}s")
    amounts = [epoch["total_paid"] for epoch in c.query("epoch", "list")]
    unpaid_s = (len(amounts) * PAY - sum(amounts)) * EPOCH_S / PAY
    return unpaid_s > 3 or absence_s > 3 * EPOCH_S, (f"the wait for the presence of all relays ended {absence_s:.0f} s after the partition (first query at 30 s), with statuses {sorted(statuses)}; "
                          f"a stream created after 25 s got {new_relay_count} relays in 5 s; {unpaid_s:.1f} s are unpaid; "
                          f"the epochs paid {amounts} of {PAY} each; {len(subscriber.list_messages())} of {len(sent)} lines arrived")

run_scenario(run_partition)
END
