#!/usr/bin/env bash
# Runs the ledger on separate machines. Run each step on the machines that it names; README.md has the order.
# HOST... lists the nodes by ID: five voters, then any learners. Node N is in zone (N - 1) % 3, which places the voters 2+2+1.
#
#   machines.sh node ID DATA_DIRECTORY HOST...          on a server: runs its node, with SERVER_OPTIONS
#   machines.sh join HOST...                            anywhere: adds the learners, and waits for all nodes
#   machines.sh run START_TIME OUTPUT_PREFIX HOST...    on each client machine: connects, and starts at that Unix time, with BENCH_OPTIONS
#   machines.sh summarize OUTPUT_PREFIX...              anywhere: combines the clients' results
#   machines.sh summarize-fault ID FROM TO OUTPUT_PREFIX...    anywhere: the delays and logins between two Unix times, if node ID had the fault
#
# CLIENT_NODES=followers keeps the clients off the coordinator, and CLIENT_NODES=learners off all voters.
# Every step needs QUORATE_PASSWORD, and a node QUORATE_CLUSTER_SECRET. Node N listens on SQL_PORT (5441) + N - 1.
set -euo pipefail
benchmark_directory=$(dirname "$(readlink -f "$0")")
# shellcheck source=benchmarks/nodes.sh
source "$benchmark_directory/nodes.sh"
first_port=${SQL_PORT:-5441} voter_count=5

set_hosts() {
    node_hosts=("$@")
    mapfile -t nodes < <(seq $#)
}

run_node() {
    local options
    read -ra options <<<"${SERVER_OPTIONS:-}"
    if (($1 <= voter_count)); then
        nodes=("${nodes[@]:0:voter_count}")
        [[ -e $2 ]] || options+=(--bootstrap)
    fi
    exec "$quorate" server --node-id "$1" --data-dir "$2" --cluster "$(list_peers)" --listen-address "${LISTEN_ADDRESS:-0.0.0.0}" \
        --sql-port $((first_port + $1 - 1)) --http-port $((first_port + $1 + 199)) --zone "zone$((($1 - 1) % 3))" "${options[@]}"
}

join_learners() {
    local node
    for node in "${nodes[@]}"; do
        ((node <= voter_count)) || "$quorate" member add "$node" "$(get_address "$node" 100)" --hosts "$(get_address 1)"
        ((node > voter_count)) || wait_until_serving "$node"
    done
    for node in "${nodes[@]}"; do wait_until_serving "$node"; done
}

wait_until_serving() { until [[ $(get_status_field "$1" ready) == true ]]; do sleep 0.2; done; }

run_clients() {
    local options
    read -ra options <<<"${BENCH_OPTIONS:-}"
    [[ ${CLIENT_NODES:-} != learners ]] || nodes=("${nodes[@]:voter_count}")
    rm -f "$2.start"
    (until (($(date +%s) >= $1)); do sleep 0.02; done && touch "$2.start") &
    "$quorate" bench run --hosts "$(list_client_hosts "$(get_status_field 1 coordinator_id)")" --shared --skip-invariants --reconnect-idle \
        --start-file "$2.start" --timeline "$2.csv" --host-timeline "$2.hosts.csv" "${options[@]}" >"$2.log" 2>"$2.progress"
    tail -n 1 "$2.log"
}

summarize_clients() {
    echo "writes/highest p99 of 100 ms, for each second:"
    awk -F, 'FNR > 1 { second = int($2 / 1000); writes[second] += $3; if ($8 > p99[second]) p99[second] = $8 }
        END { for (second in writes) printf "%d %d/%.0f\n", second, writes[second], p99[second] }' "${@/%/.csv}" |
        sort -n | cut -d' ' -f2 | paste -sd' '
    "$benchmark_directory/summarize-failover.sh" "${@/%/.log}"
}

summarize_fault() {
    local prefixes=("${@:4}")
    awk -F, -v faulty_id="$1" -v from="$2" -v to="$3" 'FNR > 1 && $1 >= from * 1000 && $1 < to * 1000 {
            is_faulty = $2 == faulty_id
            if (is_faulty && !has_sample[FILENAME]++) sessions += $3
            if ($5 > wait[is_faulty]) wait[is_faulty] = $5
            disconnects[is_faulty] += $7; logins += $9; failed_logins += $10
        }
        END {
            printf "faulty_sessions=%d faulty_wait_ms=%d healthy_wait_ms=%d healthy_disconnects=%d logins=%d failed_logins=%d\n",
                sessions, wait[1], wait[0], disconnects[0], logins, failed_logins
        }' "${prefixes[@]/%/.hosts.csv}"
}

case ${1:-} in
node) set_hosts "${@:4}"; run_node "$2" "$3" ;;
join) set_hosts "${@:2}"; join_learners ;;
run) set_hosts "${@:4}"; run_clients "$2" "$3" ;;
summarize) summarize_clients "${@:2}" ;;
summarize-fault) summarize_fault "${@:2}" ;;
*) echo "usage: machines.sh node|join|run|summarize|summarize-fault ARGUMENT..." >&2 && exit 2 ;;
esac
