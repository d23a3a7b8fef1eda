#!/usr/bin/env bash
# The bug is new-service-key-doubles-limit in journal/bugs. CONTROL=1 leaves the trigger out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from cluster import *

WITHHOLDING_LIMIT, SUBSCRIBER_COUNT, SUBSCRIBER_GROUP_ID = 5000, 6, 30000


def run_test():
    cluster = Cluster(epoch="40s")
    cluster.run_command("stream", "create", "quotes", "--pay-per-epoch", 50000, "--funding", 5000000)
    cluster.start_feed("quotes", 0.05)
    url, token = cluster.run_command("stream", "url", "quotes"), cluster.write_token("alice.token", "alice", "quotes", "--withholding-limit", WITHHOLDING_LIMIT)
    subscribers = [cluster.start_subscriber(url, token=token, group_id=SUBSCRIBER_GROUP_ID) for _ in range(SUBSCRIBER_COUNT)]
    wait_until(lambda: all(subscriber.lines for subscriber in subscribers), 20, "first messages")
    relay_id = subscribers[0].lines[-1]["relay_id"]
    cluster.block_connections(SUBSCRIBER_GROUP_ID, get_relay_ports(relay_id))  # The only billed account cannot reach its primary.
    service_key = "devnet/service.key"
    # The receipts of an epoch arrive at random times in the next 10 s, so two attempts make it likely that a restart divides them.
    cluster.run_command("epoch", "wait")
    for attempt in range(2):
        cluster.run_command("epoch", "wait")
        time.sleep(4)
        if not IS_CONTROL:
            service_key = "service-%d.key" % attempt
            cluster.run_command("key", "generate", service_key)
        cluster.register_issuers(0, service_key=service_key)
        cluster.sponsors[0].stop()
        cluster.start_sponsor(service_key=service_key)
    time.sleep(30)
    amounts = [epoch["withheld"] for epoch in json.loads(cluster.run_command("relay", "earnings", "--relay-id", relay_id, "--json"))]
    if not any(amounts):
        raise SetupError("no receipt withheld pay")
    return max(amounts) > WITHHOLDING_LIMIT, "one account with a withholding_limit of %d withheld these amounts in consecutive epochs: %s" % (WITHHOLDING_LIMIT, amounts)


run_scenario(run_test)
EOF
