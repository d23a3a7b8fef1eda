# Shared set-up for the ledger administration scripts. It follows docs/ledger-administrator.md.
export GOMAXPROCS=${GOMAXPROCS:-2}
STREAMJURY=${STREAMJURY:-$PWD/bin/streamjury}
SCRIPT_DIRECTORY=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
CHECKOUT_DIRECTORY=$PWD
WORK_DIRECTORY=$(mktemp -d)
declare -A NODE_PIDS=()

clean_up() {
  for pid in "${NODE_PIDS[@]}"; do kill -9 "$pid" 2>/dev/null; wait "$pid" 2>/dev/null; done
  cd /
  if [ -n "${KEEP:-}" ]; then echo "kept $WORK_DIRECTORY" >&2; else rm -rf "$WORK_DIRECTORY"; fi
}
trap clean_up EXIT
cd "$WORK_DIRECTORY" || exit 2

fail_setup() { echo "set-up failed: $*"; exit 2; }
run_cli() { "$STREAMJURY" "$@"; }

# create_host ID
create_host() {
  mkdir -p "host$1"
  run_cli key generate "host$1/ledger.key" >/dev/null || fail_setup "key generate"
  run_cli ledger describe --node-key "host$1/ledger.key" --id "$1" \
    --api-address "127.0.0.1:$((7100 + 10 * $1))" --peer-address "127.0.0.1:$((7101 + 10 * $1))" > "host$1/member.json"
  printf 'genesis = "../genesis.json"\nnode_key = "ledger.key"\ndata_directory = "data"\nmonitor_address = "127.0.0.1:%d"\n' \
    $((9401 + 10 * $1)) > "host$1/ledger.toml"
}

# set_members HOST_ID MEMBER_ID...
set_members() {
  local host=$1 list=
  for id in "${@:2}"; do list+="\"../host$id/member.json\","; done
  sed -i '/^members/d' "host$host/ledger.toml"
  echo "members = [${list%,}]" >> "host$host/ledger.toml"
}

# start_node ID [FLAG...]
start_node() { "$STREAMJURY" ledger run -c "host$1/ledger.toml" "${@:2}" 2>> "host$1/log" & NODE_PIDS[$1]=$!; }
# stop_node ID [SIGNAL]
stop_node() { kill -"${2:-TERM}" "${NODE_PIDS[$1]}" 2>/dev/null; wait "${NODE_PIDS[$1]}" 2>/dev/null; unset "NODE_PIDS[$1]"; }

# wait_until TIMEOUT_SECONDS COMMAND...
wait_until() {
  local deadline=$((SECONDS + $1))
  until "${@:2}" >/dev/null 2>&1; do [ $SECONDS -lt $deadline ] || return 1; sleep 0.2; done
}
is_ready() { curl -fs "http://127.0.0.1:$((9401 + 10 * $1))/readyz"; }
wait_for_nodes() { for id in "$@"; do wait_until 40 is_ready "$id" || return 1; done; }

# create_genesis MEMBER_COUNT
create_genesis() {
  local member_flags=()
  for id in $(seq "$1"); do create_host "$id"; member_flags+=(--member "host$id/member.json"); done
  ADMIN=$(run_cli key generate admin.key)
  RECIPIENT=$(run_cli key generate recipient.key)
  run_cli genesis create --name example --admin "$ADMIN" --account "$ADMIN=1000000000000" --epoch "${EPOCH:-10s}" "${member_flags[@]}" \
    >/dev/null || fail_setup "genesis create"
  export STREAMJURY_GENESIS=$PWD/genesis.json STREAMJURY_ADMIN_KEY=$PWD/admin.key
}

# create_network MEMBER_COUNT
create_network() {
  create_genesis "$1"
  run_cli ledger init -c host1/ledger.toml >/dev/null || fail_setup "ledger init"
  for id in $(seq "$1"); do start_node "$id"; done
  wait_for_nodes $(seq "$1") || fail_setup "the nodes did not become ready"
}

# send_transfers COUNT sends COUNT acknowledged transfers of 1000 to RECIPIENT.
send_transfers() {
  for _ in $(seq "$1"); do run_cli account transfer --from admin.key --to "$RECIPIENT" --amount 1000 >/dev/null || return 1; done
}
get_balance() { run_cli account balance "$RECIPIENT" --json "$@" | jq -r .balance; }

# collect_approvals "HOST_ID..." APPROVE_FLAG...
collect_approvals() {
  local list=
  for id in $1; do list+="$(run_cli ledger approve -c "host$id/ledger.toml" "${@:2}"),"; done
  echo "${list%,}"
}

SHIFT_CLOCK=$SCRIPT_DIRECTORY/shift_clock.py
is_control() { [ -n "${CONTROL:-}" ]; }
# run_shifted OFFSET_SECONDS ARGUMENT... runs the unchanged binary with a shifted wall clock.
run_shifted() { python3 "$SHIFT_CLOCK" "$1" "$STREAMJURY" "${@:2}"; }

# start_shifted NAME OFFSET_SECONDS LOG_PATH ARGUMENT... stores the binary's own process ID in NODE_PIDS[NAME].
start_shifted() {
  python3 "$SHIFT_CLOCK" "$2" "$STREAMJURY" "${@:4}" >> "$3" 2>&1 &
  local children_path=/proc/$!/task/$!/children
  wait_until 10 grep -q . "$children_path" || fail_setup "shift_clock.py started no process"
  NODE_PIDS[$1]=$(tr -d ' ' < "$children_path")
}
start_shifted_node() { start_shifted "$1" "$2" "host$1/log" ledger run -c "host$1/ledger.toml"; }
has_exited() { ! kill -0 "$1"; }
# stop_process NAME [SIGNAL] also waits for a process that is not a child of this shell.
stop_process() { local pid=${NODE_PIDS[$1]}; stop_node "$@"; wait_until 30 has_exited "$pid" || fail_setup "process $1 did not exit"; }

# get_status_field FIELD
get_status_field() { run_cli status --json --timeout 5s | jq -r ".$1"; }
# get_metric ID NAME
get_metric() { curl -s "http://127.0.0.1:$((9401 + 10 * $1))/metrics" | awk -v name="$2" '$1 == name { print $2 }'; }
get_leader_id() { run_cli ledger status --json | jq -er '.[] | select(.state == "leader") | .id'; }

# fill_history [-mib COUNT] [-transfers COUNT]
fill_history() {
  [ -x fill_history ] || (cd "$CHECKOUT_DIRECTORY" && go build -o "$WORK_DIRECTORY/fill_history" "$SCRIPT_DIRECTORY/fill_history.go") ||
    fail_setup "build fill_history.go"
  ./fill_history "$@" || fail_setup "fill_history $*"
}

# set_retention ID DURATION follows docs/ledger-administrator.md, Limit the disk.
set_retention() {
  mkdir -p "cold/$(run_cli key show "host$1/ledger.key")"
  printf 'retention = "%s"\ncold_directory = "../cold"\n' "$2" >> "host$1/ledger.toml"
}
has_cold_segment() { compgen -G "host$1/data/history/records.*.cold"; }


# launch_paid_network RELAY_COUNT runs relays that the admin owns, and pays them for one stream of the sponsor acme.
launch_paid_network() {
  SPONSOR=$(run_cli key generate sponsor.key)
  {
    run_cli admin admit acme "$SPONSOR" && run_cli account transfer --from admin.key --to "$SPONSOR" --amount 1000000000 &&
      run_cli sponsor register --sponsor-key sponsor.key --service "$(run_cli key generate service.key)" --issuer 127.0.0.1:7700
  } >/dev/null || fail_setup "sponsor"
  for index in $(seq "$1"); do
    run_cli key generate "relay$index.key" >/dev/null
    run_cli relay join --owner-key admin.key --proof "$(run_cli relay proof --node-key "relay$index.key" --owner "$ADMIN")" \
      --address "127.0.0.1:$((7600 + index))" --stake 100000 --skip-check >/dev/null || fail_setup "relay join"
    "$STREAMJURY" relay run --node-key "relay$index.key" --data-directory "relay$index" --listen-address "127.0.0.1:$((7600 + index))" \
      --monitor-address "127.0.0.1:$((9800 + index))" 2> "relay$index.log" &
    NODE_PIDS[relay$index]=$!
  done
  {
    run_cli stream create prices --sponsor-key sponsor.key --publisher "$(run_cli key generate publisher.key)" --relay-count "$1" \
      --pay-per-epoch 1000 --funding 100000000 && run_cli admin launch
  } >/dev/null || fail_setup "stream create or launch"
}
has_settled() { [ "$(get_status_field epoch)" -gt "$1" ]; }

# get_release COMMIT prints the path of that release's binary: RELEASE_DIRECTORY/COMMIT/bin/streamjury, or else a new build.
get_release() {
  local directory=${RELEASE_DIRECTORY:-$WORK_DIRECTORY}/$1
  if [ ! -x "$directory/bin/streamjury" ]; then
    directory=$WORK_DIRECTORY/$1
    mkdir "$directory" && git -C "$CHECKOUT_DIRECTORY" archive "$1" | tar -x -C "$directory" &&
      (cd "$directory" && go build -trimpath -o bin/ ./cmd/streamjury) || return 1
  fi
  echo "$directory/bin/streamjury"
}
report_fault() { echo "FAULT: $*"; exit 1; }

# hang_volume DIRECTORY covers DIRECTORY with a FUSE mount that never answers, like a hard NFS mount whose server is down.
# It needs the private mount namespace of the script.
hang_volume() {
  HUNG_DIRECTORY=$(realpath "$1")
  mkfifo fuse-ready
  (exec 9<> /dev/fuse && mount -i --no-canonicalize -t fuse -o fd=9,rootmode=40000,user_id=0,group_id=0 hung "$HUNG_DIRECTORY"
    echo $? > fuse-ready; exec sleep 900) &
  NODE_PIDS[fuse]=$!
  [ "$(cat fuse-ready)" = 0 ] && rm fuse-ready || fail_setup "mount a FUSE file system"
}
# release_volume fails the calls that wait, and uncovers the directory.
release_volume() { umount --no-canonicalize -l "$HUNG_DIRECTORY"; stop_node fuse KILL; HUNG_DIRECTORY=; }
trap '[ -z "${HUNG_DIRECTORY:-}" ] || release_volume; clean_up' EXIT

# signal_nodes SIGNAL ID...
signal_nodes() { for id in "${@:2}"; do kill -"$1" "${NODE_PIDS[$id]}"; done; }

# create_cold_history ID... starts three nodes, of which each ID has moved the history's first segment to its cold directory.
create_cold_history() {
  EPOCH=10s create_genesis 3
  for id in "$@"; do set_retention "$id" 10s; done
  run_cli ledger init -c host1/ledger.toml >/dev/null || fail_setup "ledger init"
  for id in 1 2 3; do start_node $id; done
  wait_for_nodes 1 2 3 || fail_setup "the nodes did not become ready"
  fill_history -mib "${HISTORY_MIB:-70}"
  for id in "$@"; do wait_until 60 has_cold_segment "$id" || fail_setup "node $id moved no segment"; done
  send_transfers 3 || fail_setup "transfers"
}
