#!/usr/bin/env bash
# Expects that a relay which refuses all of its billed subscribers loses an epoch's pay, also if the issuer is down for 0.7 T from
# that epoch's end, and so is back long before the ledger stops taking claims. CONTROL=1 leaves the issuer running. Needs go and nft.
PYTHONPATH=$(dirname "$(readlink -f "$0")") PYTHONDONTWRITEBYTECODE=1 exec python3 - <<'END'
import time
from cluster import IS_CONTROL, SetupError, run_scenario
from load_tool import build_tool, start_tool

EPOCH_S, OUTAGE_S = 30, 21

def run_outage(c):
    build_tool(c)
    c.create_network(f"{EPOCH_S}s")
    url = c.create_stream("quotes")
    start_tool(c, "generator", "generate", "-rate", 5, stdout=c.start_publisher("publisher", "quotes").stdin)
    c.cut("subscribers", ["subscribers"], ["relay1"], "reject")
    start_tool(c, "subscribers", "subscribe", "-url", url, "-secret", "token.secret", "-count", 300, "-withholding-limit", 100000)
    launch_time = int(time.time()) + 6
    c.run_command("admin", "launch", "--admin-key", "admin.key", "--at", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(launch_time)))
    time.sleep(launch_time + 2 * EPOCH_S - 0.3 - time.time())
    if not IS_CONTROL:
        c.stop("issuer1")
        time.sleep(OUTAGE_S)
        c.start("issuer1")
        c.wait_until_ready(["issuer1"])
    time.sleep(launch_time + 4.8 * EPOCH_S - time.time())
    percents = [round(100 * row["withheld"] / row["pay"]) for row in c.query("relay", "earnings", "--relay-id", 1)]
    if min(percents[0], percents[3]) < 75:
        raise SetupError(f"epochs without a fault withheld too little: {percents}")
    return percents[1] < 60, f"relay 1 served no subscriber, and lost {percents} percent of the pay of epochs 1 to 4"

run_scenario(run_outage)
END
