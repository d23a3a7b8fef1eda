#!/usr/bin/env bash
# Expects that a relay which refuses all of its billed subscribers loses most of an epoch's pay, also if the counter is down from
# 0.2 T to 0.35 T after that epoch's end, while a second issuer counts. CONTROL=1 leaves the counter running. Needs go and nft.
PYTHONPATH=$(dirname "$(readlink -f "$0")") PYTHONDONTWRITEBYTECODE=1 exec python3 - <<'END'
import signal, time
from cluster import IS_CONTROL, SetupError, run_scenario
from load_tool import build_tool, start_tool

EPOCH_S = 40

def run_restart(c):
    build_tool(c)
    c.create_network(f"{EPOCH_S}s", issuer_count=2)
    url = c.create_stream("quotes")
    start_tool(c, "generator", "generate", "-rate", 5, stdout=c.start_publisher("publisher", "quotes").stdin)
    c.cut("subscribers", ["subscribers"], ["relay1"], "reject")
    start_tool(c, "subscribers", "subscribe", "-url", url, "-secret", "token.secret", "-count", 300, "-withholding-limit", 100000)
    launch_time = int(time.time()) + 6
    c.run_command("admin", "launch", "--admin-key", "admin.key", "--at", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(launch_time)))
    sleep_until = lambda epoch_count: time.sleep(max(0, launch_time + epoch_count * EPOCH_S - time.time()))
    if not IS_CONTROL:
        sleep_until(2.2)
        c.stop("issuer1", signal.SIGTERM)
        sleep_until(2.35)
        c.start("issuer1")
        c.wait_until_ready(["issuer1"])
    sleep_until(3.3)
    percents = [round(100 * row["withheld"] / row["pay"]) for row in c.query("relay", "earnings", "--relay-id", 1)]
    if percents[0] < 75:
        raise SetupError(f"the epoch without a fault withheld too little: {percents}")
    return percents[1] < 55, f"relay 1 served no subscriber, and lost {percents[:2]} percent of the pay of epochs 1 and 2"

run_scenario(run_restart)
END
