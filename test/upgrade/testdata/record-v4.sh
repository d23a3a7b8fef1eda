#!/usr/bin/env bash
# Shows how devnet-v4.tar.gz and ledger-v4.tar.gz were written, with the fourth release's streamjury on the PATH.
# Never replace them. Their keys are public, and belong to no real network.
set -euo pipefail
output_directory=$PWD
cd "$(mktemp -d)"

# Stores the output of a command in expected/, under the command's own words.
record_output() { mkdir -p expected && streamjury --json "$@" > "expected/$*"; }

record_ledger() {
  account=$(streamjury key generate account.key)
  streamjury account transfer --from admin.key --to "$account" --amount 5000
  streamjury epoch wait && streamjury epoch wait
  record_output account balance "$account"
  record_output epoch show 2
  streamjury export --out first.export
  streamjury ledger backup --out first.backup
  record_output verify first.export
}

write_archive() {
  date +%s > stopped_at
  tar --owner=0 --group=0 --exclude='./*.log' --no-wildcards-match-slash -czf "$output_directory/$1" .
}

# A devnet with a paid stream, stopped by SIGTERM.
mkdir devnet && cd devnet
streamjury devnet --directory . --devnet-host 127.83.74.7 --devnet-epoch 5s > output.log &
devnet_pid=$!
until grep -q 'is ready' output.log; do sleep 0.2; done
export STREAMJURY_CONFIG=streamjury.toml
streamjury stream create clock --pay-per-epoch 500 --funding 100000
while sleep 0.1; do date; done | streamjury publish clock &
publisher_pid=$!
streamjury subscribe clock --count 1 --json --cursor-file cursors.json > message.json
record_ledger
streamjury payment prove 2 --relay "$(streamjury --json epoch show 2 | jq '.[0].relay_id')" --out payment.proof
record_output verify payment.proof
kill $publisher_pid && sleep 1 && kill $devnet_pid && wait $devnet_pid
write_archive devnet-v4.tar.gz
unset STREAMJURY_CONFIG

# A ledger whose member 4 has replaced member 3, stopped by SIGKILL.
mkdir ../ledger && cd ../ledger
export STREAMJURY_GENESIS=genesis.json STREAMJURY_ADMIN_KEY=admin.key
host=127.83.74.8 node_pids=()
start_node() {
  streamjury ledger run --node-key "$1.key" --data-directory "data$1" --monitor-address "$host:71${1}2" 2> "$1.log" &
  node_pids+=($!)
}
for id in 1 2 3 4; do
  streamjury key generate $id.key
  streamjury ledger describe --node-key $id.key --id $id --api-address $host:71${id}0 --peer-address $host:71${id}1 > $id.json
done
admin=$(streamjury key generate admin.key)
streamjury genesis create --name recorded --epoch 3s --admin "$admin" --account "$admin=1000000" --member 1.json,2.json,3.json
streamjury ledger init --data-directory data1
for id in 1 2 3; do start_node $id; done
streamjury admin launch
STREAMJURY_MEMBERS=1.json,2.json,4.json start_node 4
approve() { streamjury ledger approve --node-key "$1.key" --add 4.json --remove 3; }
streamjury admin add-member 4.json --replace 3 --approvals "$(approve 1),$(approve 2)"
until grep -q ConfChangeRemoveNode 1.log; do sleep 0.2; done
record_ledger
kill -KILL "${node_pids[@]}" && sleep 1
write_archive ledger-v4.tar.gz
