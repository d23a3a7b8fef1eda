#!/usr/bin/env bash
# Expects that a relay which skips 20% of its batches is ejected within three epochs (checked for four) while the sponsor's issuer is down.
# The sentinel, a separate daemon, the publisher and all subscriptions keep running. CONTROL=1 leaves the issuer running. Needs go and nft.
PYTHONPATH=$(dirname "$(readlink -f "$0")") PYTHONDONTWRITEBYTECODE=1 exec python3 - <<'END'
import time
from cluster import IS_CONTROL, SetupError, run_scenario, wait_until
from load_tool import build_tool, start_tool

EPOCH_S, RELAY_COUNT = 30, 14

def run_case(c):
    build_tool(c)
    c.create_network(f"{EPOCH_S}s", 3, RELAY_COUNT)
    c.stop("issuer1")
    with open(c.get_path("issuer1.toml")) as file:
        lines = file.read().splitlines(True)
    c.write_file("issuer1.toml", "".join(line for line in lines if not line.startswith("sentinel_")))
    c.write_file("isentinel.toml", "".join(line for line in lines if not line.startswith(("issuer_", "monitor_", "data_")))
                 + f'data_directory = "sentinel.data"\nmonitor_address = "{c.get_address("isentinel", 9400)}"\n')
    c.start("issuer1")
    c.start("isentinel")
    c.wait_until_ready(["issuer1", "isentinel"])
    c.stop("relay1")
    start_tool(c, "relay1", "drop", "-genesis", "genesis.json", "-key", "relay1.key", "-address", c.get_address("relay1", 7200), "-percent-file", "percent")
    url = c.create_stream("quotes", relay_count=RELAY_COUNT, pay=10000 * RELAY_COUNT)
    c.launch()
    start_tool(c, "generator", "generate", "-rate", 25, "-interval", "10ms", stdout=c.start_publisher("publisher", "quotes").stdin)
    start_tool(c, "subscribers", "subscribe", "-url", url, "-secret", "token.secret", "-count", 380, stdout=open(c.get_path("subscribers.out"), "w"))
    time.sleep(EPOCH_S + 5)
    if "too little traffic" in c.query("status")["audit_warning"]:
        raise SetupError("status warns of too little traffic")
    show_relay = lambda: time.sleep(0.3) or c.query("relay", "show", "--relay-id", 1)
    c.write_file("percent", "20")
    if not IS_CONTROL:
        c.stop("issuer1")
    started_at = time.time()
    wait_until(lambda: show_relay()["status"] == "ejected", 4 * EPOCH_S)
    relay, cases = show_relay(), [(case["charge"], case["verdict"]) for case in c.query("case", "list", "--closed")]
    with open(c.get_path("subscribers.out")) as file:
        last_line = file.read().splitlines()[-1]
    if "subscriptions 380" not in last_line or not c.is_ready("isentinel"):
        raise SetupError(f"the subscribers or the sentinel have stopped: {last_line}")
    pay = [row["amount"] for row in c.query("relay", "earnings", "--relay-id", 1)]
    return relay["status"] != "ejected", (f"after {(time.time() - started_at) / EPOCH_S:.1f} epochs of skips relay 1 is {relay['status']}; its epochs paid {pay} of 10000; "
                                          f"closed cases {cases}; open case {relay['open_case_id']}; subscribers: {last_line}")

run_scenario(run_case)
END
