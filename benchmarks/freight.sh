#!/usr/bin/env bash
# Runs the freight company's whole load on five local nodes, through pgjdbc with TLS and SCRAM: 110 million shipments,
# 34,000 connections, 12,000 writes, 3,000 reads and one batch a second. It ends with the invariants, and one line for each trial.
#
#   freight.sh [TRIAL...]    steady, overload, kill, pause, kill-follower or pause-follower; default: steady kill
#   freight.sh load          only fills DATA_DIRECTORY
#
# All trials share the clients and one warm-up. A fault begins in a batch. README.md describes the variables and the figures.
# shellcheck disable=SC2317 # run_phase calls functions by name.
set -euo pipefail
benchmark_directory=$(dirname "$(readlink -f "$0")")
# shellcheck source=benchmarks/nodes.sh
source "$benchmark_directory/nodes.sh"
(($# > 0)) || set -- steady kill
for trial in "$@"; do
    [[ $trial =~ ^(load|steady|overload|kill|pause|kill-follower|pause-follower)$ ]] || { echo "unknown trial: $trial" >&2 && exit 2; }
done
connection_count=${CONNECTIONS:-34000} write_rate=${WRITE_RATE:-12000} warmup_seconds=${WARMUP_SECONDS:-120}
first_port=${SQL_PORT:-5441} work_directory=$(mktemp -d)
cluster_directory=${DATA_DIRECTORY:-$work_directory/data}
# Each client process stays under a limit of 20,000 open files.
process_count=$(((connection_count + 16999) / 17000))
read -ra bench_options <<<"${BENCH_OPTIONS:-}"
[[ ${CLIENT_NODES:-all} != avoid-coordinator ]] || bench_options+=(--avoid-coordinator)
# A quarter of the host's cores, or all that the nodes leave. journal/load-generator.md has the gain.
loop_count=$(list_cores clients | awk -F , -v divisor=$((process_count * (${NODE_CORES:-0} ? 1 : 4))) '{ print int((NF + divisor - 1) / divisor) }')
((${CLIENT_LOOPS:=$loop_count} == 0)) || bench_options+=(--loops "$CLIENT_LOOPS")
export QUORATE_PASSWORD=benchmark
declare -a client_pids=() monitor_pids=()
trap 'kill "${client_pids[@]}" "${monitor_pids[@]}" 2>/dev/null || true; stop_nodes; rm -rf "$work_directory"' EXIT

# Returns when all have connected. They then wait for the start file.
start_clients() {
    local process hosts
    hosts=$(list_client_hosts "$(get_status_field 1 coordinator_id)")
    for ((process = 1; process <= process_count; process++)); do
        run_client run --hosts "$hosts" --shared --skip-invariants --reconnect-idle --batch-rate $((process == 1)) \
            --clients $((connection_count / process_count)) --rate $((write_rate * 5 / 4 / process_count)) \
            --start-file "$work_directory/start" --warmup "$warmup_seconds" --ramp $((warmup_seconds / 2)) \
            --phase-file "$work_directory/phase" --seconds 1000000 -p socketTimeout=0 \
            "${bench_options[@]}" >"$work_directory/client$process.log" 2>"$work_directory/progress$process.log" &
        client_pids+=($!)
    done
    wait_for_clients progress '^Connected'
}

# wait_for_clients client|progress PATTERN: until that log of each client process has a matching line.
wait_for_clients() {
    local process
    for ((process = 1; process <= process_count; process++)); do
        until grep -qs "$2" "$work_directory/$1$process.log"; do
            kill -0 "${client_pids[process - 1]}" 2>/dev/null || grep -qs "$2" "$work_directory/$1$process.log" ||
                { tail "$work_directory"/{client,progress}"$process.log" >&2 && exit 1; }
            sleep 0.1
        done
    done
}

# write_phase NAME [FAULT_COMMAND]: an empty NAME stops the clients.
write_phase() {
    printf '%s\n' "$@" >"$work_directory/phase.new"
    mv "$work_directory/phase.new" "$work_directory/phase"
}

# A node remembers its longest wait for 15 s, so the first sample also covers the end of the phase before.
poll_request_waits() {
    local tick
    for ((tick = 0; ; tick++)); do
        [[ ! -e $phase_directory/stop ]] || break
        ((tick % 4 > 0)) || get_metric "$1" quorate_request_wait_max_seconds
        sleep 0.5
    done
    get_metric "$1" quorate_request_wait_max_seconds
}

# get_mebibytes NODE METRIC
get_mebibytes() { get_metric "$@" | awk '{ print int($1 / 2^20) }'; }

# sample_usage SECONDS: prints five samples over that time.
sample_usage() {
    local index node
    for index in 0 1 2 3 4; do
        ((index == 0)) || sleep $(($1 / 4))
        echo -n "$((index * ($1 / 4))) s, MiB resident/in the block cache/awaiting compaction:"
        for node in "${nodes[@]}"; do
            echo -n " $(get_resident_mebibytes "$node")/$(get_mebibytes "$node" quorate_block_cache_bytes)/$(get_mebibytes "$node" quorate_compaction_pending_bytes)"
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
        "$work_directory"/progress*.log
}

# run_phase NAME FAULTY_NODE FAULT_COMMAND COMMAND...: lasts as long as COMMAND, and prints a line of figures.
# It changes the load of each client process to $load, and afterwards to $next_load, if the caller has set those.
run_phase() {
    local phase_directory name=$((++phase_count))-$1 node pid process first_term observer=$(($2 % 5 + 1))
    phase_directory=$(mktemp -d -p "$work_directory") first_term=$(get_status_field "$observer" term)
    write_phase "$name ${load:-}" "$3"
    for node in "${nodes[@]}"; do
        ((node == $2)) || { poll_request_waits "$node" >"$phase_directory/waits$node.log" & monitor_pids+=($!); }
    done
    "${@:4}"
    write_phase "$name-ended ${next_load:-}"
    touch "$phase_directory/stop"
    for pid in "${monitor_pids[@]}"; do
        wait "$pid" || { echo "PROFILE_COMMAND failed, or a node reported no metrics, so that longest_node_wait_ms may be too low." >&2 && exit_code=1; }
    done
    monitor_pids=()

    [[ ! -e $phase_directory/cpu.log ]] || cat "$phase_directory/cpu.log"
    wait_for_clients client "^phase=$name "
    for ((process = 1; process <= process_count; process++)); do
        sed -n "s/^phase=$name //p" "$work_directory/client$process.log" >"$phase_directory/client$process.log"
    done
    summary=$("$benchmark_directory/summarize-failover.sh" "$phase_directory"/client*.log)
    echo "trial=$1 $summary" \
        "longest_node_wait_ms=$(awk '$1 > longest { longest = $1 } END { printf "%.0f", longest * 1000 }' "$phase_directory"/waits*.log)" \
        "new_terms=$(($(get_status_field "$observer" term) - first_term))"
}

# measure_trial NAME SECONDS
measure_trial() {
    [[ $1 != steady ]] || { sample_usage "$2" & monitor_pids+=($!); }
    COORDINATOR_PID=${node_pids[coordinator]} FOLLOWER_PID=${node_pids[follower]} CLIENT_PID=${client_pids[0]} \
        bash -c "${PROFILE_COMMAND:-}" &
    monitor_pids+=($!)
    measure_cpu "$2" >"$phase_directory/cpu.log"
}

# is_warmed_up NODE: whether its present process has finished the warm-up.
is_warmed_up() { awk '/ listens on / { is_warm = 0 } /the warm-up (committed|failed)/ { is_warm = 1 } END { exit !is_warm }' "$cluster_directory/node$1.log"; }

# recover_node TRIAL NODE: restarts it, and gives it back the coordination if the clients keep off the coordinator.
recover_node() {
    [[ $1 == pause* ]] || { kill_node "$2" && start_node "$2"; }
    wait_until_ready "$2"
    if [[ $1 != *-follower && ${CLIENT_NODES:-all} != all ]]; then
        # The cluster does that by itself after the node's warm-up, but at intervals that double.
        local deadline=$((SECONDS + ${RETURN_SECONDS:-40}))
        until is_warmed_up "$2" || ((SECONDS >= deadline + 30)); do sleep 0.5; done
        while [[ $(get_status_field "$2" coordinator_id) != "$2" ]]; do
            ((SECONDS < deadline)) || "$quorate" switchover --hosts "$(get_address "$2")" --to "$2" >/dev/null || true
            ((SECONDS < deadline + 60)) || { echo "node $2 has not become the coordinator" >&2 && exit 1; }
            sleep 0.5
        done
        RETURN_SECONDS=${LATER_RETURN_SECONDS:-10}
    fi
    sleep "${RECOVERY_SECONDS:-10}"
}

# format_rate WRITES_PER_SECOND: the load of one client process, reads included.
format_rate() { echo "rate=$(($1 * 5 / 4 / process_count))"; }

get_write_rate() { grep -oP 'write_tps=\K[0-9]+' <<<"$summary"; }

# measure_capacity CONCURRENCY: a closed loop in which the connections take turns. It raises the caller's $capacity.
measure_capacity() {
    load=concurrency=$(($1 / process_count)) run_phase "capacity-$1" 0 '' measure_trial capacity "${CAPACITY_SECONDS:-10}"
    ((capacity > $(get_write_rate))) || capacity=$(get_write_rate) best_concurrency=$1
}

# The end of a burst cancels its backlog in the clients.
run_overload_trial() {
    local count percent capacity=0 best_concurrency normal_load burst_rates=()
    normal_load=$(format_rate "$write_rate")
    for count in ${CAPACITY_CONCURRENCY:-400 800 1600 3200}; do measure_capacity "$count"; done
    for percent in ${BURST_PERCENT:-130 400}; do
        load=$(format_rate $((capacity * percent / 100))) next_load=$normal_load run_phase "burst-$percent" 0 '' measure_trial burst "${BURST_SECONDS:-20}"
        burst_rates+=("$((capacity * percent / 100)):$(get_write_rate)")
        # The cluster has 5 s to become normal.
        sleep 4
        run_phase after-burst 0 '' sleep "${RECOVERY_SECONDS:-10}"
    done
    # A cluster that was still warming up would otherwise flatter the bursts.
    next_load=$normal_load measure_capacity "$best_concurrency"
    for count in "${burst_rates[@]}"; do
        echo "capacity=$capacity offered=${count%:*} committed=${count#*:} committed_percent=$((${count#*:} * 100 / capacity))"
    done
}

run_trial() {
    local coordinator follower faulty_node=0 fault_command='' seconds=${FAULT_SECONDS:-20}
    coordinator=$(get_status_field 1 coordinator_id)
    # A follower that has had a fault has no clients, so each trial takes the next.
    follower=$(((coordinator + follower_fault_count % 4) % 5 + 1))
    case $1 in
    overload) run_overload_trial; return ;;
    steady) seconds=${STEADY_SECONDS:-600} ;;
    kill | pause) faulty_node=$coordinator ;;&
    *-follower) faulty_node=$follower follower_fault_count=$((follower_fault_count + 1)) ;;&
    kill*) fault_command="kill -KILL ${node_pids[faulty_node]}" ;;
    pause*) fault_command="kill -STOP ${node_pids[faulty_node]}; (sleep ${PAUSE_SECONDS:-5}; kill -CONT ${node_pids[faulty_node]}) &" ;;
    esac
    run_phase "$1" "$faulty_node" "$fault_command" measure_trial "$1" "$seconds"
    [[ $1 == steady ]] || run_phase recovery "$faulty_node" '' recover_node "$1" "$faulty_node"
}

run_sql_file() { PGPASSWORD=$QUORATE_PASSWORD psql -X -q -At -v ON_ERROR_STOP=1 -h 127.0.0.1 -p "$first_port" -U quorate -f "$1"; }

# A load is complete when its compactions are. The estimate can be 0 for a moment between two of them.
wait_for_compaction() {
    local node pending_mebibytes idle_count=0 start_seconds=$SECONDS
    while ((idle_count < 3)); do
        sleep 1
        idle_count=$((idle_count + 1))
        for node in "${nodes[@]}"; do
            pending_mebibytes=$(get_mebibytes "$node" quorate_compaction_pending_bytes)
            ((pending_mebibytes == 0)) || idle_count=0
        done
    done
    echo "Compacted in $((SECONDS - start_seconds)) s more."
}

count_stored() { run_sql_file "$benchmark_directory/ledger/count.sql"; }

if [[ -e $cluster_directory/loaded ]]; then
    start_nodes
else
    start_nodes --bootstrap
    (run_client load --hosts "$(get_address "$(get_status_field 1 coordinator_id)")" --shipments "${SHIPMENTS:-110000000}")
    [[ -z ${SETUP_SQL:-} ]] || run_sql_file "$SETUP_SQL"
    wait_for_compaction
    touch "$cluster_directory/loaded"
fi
[[ $1 != load ]] || exit 0

# Fills the page cache, as hours of service would. A compaction may delete a listed file.
find "$cluster_directory" -name '*.sst' -print0 | xargs -0 -r -P 16 -n 8 cat >/dev/null 2>&1 || true
exit_code=0 phase_count=0 follower_fault_count=0
acknowledged_count=$(count_stored)
write_phase warm-up
start_clients
touch "$work_directory/start"
sleep "$warmup_seconds"
for trial in "$@"; do
    ((SECONDS < ${DEADLINE_SECONDS:-SECONDS + 1})) || break
    run_trial "$trial"
done
write_phase ''
stop_seconds=$SECONDS
print_timeline
for pid in "${client_pids[@]}"; do wait "$pid" || exit_code=1; done
client_pids=()
grep -hE 'SQLSTATE|^(Every|VIOLATION|FAILED)' "$work_directory"/client*.log || true
summary=$("$benchmark_directory/summarize-failover.sh" "$work_directory"/client*.log) || { tail "$work_directory"/progress*.log && exit 1; }
acknowledged_count=$((acknowledged_count + $(grep -oP 'acknowledged=\K[0-9]+' <<<"$summary")))
stored_count=$(count_stored)
((stored_count == acknowledged_count)) || { echo "VIOLATION: acknowledged $acknowledged_count transactions, stored $stored_count" && exit_code=1; }
echo "Looked up and counted the transactions in $((SECONDS - stop_seconds)) s."
[[ -n ${SKIP_INVARIANTS:-} ]] || (run_client check --hosts "$(list_hosts)") || exit_code=1
echo "total: $summary"
exit "$exit_code"
