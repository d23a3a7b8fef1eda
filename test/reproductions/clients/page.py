"""Runs a script in a page of headless Chromium, with the JavaScript package's bundle."""
import http.server
from cluster import *

PAGE_GROUP = 20005
BUNDLE_PATH = os.environ.get("BUNDLE_PATH", os.path.join(ROOT, "web/subscriber/dist/subscriber.js"))


def start_page(cluster, script):
    """script has library, options and printEvent. Returns the list to which its events are appended."""
    events = []
    options = json.dumps({"issuerUrl": BROWSER_URL, "token": open(cluster.directory + "/devnet/token").read()})
    page = """<script type=module>import * as library from "/subscriber.js"; const options = %s, lines = [];
        const printEvent = (event) => lines.push(JSON.stringify({...event, time: Date.now() / 1000}));
        setInterval(() => lines.length && fetch("/", {method: "POST", body: lines.splice(0).join("\\n")}), 300);
        try { %s } catch (error) { printEvent({kind: "thrown", error: String(error)}); }</script>""" % (options, script)

    class PageHandler(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            is_bundle = self.path == "/subscriber.js"
            self.send_response(200)
            self.send_header("Content-Type", "text/javascript" if is_bundle else "text/html")
            self.end_headers()
            self.wfile.write(open(BUNDLE_PATH, "rb").read() if is_bundle else page.encode())

        def do_POST(self):
            events.extend(json.loads(line) for line in self.rfile.read(int(self.headers["Content-Length"])).splitlines())
            self.send_response(204)
            self.end_headers()

    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 8000), PageHandler).serve_forever, daemon=True).start()
    browser = Process(cluster, "chromium", [
        "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server", "--disable-background-networking", "--remote-debugging-port=0",
        "--user-data-dir=" + cluster.directory + "/profile", "http://127.0.0.1:8000/"], group_id=PAGE_GROUP, start_new_session=True)
    atexit.register(os.killpg, browser.popen.pid, signal.SIGKILL)
    return events


def import_streams(cluster, names):
    with open(os.path.join(cluster.directory, "streams.csv"), "w") as output:
        output.write("name,pay_per_epoch,funding\n" + "".join("%s,5,1000\n" % name for name in names))
    cluster.run_command("stream", "import", "streams.csv")
