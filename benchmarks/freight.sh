#!/usr/bin/env bash
# Runs the freight company's whole load on five local nodes, through pgjdbc with TLS and SCRAM: 110 million shipments,
# 34,000 connections, 12,000 writes, 3,000 reads and one batch a second. It ends with the invariants, and one line for each trial.
#
#   freight.sh [TRIAL...]    steady, kill, pause or kill-follower; default: steady kill
#   freight.sh load          only fills DATA_DIRECTORY
#
# A fault begins in the first batch after the warm-up. README.md describes the variables and the figures.
set -euo pipefail
benchmark_directory=$(dirname "$(readlink -f "$0")")
# shellcheck source=benchmarks/nodes.sh
source "$benchmark_directory/nodes.sh"
(($# > 0)) || set -- steady kill
for trial in "$@"; do
    [[ $trial =~ ^(load|steady|kill|pause|kill-follower)$ ]] || { echo "unknown trial: $trial" >&2 && exit 2; }
done
connection_count=${CONNECTIONS:-34000} write_rate=${WRITE_RATE:-12000} warmup_seconds=${WARMUP_SECONDS:-60}
first_port=${SQL_PORT:-5441} work_directory=$(mktemp -d)
cluster_directory=${DATA_DIRECTORY:-$work_directory/data}
# Each client process stays under a limit of 20,000 open files.
process_count=$(((connection_count + 16999) / 17000))
read -ra bench_options <<<"${BENCH_OPTIONS:-}"
[[ ${CLIENT_NODES:-all} != avoid-coordinator ]] || bench_options+=(--avoid-coordinator)
export QUORATE_PASSWORD=benchmark
declare -a client_pids=() monitor_pids=()
trap 'kill "${client_pids[@]}" "${monitor_pids[@]}" 2>/dev/null || true; stop_nodes; rm -rf "$work_directory"' EXIT

# start_clients SECONDS FAULT_COMMAND: returns when all have connected. They then wait for the start file.
start_clients() {
    local process options hosts
    hosts=$(list_client_hosts "$coordinator")
    for ((process = 1; process <= process_count; process++)); do
        options=(--batch-rate $((process == 1)) ${2:+--expect-failover})
        ((process > 1)) || options+=(${2:+--fault-command "$2"})
        run_client run --hosts "$hosts" --shared --skip-invariants --reconnect-idle \
            --clients $((connection_count / process_count)) --rate $((write_rate * 5 / 4 / process_count)) \
            --start-file "$trial_directory/start" --warmup "$warmup_seconds" --ramp $((warmup_seconds / 2)) --seconds "$1" \
            "${options[@]}" "${bench_options[@]}" >"$trial_directory/client$process.log" 2>"$trial_directory/progress$process.log" &
        client_pids+=($!)
    done
    for ((process = 1; process <= process_count; process++)); do
        until grep -qs '^Connected' "$trial_directory/progress$process.log"; do
            kill -0 "${client_pids[process - 1]}" || { cat "$trial_directory/progress$process.log" >&2 && exit 1; }
            sleep 0.2
        done
    done
}

# A node remembers its longest wait for 15 s, so the first sample also covers the end of the warm-up.
poll_request_waits() {
    until [[ -e $trial_directory/stop ]]; do
        get_metric "$1" quorate_request_wait_max_seconds
        sleep 2
    done
    get_metric "$1" quorate_request_wait_max_seconds
}

# sample_usage SECONDS: prints five samples over that time.
sample_usage() {
    local index node
    for index in 0 1 2 3 4; do
        ((index == 0)) || sleep $(($1 / 4))
        echo -n "$((index * ($1 / 4))) s, MiB resident/awaiting compaction:"
        for node in "${nodes[@]}"; do
            echo -n " $(get_resident_mebibytes "$node")/$(get_metric "$node" quorate_compaction_pending_bytes | awk '{ print int($1 / 2^20) }')"
        done
        echo
    done
}

# measure_cpu SECONDS
measure_cpu() {
    local node processes=("coordinator=${node_pids[coordinator]}")
    for node in "${nodes[@]}"; do ((node == coordinator)) || processes+=("followers=${node_pids[node]}"); done
    "$benchmark_directory/thread-cpu.sh" "$1" "${processes[@]}" "${client_pids[@]/#/clients=}"
}

print_timeline() {
    echo "writes/p99 in ms, for each second from the start of the warm-up:"
    awk '$2 == "s" { writes[$1] += $3; if ($11 > p99[$1]) p99[$1] = $11; if ($1 > last) last = $1 }
        END { for (second = 1; second <= last; second++) printf "%d/%.0f ", writes[second], p99[second]; print "" }' \
        "$trial_directory"/progress*.log
}

run_trial() {
    local coordinator follower first_term trial_directory faulty_node=0 fault_command='' seconds=${FAULT_SECONDS:-20} node pid summary
    coordinator=$(get_status_field 1 coordinator_id) first_term=$(get_status_field 1 term)
    follower=$((coordinator % 5 + 1)) trial_directory=$(mktemp -d -p "$work_directory")
    case $1 in
    steady) seconds=${STEADY_SECONDS:-600} ;;
    kill | pause) faulty_node=$coordinator ;;&
    kill-follower) faulty_node=$follower ;;&
    kill*) fault_command="kill -KILL ${node_pids[faulty_node]}" ;;
    pause) fault_command="kill -STOP ${node_pids[faulty_node]}; (sleep ${PAUSE_SECONDS:-5}; kill -CONT ${node_pids[faulty_node]}) &" ;;
    esac
    start_clients "$seconds" "$fault_command"
    touch "$trial_directory/start"
    sleep "$warmup_seconds"

    for node in "${nodes[@]}"; do
        ((node == faulty_node)) || { poll_request_waits "$node" >"$trial_directory/waits$node.log" & monitor_pids+=($!); }
    done
    [[ $1 != steady ]] || { sample_usage "$seconds" & monitor_pids+=($!); }
    COORDINATOR_PID=${node_pids[coordinator]} FOLLOWER_PID=${node_pids[follower]} CLIENT_PID=${client_pids[0]} \
        bash -c "${PROFILE_COMMAND:-}" &
    monitor_pids+=($!)
    # The clients close their connections at the end of the last second.
    measure_cpu $((seconds - 1)) >"$trial_directory/cpu.log"
    for pid in "${client_pids[@]}"; do wait "$pid" || exit_code=1; done
    touch "$trial_directory/stop"
    for pid in "${monitor_pids[@]}"; do
        wait "$pid" || { echo "PROFILE_COMMAND failed, or a node reported no metrics, so that longest_node_wait_ms may be too low." >&2 && exit_code=1; }
    done
    client_pids=() monitor_pids=()

    print_timeline
    cat "$trial_directory"/client*.log "$trial_directory/cpu.log"
    summary=$("$benchmark_directory/summarize-failover.sh" "$trial_directory"/client*.log) || { tail "$trial_directory"/progress*.log && exit 1; }
    acknowledged_count=$((acknowledged_count + $(grep -oP 'acknowledged=\K[0-9]+' <<<"$summary")))
    echo "trial=$1 $summary" \
        "longest_node_wait_ms=$(awk '$1 > longest { longest = $1 } END { printf "%.0f", longest * 1000 }' "$trial_directory"/waits*.log)" \
        "new_terms=$(($(get_status_field $((follower % 5 + 1)) term) - first_term))" >>"$work_directory/results"
    if [[ $1 == kill* ]]; then
        kill_node "$faulty_node"
        start_node "$faulty_node"
    fi
    for node in "${nodes[@]}"; do wait_until_ready "$node"; done
}

run_sql_file() { PGPASSWORD=$QUORATE_PASSWORD psql -X -q -At -v ON_ERROR_STOP=1 -h 127.0.0.1 -p "$first_port" -U quorate -f "$1"; }

if [[ -e $cluster_directory/loaded ]]; then
    start_nodes
else
    start_nodes --bootstrap
    (run_client load --hosts "$(get_address "$(get_status_field 1 coordinator_id)")" --shipments "${SHIPMENTS:-110000000}")
    [[ -z ${SETUP_SQL:-} ]] || run_sql_file "$SETUP_SQL"
    touch "$cluster_directory/loaded"
fi
[[ $1 != load ]] || exit 0

exit_code=0 acknowledged_count=0
[[ -n ${SKIP_INVARIANTS:-} ]] || acknowledged_count=$(run_sql_file "$benchmark_directory/ledger/count.sql")
for trial in "$@"; do run_trial "$trial"; done
[[ -n ${SKIP_INVARIANTS:-} ]] || (run_client check --hosts "$(list_hosts)" --acknowledged "$acknowledged_count") || exit_code=1
cat "$work_directory/results"
exit "$exit_code"
