# Shared set-up: a network of separate streamjury processes on loopback, in a temporary directory, as
# docs/ledger-administrator.md builds it. Source it from the root of a built checkout, as root, in a new network and
# mount namespace. KEEP=1 keeps the directory.
export GOMAXPROCS=${GOMAXPROCS:-2}
CHECKOUT_DIRECTORY=$PWD
STREAMJURY=${STREAMJURY:-$PWD/bin/streamjury}
# BINARY is the release that commands and newly started daemons run.
BINARY=$STREAMJURY
WORK_DIRECTORY=$(mktemp -d)
declare -A PROCESS_IDS=()

clean_up() {
  [ "$BASHPID" = $$ ] || return # A child that is signalled before its exec runs this trap too.
  for name in "${!PROCESS_IDS[@]}"; do stop_process "$name" KILL; done
  cd /
  if [ -n "${KEEP:-}" ]; then echo "kept $WORK_DIRECTORY" >&2; else rm -rf "$WORK_DIRECTORY"; fi
}
trap clean_up EXIT
cd "$WORK_DIRECTORY" || exit 2
ip link set lo up

is_control() { [ "${CONTROL:-0}" = 1 ]; }
fail_setup() { echo "set-up failed: $*"; exit 2; }
report_broken() { echo "broken: $*"; exit 1; }
report_held() { echo "held: $*"; exit 0; }
run_cli() { "$BINARY" "$@"; }

# build_first_release sets FIRST_RELEASE, unless the caller has, to the binary of commit 07b094b.
build_first_release() {
  [ -n "${FIRST_RELEASE:-}" ] && return
  mkdir first-release
  git -C "$CHECKOUT_DIRECTORY" archive 07b094b | tar -x -C first-release &&
    (cd first-release && go build -o streamjury ./cmd/streamjury) || fail_setup "build 07b094b"
  FIRST_RELEASE=$PWD/first-release/streamjury
}

# start_process NAME ARGUMENT... appends the output to NAME.log.
start_process() { "$BINARY" "${@:2}" >> "$1.log" 2>&1 & PROCESS_IDS[$1]=$!; }
# stop_process NAME [SIGNAL]
stop_process() { kill -"${2:-TERM}" "${PROCESS_IDS[$1]}" 2>/dev/null; wait "${PROCESS_IDS[$1]}" 2>/dev/null; unset "PROCESS_IDS[$1]"; }

# wait_until TIMEOUT_SECONDS COMMAND...
wait_until() {
  local deadline=$((SECONDS + $1))
  until "${@:2}" >/dev/null 2>&1; do [ $SECONDS -lt $deadline ] || return 1; sleep 0.2; done
}

# create_host ID
create_host() {
  mkdir -p "host$1"
  run_cli key generate "host$1/ledger.key" >/dev/null || fail_setup "key generate"
  run_cli ledger describe --node-key "host$1/ledger.key" --id "$1" \
    --api-address "127.0.0.1:$((7000 + 10 * $1))" --peer-address "127.0.0.1:$((7001 + 10 * $1))" > "host$1/member.json"
  printf 'genesis = "../genesis.json"\nnode_key = "ledger.key"\ndata_directory = "data"\nmonitor_address = "127.0.0.1:%d"\n' \
    $((9400 + $1)) > "host$1/ledger.toml"
}
# set_members HOST_ID MEMBER_ID...
set_members() {
  local id list=
  for id in "${@:2}"; do list+="\"../host$id/member.json\","; done
  sed -i '/^members/d' "host$1/ledger.toml"
  echo "members = [${list%,}]" >> "host$1/ledger.toml"
}
# start_node ID [FLAG...]
start_node() { start_process "node$1" ledger run -c "host$1/ledger.toml" "${@:2}"; }
stop_node() { stop_process "node$1" "${@:2}"; }
is_node_ready() { curl -fs "http://127.0.0.1:$((9400 + $1))/readyz"; }
wait_for_nodes() { local id; for id in "$@"; do wait_until 40 is_node_ready "$id" || return 1; done; }

# create_network MEMBER_COUNT uses an epoch of EPOCH_SECONDS, 10 by default.
create_network() {
  local id member_flags=()
  for id in $(seq "$1"); do create_host "$id"; member_flags+=(--member "host$id/member.json"); done
  ADMIN=$(run_cli key generate admin.key)
  RECIPIENT=$("$STREAMJURY" key generate recipient.key)
  run_cli genesis create --name example --admin "$ADMIN" --account "$ADMIN=1000000000000" --epoch "${EPOCH_SECONDS:-10}s" \
    "${member_flags[@]}" >/dev/null || fail_setup "genesis create"
  export STREAMJURY_GENESIS=$PWD/genesis.json STREAMJURY_ADMIN_KEY=$PWD/admin.key
  if [ "$BINARY" != "${FIRST_RELEASE:-}" ]; then run_cli ledger init -c host1/ledger.toml >/dev/null || fail_setup "ledger init"; fi
  for id in $(seq "$1"); do start_node "$id"; done
  wait_for_nodes $(seq "$1") || fail_setup "the nodes did not become ready"
}

# send_transfers COUNT sends COUNT acknowledged transfers of 1000 to RECIPIENT.
send_transfers() {
  for _ in $(seq "$1"); do run_cli account transfer --from admin.key --to "$RECIPIENT" --amount 1000 "${@:2}" >/dev/null || return 1; done
}
get_balance() { run_cli account balance "$RECIPIENT" --json "$@" | jq -r .balance; }
get_status_field() { run_cli status --json --timeout 5s | jq -r ".$1"; }
# is_status_at_least FIELD VALUE
is_status_at_least() { [ "$(get_status_field "$1")" -ge "$2" ]; }

# collect_approvals "HOST_ID..." APPROVE_FLAG...
collect_approvals() {
  local id list=
  for id in $1; do list+="$(run_cli ledger approve -c "host$id/ledger.toml" "${@:2}"),"; done
  echo "${list%,}"
}

start_relay() {
  start_process "relay$1" relay run --node-key "relay$1.key" --data-directory "relay$1.data" \
    --listen-address "127.0.0.1:$((7200 + $1))" --monitor-address "127.0.0.1:$((9500 + $1))"
}
# join_relay INDEX [STAKE] funds ownerINDEX.key and bonds STAKE, 100,000 by default.
join_relay() {
  local owner
  owner=$(run_cli key show "owner$1.key")
  run_cli account transfer --from admin.key --to "$owner" --amount 2000000 >/dev/null &&
    run_cli relay join --owner-key "owner$1.key" --proof "$(run_cli relay proof --node-key "relay$1.key" --owner "$owner")" \
      --address "127.0.0.1:$((7200 + $1))" --stake "${2:-100000}" >/dev/null || fail_setup "relay join $1"
}
# add_relay INDEX [STAKE] generates the keys, joins and starts the daemon.
add_relay() {
  run_cli key generate "owner$1.key" >/dev/null
  run_cli key generate "relay$1.key" >/dev/null
  join_relay "$@"
  start_relay "$1"
}

run_as_sponsor() { run_cli -c sponsor.toml "$@"; }
register_services() {
  run_as_sponsor sponsor register --service "$(run_cli key show service.key)" --issuer 127.0.0.1:7300 --sentinel 127.0.0.1:7301 >/dev/null
}
start_sponsor_daemon() {
  start_process sponsor sponsor run --service-key service.key --token-secret token.secret --data-directory sponsor.data \
    --issuer-listen-address 127.0.0.1:7300 --sentinel-listen-address 127.0.0.1:7301 --monitor-address 127.0.0.1:9600
}
# add_sponsor admits and funds "acme", starts its issuer and sentinel, and writes alice.token.
add_sponsor() {
  SPONSOR=$(run_cli key generate sponsor.key)
  run_cli key generate publisher.key >/dev/null
  run_cli key generate service.key >/dev/null
  run_cli sponsor generate-secret token.secret
  run_cli sponsor token alice '*' --token-secret token.secret > alice.token
  printf 'sponsor_key = "sponsor.key"\npublisher_key = "publisher.key"\n' > sponsor.toml
  run_cli admin admit acme "$SPONSOR" >/dev/null && run_cli account transfer --from admin.key --to "$SPONSOR" --amount 1000000000 >/dev/null &&
    register_services || fail_setup "admit and register the sponsor"
  start_sponsor_daemon
  wait_until 20 curl -fs http://127.0.0.1:9600/readyz || fail_setup "the sponsor's daemon did not become ready"
}
launch_network() {
  run_cli admin launch --at "$(date -u -d '+3 seconds' +%FT%TZ)" >/dev/null || fail_setup "admin launch"
  wait_until 20 is_status_at_least epoch 1 || fail_setup "epoch 1 did not begin"
}

# generate_lines PREFIX RATE prints RATE numbered lines a second for at most 20 minutes. RATE is a multiple of 20.
generate_lines() {
  python3 -c 'import sys, time
line_count = int(sys.argv[2]) // 20
for batch in range(24000):
    print("\n".join(f"{sys.argv[1]} {batch * line_count + index}" for index in range(line_count)), flush=True)
    time.sleep(0.05)' "$1" "$2" 2>/dev/null
}
# start_publisher STREAM RATE
start_publisher() {
  "$BINARY" publish "$1" --publisher-key publisher.key --data-directory "publisher-$1.data" \
    < <(generate_lines "$1" "$2") >> "publisher-$1.log" 2>&1 &
  PROCESS_IDS[publisher-$1]=$!
}
# start_subscriber NAME STREAM appends the messages to NAME.out.
start_subscriber() {
  "$BINARY" subscribe "$2" --sponsor acme --token-file alice.token >> "$1.out" 2>> "$1.log" &
  PROCESS_IDS[$1]=$!
}
