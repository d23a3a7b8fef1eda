#!/usr/bin/env bash
# Expects that 64 GETs of 64 streams, which read nothing, keep a gateway below 600 MiB, twice its target. CONTROL=1 has one GET. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def run_check():
    cluster, names = Cluster(), ["eq/%d" % index for index in range(64)]
    with open(os.path.join(cluster.directory, "streams.csv"), "w") as table:
        table.write("name,pay_per_epoch,funding\n" + "".join(name + ",500,100000\n" for name in names))
    cluster.run_command("stream", "import", "streams.csv")
    vendor = cluster.start_publishing_gateway(1, "eq/*").wait_for_ready()
    gateway = cluster.start_subscribing_gateway(2, cluster.run_command("stream", "url", "eq/*")).wait_for_ready().wait_for_subscriptions(len(names))
    responses = []
    for _ in range(1 if IS_CONTROL else 64):
        connection = http.client.HTTPConnection("127.0.0.1", gateway.http_port, timeout=60)
        connection.request("GET", "/streams/eq/*")
        responses.append((connection, connection.getresponse()))
        for _ in names:
            while responses[-1][1].readline() not in (b"event: subscribed\n", b""):
                pass
    client = NatsClient(vendor.nats_port)
    for _ in range(64):
        for name in names:
            client.publish_message("streamjury.in." + name.replace("/", "."), b"x" * 16000)
        time.sleep(0.05)
    wait_until(lambda: gateway.read_metric("streamjury_gateway_slow_http_clients_total") >= len(responses), 120, "the disconnection of the GETs")
    with open("/proc/%d/status" % gateway.popen.pid) as status:
        peak_mib = next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) // 1024
    return peak_mib > 600, "the peak is %d MiB with %d slow GETs" % (peak_mib, len(responses))

run_scenario(run_check)
PYTHON
