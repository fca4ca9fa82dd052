#!/usr/bin/env bash
# Measures the closed-loop throughput of five local voters, with and without learners, in turns.
#
#   learners.sh [ROUNDS] [SECONDS]    default 3 10
#
# Sessions keep off the coordinator. The learners are paused for a run without them, so each round
# also times their catch-up. README.md describes the variables.
set -euo pipefail
benchmark_directory=$(dirname "$(readlink -f "$0")")
# shellcheck source=benchmarks/nodes.sh
source "$benchmark_directory/nodes.sh"
round_count=${1:-3} seconds=${2:-10} first_port=${SQL_PORT:-5441} process_count=1
voters=("${nodes[@]}")
mapfile -t learners < <(seq 6 $((5 + ${LEARNERS:-6})))
read -ra bench_options <<<"${BENCH_OPTIONS:-}"
export NODE_CORES=${NODE_CORES-2} QUORATE_PASSWORD=benchmark
cluster_directory=$(mktemp -d)
trap 'stop_nodes; rm -rf "$cluster_directory"' EXIT

add_learners() {
    local node
    nodes+=("${learners[@]}")
    for node in "${learners[@]}"; do start_node "$node"; done
    for node in "${learners[@]}"; do
        "$quorate" member add "$node" "$(get_address "$node" 100)" --hosts "$(get_address 1)" >/dev/null
    done
    for node in "${learners[@]}"; do wait_until_ready "$node"; done
}

signal_learners() { for node in "${learners[@]}"; do kill "-$1" "${node_pids[node]}"; done; }

resume_learners() {
    local node commit_lsn start_millis
    commit_lsn=$(get_status_field 1 commit_lsn) start_millis=$(get_millis)
    signal_learners CONT
    for node in "${learners[@]}"; do
        until (($(get_status_field "$node" applied_lsn) + 0 >= commit_lsn)); do sleep 0.05; done
    done
    echo "catch_up_ms=$(($(get_millis) - start_millis))"
    for node in "${learners[@]}"; do wait_until_ready "$node"; done
}

# measure_throughput READ_PERCENT WARMUP_SECONDS SECONDS NODE...
measure_throughput() {
    local node coordinator client_pid profile_pid hosts=() processes log_file=$cluster_directory/client.log
    coordinator=$(get_status_field 1 coordinator_id)
    processes=("coordinator=${node_pids[coordinator]}")
    for node in "${@:4}"; do
        ((node != coordinator)) || continue
        hosts+=("$(get_address "$node")")
        processes+=("$( ((node > 5)) && echo learners || echo followers)=${node_pids[node]}")
    done
    run_client run --hosts "$(IFS=, && echo "${hosts[*]}")" --shared --skip-invariants --read-percent "$1" \
        --batch-rate $(($1 < 100)) --clients $((${#hosts[@]} * ${NODE_CONNECTIONS:-110})) --warmup "$2" --seconds "$3" \
        "${bench_options[@]}" >"$log_file" 2>&1 &
    client_pid=$!
    until grep -qE "^ *$2 s" "$log_file" || ! kill -0 $client_pid; do sleep 0.1; done
    COORDINATOR_PID=${node_pids[coordinator]} LAST_PID=${node_pids[${*: -1}]} bash -c "${PROFILE_COMMAND:-}" &
    profile_pid=$!
    "$benchmark_directory/thread-cpu.sh" $(($3 - 1)) "${processes[@]}" "clients=$client_pid"
    wait $client_pid || { tail "$log_file" >&2 && exit 1; }
    wait $profile_pid
    echo "learners=$(($# - 3 - ${#voters[@]})) read_percent=$1 $(grep ^write_tps= "$log_file")" | tee -a "$cluster_directory/results"
}

start_nodes --bootstrap
(run_client load --hosts "$(get_address 1)" --shipments "${SHIPMENTS:-300000}")
add_learners
measure_throughput 20 "${WARMUP_SECONDS:-60}" 2 "${nodes[@]}" >/dev/null
for ((round = 1; round <= round_count; round++)); do
    for read_percent in 20 100; do measure_throughput $read_percent 8 "$seconds" "${nodes[@]}"; done
    signal_learners STOP
    for read_percent in 20 100; do measure_throughput $read_percent 8 "$seconds" "${voters[@]}"; done
    resume_learners
done
(run_client check --hosts "$(list_hosts)" --acknowledged "$(grep -oP 'acknowledged=\K[0-9]+' "$cluster_directory/results" | awk '{ sum += $1 } END { print sum }')")
tail -n +2 "$cluster_directory/results" | cut -d' ' -f1-3,5,7,8,11-13
