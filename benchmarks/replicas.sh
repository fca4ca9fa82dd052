#!/usr/bin/env bash
# Measures what five local nodes do with a slow replica, a heavy batch load or a large commit.
#
#   replicas.sh slow [ROUNDS] [SECONDS]    default 3 10: write p99 on four nodes while the fifth is
#                                          healthy, or has a slow disk, CPU or network, in turns
#   replicas.sh batch [SECONDS]            default 600: fails if the load causes an election
#   replicas.sh commit [ROWS] [WRITERS]    default 1000000 1: the write outage when the coordinator is
#                                          killed just after WRITERS transactions commit ROWS in all
#
# RATE (15000), SHIPMENTS (200000), SERVER_OPTIONS (none) and SQL_PORT (5441) change the set-up.
set -euo pipefail
root=$(dirname "$(readlink -f "$0")")/..
quorate=$root/bin/quorate
rate=${RATE:-15000} shipment_count=${SHIPMENTS:-200000} first_port=${SQL_PORT:-5441}
[[ ${1:-} =~ ^(slow|batch|commit)$ ]] || { echo "usage: replicas.sh slow [ROUNDS] [SECONDS] | batch [SECONDS] | commit [ROWS] [WRITERS]" >&2; exit 2; }
directory=$(realpath "$(mktemp -d)")
declare -a node_pids
read -ra server_options <<<"${SERVER_OPTIONS:-}"

stop_cluster() {
    (($? == 0)) || tail -n 5 "$directory"/node*.log >&2 || true
    kill -KILL "${node_pids[@]}" 2>/dev/null || true
    sleep 1
    rm -rf "$directory"
}
trap stop_cluster EXIT

get_address() { echo "127.0.0.1:$((first_port + $1 - 1))"; }
list_addresses() { for node; do get_address "$node"; done | paste -sd,; }
get_status_field() {
    curl -s "http://127.0.0.1:$((first_port + 199 + $1))/status" | grep -oE "\"$2\" *: *[0-9a-z]+" | grep -oE '[0-9a-z]+$' || true
}
run_sql() { psql -X -q -v ON_ERROR_STOP=1 -h 127.0.0.1 -p "$first_port" -U quorate "$@"; }

# Arguments: the disk state and the receive delay of cluster-tests/src/test/c/fault_shim.c.
set_faults() {
    printf '%b' "\\x0$1\\0\\0\\0\\0\\0\\0\\0\\x$(printf %02x "$2")\\0\\0\\0" | dd of="$directory/control" conv=notrunc status=none
}

start_cluster() {
    local node members environment
    members=$(for node in 1 2 3 4 5; do echo "$node=127.0.0.1:$((first_port + 99 + node))"; done | paste -sd,)
    cc -shared -fPIC -O2 -o "$directory/shim.so" "$root/cluster-tests/src/test/c/fault_shim.c" -ldl
    set_faults 0 0
    "$quorate" --version >/dev/null
    for node in 1 2 3 4 5; do
        environment=()
        ((node < 5)) || environment=("LD_PRELOAD=$directory/shim.so" "FAULT_SHIM_CONTROL_FILE=$directory/control"
            "FAULT_SHIM_DATA_DIRECTORY=$directory/node5/")
        env "${environment[@]}" "$quorate" server --node-id "$node" --data-dir "$directory/node$node" --cluster "$members" \
            --sql-port $((first_port + node - 1)) --http-port $((first_port + 199 + node)) --bootstrap \
            "${server_options[@]}" >"$directory/node$node.log" 2>&1 &
        node_pids[node]=$!
        disown
    done
    for node in 1 2 3 4 5; do
        until [[ $(get_status_field "$node" ready) == true ]]; do
            kill -0 "${node_pids[node]}"
            sleep 0.2
        done
    done
    [[ $(get_status_field 1 coordinator_id) != 5 ]] || "$quorate" switchover --hosts "$(get_address 1)"
}

# Leaves node 5 a tenth of the time.
throttle_cpu() {
    trap 'kill -CONT "${node_pids[5]}"; exit' TERM
    while kill -STOP "${node_pids[5]}" && sleep 0.18 && kill -CONT "${node_pids[5]}" && sleep 0.02; do :; done
}

wait_until_caught_up() {
    local commit_lsn
    commit_lsn=$(get_status_field 1 commit_lsn)
    until (($(get_status_field 5 applied_lsn) + 0 >= commit_lsn)); do sleep 0.2; done
}

measure_p99() {
    "$quorate" bench run --hosts "$(list_addresses 1 2 3 4)" --clients 256 --rate "$rate" --warmup "$1" --seconds "$2" \
        --shared --skip-invariants 2>/dev/null | tail -n 1
}

measure_slow_replica() {
    local round fault throttle_pid
    measure_p99 15 1 >/dev/null
    for ((round = 1; round <= $1; round++)); do
        for fault in none disk cpu network; do
            throttle_pid=
            case $fault in
            disk) set_faults 5 0 ;;
            network) set_faults 0 100 ;;
            cpu) throttle_cpu & throttle_pid=$! ;;
            esac
            echo "round=$round slow=$fault $(measure_p99 5 "$2" | cut -d' ' -f1-4)"
            [[ -z $throttle_pid ]] || { kill "$throttle_pid"; wait "$throttle_pid" || true; }
            set_faults 0 0
            wait_until_caught_up
        done
    done
}

# Loads, indexes, rewrites and drops a table of 500,000 rows, until the given value of SECONDS.
run_bulk_jobs() {
    local job_count=0
    while ((SECONDS < $1)); do
        run_sql -c 'CREATE TABLE bulk (id bigint PRIMARY KEY, code text, revision int)' \
            -c 'INSERT INTO bulk SELECT n, md5(n::text), 0 FROM generate_series(1, 500000) n' \
            -c 'CREATE INDEX ON bulk (code)' -c 'UPDATE bulk SET revision = 1' -c 'DROP TABLE bulk'
        job_count=$((job_count + 1))
    done
    echo "bulk_jobs=$job_count"
}

run_batch_load() {
    run_bulk_jobs $((SECONDS + $1)) &
    local jobs_pid=$!
    "$quorate" bench run --hosts "$(list_addresses 1 2 3 4 5)" --clients 64 --rate $((rate / 10)) --batch-rate 20 \
        --warmup 0 --seconds "$1" 2>/dev/null | tail -n 12
    wait "$jobs_pid"
}

get_millis_since() { echo $(((${EPOCHREALTIME/[.,]/} - $1) / 1000)); }

# Logs in to node $1 and writes. The outage counts from $2, and includes the retries after a refusal.
measure_new_connection() {
    local refusal_count=0
    until run_sql -p $((first_port + $1 - 1)) -c "INSERT INTO item VALUES (-$1)"; do
        ((++refusal_count < 100))
        sleep 0.1
    done
    echo "new_connection node=$1 outage_ms=$(get_millis_since "$2") refusals=$refusal_count"
}

# Narrow rows in random key order cost the most for their size.
measure_large_commit() {
    local coordinator node writer writer_pids=() login_pids=() row_count=$(($1 / $2))
    coordinator=$(get_status_field 1 coordinator_id)
    local port=$((first_port + coordinator % 5))
    run_sql -c 'CREATE TABLE item (id bigint PRIMARY KEY)'
    for ((writer = 0; writer < $2; writer++)); do
        run_sql -p "$port" -c "INSERT INTO item SELECT n * 2654435761 % 4294967296
            FROM generate_series($((writer * row_count + 1)), $(((writer + 1) * row_count))) n" &
        writer_pids+=($!)
    done
    coproc session { run_sql -p "$port" -At; }
    for writer in "${writer_pids[@]}"; do wait "$writer"; done
    [[ $(get_status_field 1 coordinator_id) == "$coordinator" ]] || { echo "The load caused an election." >&2; exit 1; }
    local start_micros=${EPOCHREALTIME/[.,]/}
    kill -KILL "${node_pids[coordinator]}"
    # A login also waits for its own node's applier, so each survivor gets a new connection.
    for node in 1 2 3 4 5; do
        ((node != coordinator)) || continue
        measure_new_connection "$node" "$start_micros" &
        login_pids+=($!)
    done
    echo 'INSERT INTO item VALUES (0) RETURNING id;' >&"${session[1]}"
    read -r _ <&"${session[0]}"
    echo "open_session outage_ms=$(get_millis_since "$start_micros")"
    for writer in "${login_pids[@]}"; do wait "$writer"; done
    grep -h 'resigning\|standing\|took over' "$directory"/node*.log | sort | tail -n 4
    (($(run_sql -p "$port" -At -c 'SELECT count(*) FROM item') == row_count * $2 + 5))
}

start_cluster
if [[ $1 == commit ]]; then
    measure_large_commit "${2:-1000000}" "${3:-1}"
    exit
fi
"$quorate" bench load --hosts "$(get_address 1)" --shipments "$shipment_count"
first_term=$(get_status_field 1 term)
case $1 in
slow) measure_slow_replica "${2:-3}" "${3:-10}" ;;
batch) run_batch_load "${2:-600}" ;;
esac
election_count=$(($(get_status_field 1 term) - first_term))
((election_count == 0)) || grep -h 'resigning\|standing' "$directory"/node*.log | sort | tail -n $((2 * election_count))
echo "elections=$election_count"
((election_count == 0))
