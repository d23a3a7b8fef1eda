#!/usr/bin/env bash
# Expects that a page that pins the key of a stream's URL refuses a service key that was replaced before the URL was printed. The page asks an
# issuer that still has that key. With CONTROL=1 it pins the new service key. Needs Chromium, and `npm ci` in web/subscriber.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import http.server, re
from cluster import *

LEDGER_PORTS = range(7404, 7410)
PAGE = """<script type="module">
import { Subscription } from "./subscriber.js";
const body = await Subscription.open(%s).then(() => "opened", (error) => error.reason ?? error.message);
fetch("/", { method: "POST", body });
</script>"""

def open_subscription(cluster: Cluster, options: dict[str, object]) -> str:
    """Returns "opened", the reason of an AccessError, or the message of another error."""
    bundle = subprocess.check_output(["node_modules/.bin/esbuild", "src/index.ts", "--bundle", "--format=esm"], cwd="web/subscriber")
    results: list[str] = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            is_script = self.path.endswith(".js")
            self.send_response(200)
            self.send_header("Content-Type", "text/javascript" if is_script else "text/html")
            self.end_headers()
            self.wfile.write(bundle if is_script else (PAGE % json.dumps(options)).encode())

        def log_message(self, *_: object) -> None:
            pass

        def do_POST(self) -> None:
            results.append(self.rfile.read(int(self.headers["Content-Length"])).decode())

    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 8000), Handler).serve_forever, daemon=True).start()
    browser = Process(cluster, "chromium", [
        os.environ.get("CHROMIUM", "chromium"), "--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server", "--disable-background-networking",
        "--disable-component-update", "--disable-dev-shm-usage", "--remote-debugging-port=0", "--user-data-dir=" + os.path.join(cluster.directory, "chromium"),
        "http://127.0.0.1:8000/"], start_new_session=True)
    atexit.register(os.killpg, browser.popen.pid, signal.SIGKILL)
    wait_until(lambda: results, 60, "result of Subscription.open")
    return results[0]

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(sponsor_flags=["--browser-listen-address", "127.0.0.1:7402"])
    cluster.create_stream("scores")
    time.sleep(2)
    cluster.block_connections(cluster.sponsor.group_id, LEDGER_PORTS)
    service_key = cluster.run_command("key", "generate", "next-service.key")
    cluster.run_command("sponsor", "register", "--service", service_key, "--issuer", "127.0.0.1:7401")
    url = cluster.run_command("stream", "url", "scores")
    subscriber = cluster.start_subscriber(url)
    wait_until(lambda: "untrusted issuer" in subscriber.read_log(), 30, "refusal of the issuer by the subscribe command")
    result = open_subscription(cluster, {
        "issuerUrl": "http://127.0.0.1:7402", "streamName": "scores", "token": cluster.run_command("sponsor", "token", "alice", "scores"),
        "pinnedKey": service_key if IS_CONTROL else re.findall("//([0-9a-fA-F]{64})", url)[0], "openTimeoutMs": 8000})
    if result not in ("untrusted", "opened") and "relay" not in result:
        raise SetupError("the page got no answer from the issuer: " + result)
    return result != "untrusted", "the result of Subscription.open is: " + result

run_scenario(check_promise)
PYTHON
