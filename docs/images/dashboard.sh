#!/usr/bin/env bash
# Remakes dashboard.png from the demo. Run it from the repository's root after `make build`. Needs Chromium, and two minutes.
set -euo pipefail
directory=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -r "$directory"' EXIT
bin/streamjury-sim demo --out "$directory/demo" > "$directory/demo.log" &
until grep -qs 'epoch 3 settled' "$directory/demo.log"; do kill -0 $!; sleep 1; done
bin/streamjury dashboard --genesis "$directory/demo/genesis.json" --listen 127.0.0.1:7499 &
case_id=$(sed -n 's/.*case \([0-9]*\): .* is EJECTED.*/\1/p' "$directory/demo.log" | head -n 1)
sleep 2
chromium --headless --no-sandbox --hide-scrollbars --user-data-dir="$directory/chromium" --window-size=1360,1030 \
  --screenshot=docs/images/dashboard.png "http://127.0.0.1:7499/cases/$case_id"
