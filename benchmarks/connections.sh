#!/usr/bin/env bash
# Holds many TLS and SCRAM connections to each of five local nodes, and runs the ledger over them.
# Without "kill", it first prints each node's memory for one idle connection.
#
#   connections.sh [CONNECTIONS_PER_NODE] [TRANSACTIONS_PER_SECOND] [SECONDS] [kill]    default 6800 15000 20
#
# Four transactions in five are writes. The load starts on cold nodes WARMUP_SECONDS (default 35) before the
# measurement, and rises to its full rate over RAMP_SECONDS (22). With "kill", the coordinator gets SIGKILL in the first
# batch of the measurement, and all its clients reconnect at once. DRIVER is jdbc (the default) or lightweight. BENCH_OPTIONS and CLIENT_JAVA_OPTIONS go to the
# clients, and QUORATE_JAVA_OPTIONS to the nodes. MEMORY is that of each node, and SHIPMENTS (1000000) the ledger's size.
set -euo pipefail
root=$(dirname "$(readlink -f "$0")")/..
# shellcheck source=scripts/find-jdk.sh
source "$root/scripts/find-jdk.sh"
connection_count=${1:-6800} rate=${2:-15000} seconds=${3:-20} fault=${4:-none}
first_port=${SQL_PORT:-5441} warmup_seconds=${WARMUP_SECONDS:-35}
driver_options=
client_java_options=${CLIENT_JAVA_OPTIONS:-}
if [[ ${DRIVER:-jdbc} == lightweight ]]; then
    driver_options=--lightweight
    # The event loops do most of the work. More threads of other kinds would only take cores from the nodes.
    client_java_options="-Xms3g -Xmx3g -XX:CICompilerCount=2 -Djdk.virtualThreadScheduler.parallelism=3 $client_java_options"
fi
read -ra bench_options <<<"--ramp ${RAMP_SECONDS:-22} $driver_options ${BENCH_OPTIONS:-}"
nodes=(1 2 3 4 5)
# Each client process stays under a limit of 20,000 open files.
process_count=$(((5 * connection_count + 16999) / 17000))
directory=$(mktemp -d)
export QUORATE_PASSWORD=benchmark

# With a fixed, resident heap, growth of the resident set is native memory. A failover runs with the defaults.
heap_options=
[[ $fault == kill ]] || heap_options="-Xms4g -Xmx4g -XX:SoftMaxHeapSize=3g -XX:+AlwaysPreTouch" MEMORY=${MEMORY:-7g}
QUORATE_JAVA_OPTIONS="$heap_options ${QUORATE_JAVA_OPTIONS:-}" "$root/bin/quorate" dev \
    --data-dir "$directory/data" --sql-port "$first_port" ${MEMORY:+--memory "$MEMORY"} >"$directory/dev.log" &
cluster_pid=$!
declare -a heap resident client_pids poller_pids
trap 'kill "$cluster_pid" "${client_pids[@]}" "${poller_pids[@]}" 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
until grep -q '^Ready' "$directory/dev.log"; do
    kill -0 "$cluster_pid"
    sleep 0.5
done

get_port() { echo $((first_port + $1 - 1)); }
get_pid() { awk -v node="$1" '$1 == "node" && $2 == node && $3 == "pid" { print $4 }' "$directory/dev.log"; }
get_resident_bytes() { awk '/^VmRSS/ { printf "%.0f", $2 * 1024 }' "/proc/$(get_pid "$1")/status"; }
get_live_heap_bytes() { "$JAVA_HOME/bin/jcmd" "$(get_pid "$1")" GC.class_histogram | awk '/^Total/ { print $3 }'; }
get_status_field() { curl -sS "http://127.0.0.1:$(($(get_port "$1") + 200))/status" | grep -oP "\"$2\" *: *\K[0-9]+"; }

# A node remembers its longest wait for 15 s, so the first sample also covers the end of the warm-up.
poll_request_waits() {
    sleep "$warmup_seconds"
    until [[ -e $directory/stop ]]; do
        read_request_wait "$1" || [[ $fault == kill && $1 == "$coordinator" ]]
        sleep 2
    done
    read_request_wait "$1" || [[ $fault == kill && $1 == "$coordinator" ]]
}
read_request_wait() {
    curl -sf --max-time 10 "http://127.0.0.1:$(($(get_port "$1") + 200))/metrics" |
        awk '$1 == "quorate_request_wait_max_seconds" { printf "%.0f\n", $2 * 1000; is_found = 1 } END { exit !is_found }'
}

hosts=$(for node in "${nodes[@]}"; do echo "127.0.0.1:$(get_port "$node")"; done | paste -sd,)
"$root/bin/quorate" bench load --hosts "$hosts" --shipments "${SHIPMENTS:-1000000}"
coordinator=$(get_status_field 1 coordinator_id) first_term=$(get_status_field 1 term)
first_process_options=(--batch-rate 1)
if [[ $fault == kill ]]; then
    bench_options+=(--expect-failover)
    first_process_options+=(--fault-command "kill -KILL $(get_pid "$coordinator")")
else
    # A node frees the buffers of the load about 10 s after it.
    sleep 15
    for node in "${nodes[@]}"; do
        heap[node]=$(get_live_heap_bytes "$node") resident[node]=$(get_resident_bytes "$node")
    done
fi

clients_per_process=$((5 * ((connection_count + process_count - 1) / process_count)))
for ((process = 1; process <= process_count; process++)); do
    process_options=(--batch-rate 0)
    ((process > 1)) || process_options=("${first_process_options[@]}")
    QUORATE_JAVA_OPTIONS=$client_java_options "$root/bin/quorate" bench run \
        --hosts "$hosts" --shared --skip-invariants --reconnect-idle \
        --clients "$clients_per_process" --rate $((rate / process_count)) "${process_options[@]}" \
        --start-file "$directory/start" --warmup "$warmup_seconds" --seconds "$seconds" "${bench_options[@]}" \
        >"$directory/client$process.log" 2>"$directory/progress$process.log" &
    client_pids+=($!)
done
for ((process = 1; process <= process_count; process++)); do
    until grep -qs '^Connected' "$directory/progress$process.log"; do
        kill -0 "${client_pids[process - 1]}" || { cat "$directory/progress$process.log" >&2 && exit 1; }
        sleep 0.2
    done
done
if [[ $fault != kill ]]; then
    for node in "${nodes[@]}"; do
        echo "node $node, for each connection:" \
            "$((($(get_live_heap_bytes "$node") - heap[node]) / connection_count)) bytes of heap," \
            "$((($(get_resident_bytes "$node") - resident[node]) / connection_count)) bytes of native memory"
    done
fi

touch "$directory/start"
for node in "${nodes[@]}"; do
    poll_request_waits "$node" >"$directory/waits$node.log" &
    poller_pids+=($!)
done
exit_code=0
for pid in "${client_pids[@]}"; do
    wait "$pid" || exit_code=$?
done
touch "$directory/stop"
for pid in "${poller_pids[@]}"; do
    wait "$pid" || { echo "A node did not report its metrics, so longest_node_wait_ms may be too low." >&2 && exit_code=1; }
done
cat "$directory"/client*.log
echo "longest wait on each node, in ms: $(for node in "${nodes[@]}"; do sort -n "$directory/waits$node.log" | tail -n 1; done | paste -sd' ')"
summary=$("$root/benchmarks/summarize-failover.sh" "$directory"/client*.log)
"$root/bin/quorate" bench check --hosts "$hosts" --acknowledged "$(grep -oP 'acknowledged=\K[0-9]+' <<<"$summary")"
echo "writes/p99 in ms, for each second:"
awk '$2 == "s" { writes[$1] += $3; if ($11 > p99[$1]) p99[$1] = $11; if ($1 > last) last = $1 }
    END { for (second = 1; second <= last; second++) printf "%d/%.0f ", writes[second], p99[second]; print "" }' \
    "$directory"/progress*.log
echo "$summary longest_node_wait_ms=$(sort -n "$directory"/waits*.log | tail -n 1) elections=$(($(get_status_field $((coordinator % 5 + 1)) term) - first_term))"
exit "$exit_code"
