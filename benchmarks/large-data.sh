#!/usr/bin/env bash
# Runs the ledger on five local nodes whose memory, page cache included, is smaller than their data.
# Each command starts the nodes on DIRECTORY, and stops them at its end.
#
#   large-data.sh load   DIRECTORY SHIPMENTS
#   large-data.sh run    DIRECTORY LIMIT_MIB SECONDS    purges old shipments, and samples memory and disk
#   large-data.sh faults DIRECTORY LIMIT_MIB SECONDS    kills the coordinator, then wipes it, under that load
#   large-data.sh check  DIRECTORY                      the ledger's invariants
#
# LIMIT_MIB is each node's limit in a cgroup (version 1) below the caller's, which needs root.
# Environment: RATE (transactions a second, of which four in five are writes; default 15000), CLIENTS (256),
# MEMORY_PERCENT (--memory as a share of LIMIT_MIB, 75), RETAINED_SHIPMENTS (300000), PROTOCOL (pipelined), SQL_PORT (5441).
# QUORATE_JAVA_OPTIONS applies to the nodes, not to the load generator.
# COORDINATOR_CPUS and OTHER_CPUS, such as 0-9 and 10-17, give the coordinator of `run` its own cores.
set -euo pipefail
# shellcheck source=benchmarks/nodes.sh
source "$(dirname "$(readlink -f "$0")")/nodes.sh"
command=${1:?usage: large-data.sh load|run|faults|check DIRECTORY ...}
directory=${2:?DIRECTORY is required}
first_port=${SQL_PORT:-5441} cluster_directory=$directory MEMORY=8g cgroup_prefix='' bench_pid=''

get_coordinator_address() { get_address "$(get_status_field 1 coordinator_id)"; }
get_mebibytes() { du -sm "$1" 2>/dev/null | cut -f1 || true; }
get_page_cache_mebibytes() { awk '$1 == "cache" { print int($2 / 2^20) }' "$cgroup_prefix$1/memory.stat" 2>/dev/null || echo -; }

stop_cluster() {
    [[ -z $bench_pid ]] || kill "$bench_pid" 2>/dev/null || true
    stop_nodes
    wait
    [[ -z $cgroup_prefix ]] || rmdir "$cgroup_prefix"?
}

start_cluster() {
    local start_millis
    start_millis=$(get_millis)
    trap stop_cluster EXIT
    start_nodes "$@"
    echo "all nodes ready after $(($(get_millis) - start_millis)) ms, with --memory $MEMORY"
}

limit_memory() {
    local limit_mebibytes=${1:?LIMIT_MIB is required}
    MEMORY=$((limit_mebibytes * ${MEMORY_PERCENT:-75} / 100))m
    cgroup_prefix=/sys/fs/cgroup/memory$(awk -F: '$2 == "memory" { print $3 }' /proc/self/cgroup)/quorate-$$-
    for node in "${nodes[@]}"; do
        mkdir "$cgroup_prefix$node"
        echo "${limit_mebibytes}M" >"$cgroup_prefix$node/memory.limit_in_bytes"
    done
    # A page that is cached already is charged to whoever read it first.
    find "$directory" -type f -exec dd if={} iflag=nocache count=0 status=none \;
}

# The load generator inherits this shell's cores.
assign_cpus() {
    local pid coordinator_pid=${node_pids[$(get_status_field 1 coordinator_id)]}
    for pid in $$ "${node_pids[@]}"; do taskset -apc "${OTHER_CPUS:?}" "$pid" >/dev/null; done
    taskset -apc "$COORDINATOR_CPUS" "$coordinator_pid" >/dev/null
}

# Arguments: HOSTS SECONDS. A closed loop first compiles the nodes' code, which would otherwise leave a backlog.
start_bench() {
    local run=(env -u QUORATE_JAVA_OPTIONS "$quorate" bench run --hosts "$1"
        --clients "${CLIENTS:-256}" --protocol "${PROTOCOL:-pipelined}" --skip-invariants)
    "${run[@]}" --warmup 0 --seconds 25 >"$directory/warm-up.log" 2>&1
    "${run[@]}" --warmup 20 --seconds "$2" --rate "${RATE:-15000}" --retain-shipments "${RETAINED_SHIPMENTS:-300000}" \
        --timeline "$directory/$command.csv" 2>"$directory/$command.log" &
    bench_pid=$!
}

print_usage() {
    echo -n "$SECONDS s, MiB resident/page cache/log/rows:"
    for node in "${nodes[@]}"; do
        echo -n " $(get_resident_mebibytes "$node")"
        echo -n "/$(get_page_cache_mebibytes "$node")"
        echo -n "/$(get_mebibytes "$directory/node$node/log")/$(get_mebibytes "$directory/node$node/rows")"
    done
    echo ", coordinator $(get_status_field 1 coordinator_id), term $(get_status_field 1 term)"
}

# Prints how long the node takes from its start until it has applied what was committed when it became ready.
time_recovery() {
    local start_millis commit_lsn
    start_millis=$(get_millis)
    start_node "$1"
    wait_until_ready "$1"
    commit_lsn=$(get_status_field $(($1 % 5 + 1)) commit_lsn)
    until (($(get_status_field "$1" applied_lsn) + 0 >= commit_lsn)); do sleep 0.1; done
    echo "$2 of node $1 under load: $(($(get_millis) - start_millis)) ms"
}

case $command in
load)
    mkdir "$directory"
    start_cluster --bootstrap
    "$quorate" bench load --hosts "$(get_coordinator_address)" --shipments "${3:?SHIPMENTS is required}"
    print_usage
    ;;
run)
    limit_memory "${3:-}"
    start_cluster
    [[ -z ${COORDINATOR_CPUS:-} ]] || assign_cpus
    start_bench "$(get_coordinator_address)" "${4:?SECONDS is required}"
    until timeout $(($4 / 30 + 10)) tail --pid="$bench_pid" -f /dev/null; do print_usage; done
    wait "$bench_pid"
    ;;
faults)
    limit_memory "${3:-}"
    start_cluster
    start_bench "$(list_hosts)" "${4:?SECONDS is required}"
    sleep 30
    coordinator=$(get_status_field 1 coordinator_id)
    kill_node "$coordinator"
    sleep 5
    time_recovery "$coordinator" restart
    kill_node "$coordinator"
    rm -r "${directory:?}/node$coordinator"
    time_recovery "$coordinator" rebuild
    kill -0 "$bench_pid" || echo "the load ended before the rebuild did; raise SECONDS"
    print_usage
    wait "$bench_pid"
    ;;
check)
    start_cluster
    "$quorate" bench check --hosts "$(list_hosts)"
    ;;
*)
    echo "unknown command: $command" >&2
    exit 2
    ;;
esac
