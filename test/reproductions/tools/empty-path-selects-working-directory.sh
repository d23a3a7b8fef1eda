#!/usr/bin/env bash
# A node restarts with STREAMJURY_DATA_DIRECTORY set but empty, as a template leaves an undefined variable, and an
# issuer starts with previous_token_secret = "". CONTROL=1 leaves both out.
source "$(dirname "$0")/lib.sh"
create_network 3
add_sponsor
stop_process sponsor
stop_node 3
mkdir working-directory
printf 'service_key = "service.key"\ntoken_secret = "token.secret"\ndata_directory = "sponsor.data"\n' > issuer.toml
is_control || echo 'previous_token_secret = ""' >> issuer.toml
start_process sponsor sponsor run -c issuer.toml --issuer-listen-address 127.0.0.1:7300 --monitor-address 127.0.0.1:9600
is_control || export STREAMJURY_DATA_DIRECTORY=
(cd working-directory && timeout 4 "$BINARY" ledger run -c ../host3/ledger.toml 2> ../node3.log)
problems=
[ -z "$(ls working-directory)" ] || problems+="the node wrote $(ls working-directory | xargs) to its working directory; "
grep -q 'is a directory' sponsor.log && problems+=$(tail -n 1 sponsor.log)
[ -z "$problems" ] || report_broken "$problems"
report_held "no empty path selected the working directory"
