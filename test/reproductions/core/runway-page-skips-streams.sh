#!/bin/bash
# Expects that the pages of a list that is sorted by runway hold each unchanged stream once.
# Six streams have equal deposits. The two of the first page get a top-up before the second page is read.
# CONTROL=1 tops up only the first stream of that page.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import ssl
from court_network import *

def run(network: Network) -> tuple[bool, str]:
    def list_page(token: str) -> tuple[list[str], str]:
        body = json.dumps({"order": "STREAM_SORT_RUNWAY", "page": {"size": 2, "token": token}}).encode()
        url = f"https://{network.get_address('ledger1', 7100)}/streamjury.v1.LedgerService/ListStreams"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl._create_unverified_context()))
        page = json.load(opener.open(urllib.request.Request(url, body, {"Content-Type": "application/json"}), timeout=20))
        return [stream["settings"]["name"] for stream in page.get("streams", [])], page.get("nextPageToken", "")

    network.start_network(epoch_s=60, relay_count=3, has_sentinel=False)
    for name in "abcdef":
        network.create_stream(name, relay_count=3, pay_per_epoch=60000)
    network.launch_network()
    time.sleep(2)
    names, token = list_page("")
    for name in names[:1] if IS_CONTROL else names:
        network.run_command("stream", "top-up", name, 60000, "--sponsor-key", "sponsor.key")
    time.sleep(3)
    while token:
        page_names, token = list_page(token)
        names += page_names
    return not set("cdef") <= set(names), f"the pages hold {names}, expected each of c to f"

run_scenario(run)
PYTHON
