#!/usr/bin/env bash
# Holds many TLS and SCRAM connections to each of five local nodes, and runs the ledger over them.
# It prints each node's memory for one connection, then each client's report. The memory figure
# includes the caches that the load fills, so measure it at a low rate.
#
#   connections.sh [CONNECTIONS_PER_NODE] [TRANSACTIONS_PER_SECOND] [SECONDS]    default 6800 50 30
set -euo pipefail
root=$(dirname "$(readlink -f "$0")")/..
# shellcheck source=scripts/find-jdk.sh
source "$root/scripts/find-jdk.sh"
connection_count=${1:-6800} rate=${2:-50} seconds=${3:-30} first_port=${SQL_PORT:-5441}
nodes=(1 2 3 4 5)
directory=$(mktemp -d)
export QUORATE_PASSWORD=benchmark PGPASSWORD=benchmark

# With a fixed, resident heap, growth of the resident set is native memory.
QUORATE_JAVA_OPTIONS="-Xms4g -Xmx4g -XX:SoftMaxHeapSize=2g -XX:+AlwaysPreTouch" "$root/bin/quorate" dev \
    --data-dir "$directory/data" --sql-port "$first_port" --memory 7g >"$directory/dev.log" &
cluster_pid=$!
trap 'kill "$cluster_pid"; wait; rm -rf "$directory"' EXIT
until grep -q '^Ready' "$directory/dev.log"; do
    kill -0 "$cluster_pid"
    sleep 0.5
done

get_port() { echo $((first_port + $1 - 1)); }
get_pid() { awk -v node="$1" '$1 == "node" && $2 == node { print $4 }' "$directory/dev.log"; }
get_resident_bytes() { awk '/^VmRSS/ { printf "%.0f", $2 * 1024 }' "/proc/$(get_pid "$1")/status"; }
get_live_heap_bytes() { "$JAVA_HOME/bin/jcmd" "$(get_pid "$1")" GC.class_histogram | awk '/^Total/ { print $3 }'; }
count_sessions() { psql -XAt -h 127.0.0.1 -p "$(get_port "$1")" -U quorate -c 'SELECT count(*) FROM pg_stat_activity'; }

"$root/bin/quorate" bench load --hosts "127.0.0.1:$first_port" --shipments 1000000
declare -a heap resident client_pids
for node in "${nodes[@]}"; do
    heap[node]=$(get_live_heap_bytes "$node") resident[node]=$(get_resident_bytes "$node")
done

# One client process for each node stays under the usual limit of open files.
for node in "${nodes[@]}"; do
    "$root/bin/quorate" bench run --hosts "127.0.0.1:$(get_port "$node")" -p sslmode=require --shared --skip-invariants \
        --clients "$connection_count" --rate $((rate / 5)) --batch-rate 0.2 --warmup 20 --seconds "$seconds" \
        >"$directory/client$node.log" 2>&1 &
    client_pids+=($!)
done
for node in "${nodes[@]}"; do
    until (($(count_sessions "$node") > connection_count)); do
        kill -0 "${client_pids[node - 1]}"
        sleep 1
    done
    echo "node $node, for each connection:" \
        "$((($(get_live_heap_bytes "$node") - heap[node]) / connection_count)) bytes of heap," \
        "$((($(get_resident_bytes "$node") - resident[node]) / connection_count)) bytes of native memory"
done
for pid in "${client_pids[@]}"; do
    wait "$pid"
done
tail -n 8 "$directory"/client*.log
"$root/bin/quorate" bench check --hosts "127.0.0.1:$first_port"
