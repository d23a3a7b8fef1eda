#!/bin/bash
# Expects that a page's receipts burn the pay of a relay that refuses all pages, while one of two issuers has the ledger.
# The page lists and reaches both issuers. The stream's home issuer is cut off from the ledger from epoch 1 to epoch 5.
# CONTROL=1 omits the partition. Needs chromium, and `npm run build` in web/subscriber.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *
from several_issuers import *

EPOCH_S, SUBSCRIPTION_COUNT = 20, 15
ISSUER_GROUP_ID = 5000
PAGE = """<script type="module">
import { Subscription } from "/subscriber.js";
%s.forEach(async (token) => {
  const subscription = await Subscription.open({ issuerUrl: ["http://127.0.0.1:7402", "http://127.0.0.1:7401"], streamName: "scores", token });
  for await (const delivery of subscription);
});
</script>"""

def add_output_rule(table: str, rule: str) -> None:
    subprocess.run(["nft", f"table ip {table} {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"], check=True)

def open_page(network: Network) -> subprocess.Popen[bytes]:
    tokens = [network.run_command("sponsor", "token", "--token-secret", "token.secret", "--withholding-limit", 100000, f"account{index}", "scores")
              for index in range(SUBSCRIPTION_COUNT)]
    os.mkdir(network.get_path("site"))
    shutil.copy("web/subscriber/dist/subscriber.js", network.get_path("site"))
    network.write_file("site/index.html", PAGE % json.dumps(tokens))
    network.start_process("site", "-m", "http.server", "--bind", "127.0.0.1", "--directory", "site", 8000, binary=sys.executable)
    wait_until(lambda: subprocess.run(["curl", "-fs", "--noproxy", "*", "http://127.0.0.1:8000/"], capture_output=True).stdout, 20, "the web server")
    return network.start_process("chromium", "--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking",
                                 "--remote-debugging-port=0", "--user-data-dir=profile", "http://127.0.0.1:8000/", binary="chromium")

def run(network: Network) -> tuple[bool, str]:
    def count_subscriptions() -> int:
        return sum(network.query_json("relay", "statistics", "-c", f"relay{relay_id}.toml")["subscription_count"] for relay_id in range(1, 6))

    network.start_network(epoch_s=EPOCH_S, relay_count=5, has_sentinel=False)
    network.kill_daemons("sponsor1")
    register_issuers(network, 2)
    for index, name in enumerate(["sponsor1", "sponsor2"]):
        network.write_config(name, service_key="service.key", token_secret="token.secret", issuer_listen_address=network.get_address(name, 7300),
                             browser_listen_address=f"127.0.0.1:{7401 + index}")
        network.start_process(name, "sponsor", "run", "-c", f"{name}.toml", "--issuer-index", index, group_id=ISSUER_GROUP_ID if index else None)
        network.wait_until_ready(name)
    for relay_id in range(1, 6):
        name, address = f"relay{relay_id}", f"127.0.0.1:{7500 + relay_id}"
        network.kill_daemons(name)
        network.start_process(name, "relay", "run", "-c", f"{name}.toml", "--browser-listen-address", address)
        network.run_owner_command(relay_id, "update", "--websocket-url", f"ws://{address}/")
        network.wait_until_ready(name)
    network.create_stream("scores", relay_count=5, pay_per_epoch=5 * EPOCH_S * 1000)
    network.start_publisher("scores", messages_per_s=10)
    launch_time = network.launch_network()
    browser = open_page(network)
    wait_until(lambda: count_subscriptions() >= SUBSCRIPTION_COUNT, 0.8 * EPOCH_S, "the page's subscriptions")
    add_output_rule("refusal", "tcp dport 7501 reject with tcp reset")
    sleep_until(launch_time + 0.7 * EPOCH_S)
    add_output_rule("partition", f"meta skgid {ISSUER_GROUP_ID} ip daddr 127.0.1.0/24 {'accept' if IS_CONTROL else 'drop'}")
    sleep_until(launch_time + 4.1 * EPOCH_S)
    subprocess.run(["nft", "delete table ip partition"], check=True)
    sleep_until(launch_time + 5.1 * EPOCH_S)
    browser.terminate()
    print(network.run_command("relay", "earnings", "--owner-key", "owner.key", "--relay-id", 1))
    row = network.get_earnings(1)[2]
    return row["withheld"] < 0.6 * row["pay"], f"receipts withheld {row['withheld']} of the relay's pay of {row['pay']} for epoch 2"

run_scenario(run)
PYTHON
