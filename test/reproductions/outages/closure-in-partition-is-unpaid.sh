#!/usr/bin/env bash
# Expects that a stream pays for the five epochs that its relays served in a partition from the ledger, if the sponsor then closes it and the
# partition lasts four more epochs. CONTROL=1 keeps a second, idle stream open.
PYTHONPATH=$(dirname "$(readlink -f "$0")") PYTHONDONTWRITEBYTECODE=1 exec python3 - <<'END'
import time
from cluster import IS_CONTROL, SetupError, Subscriber, feed_lines, run_scenario

EPOCH_S, PAY = 10, 500000

def run_partition(c):
    c.create_network(f"{EPOCH_S}s")
    url = c.create_stream("quotes", pay=PAY)
    if IS_CONTROL:
        c.generate_key("idle")
        c.create_stream("idle", pay=5, key="idle")
    subscriber, sent_times = Subscriber(c, "subscriber", url), feed_lines(c.start_publisher("publisher", "quotes", "--data-directory", "publisher.data"))
    c.launch()
    time.sleep(5)
    c.cut("ledger", c.ledgers, c.relays + c.issuers + ["publisher"], "reject")
    time.sleep(5 * EPOCH_S)
    if len(subscriber.list_messages()) < len(sent_times) - 10:
        raise SetupError("the stream did not flow in the partition")
    c.run_command("stream", "close", "quotes", "--sponsor-key", "sponsor.key")
    time.sleep(4 * EPOCH_S)
    c.heal("ledger")
    for _ in range(4):
        c.run_command("epoch", "wait", "--timeout", f"{4 * EPOCH_S}s")
    paid_s = sum(epoch["total_paid"] for epoch in c.query("epoch", "list")) * EPOCH_S / PAY
    return paid_s < 4.5 * EPOCH_S, f"the stream was open and served for at least {5 * EPOCH_S} s, and paid for {paid_s:.1f} s"

run_scenario(run_partition)
END
