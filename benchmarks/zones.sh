#!/usr/bin/env bash
# Silences each zone of a 2+2+1 placement in turn, under the ledger. Zone a has the coordinator.
#
#   zones.sh [ROUND_TRIP_MILLIS...]    between zones; default 1 30 80
#
# It prints the result of the surviving zones' clients, which check their commits before the zone
# returns. A third as many further clients start in the lost zone, so that it holds locks.
# RATE (3000), CLIENTS (900), SHIPMENTS (200000), MEMORY (2g) and SQL_PORT (5441) change the set-up.
set -euo pipefail
quorate=$(dirname "$(readlink -f "$0")")/../bin/quorate
rate=${RATE:-3000} client_count=${CLIENTS:-900} first_port=${SQL_PORT:-5441}
declare -A nodes_by_zone=([a]='1 4' [b]='2 5' [c]='3')
(($# > 0)) || set -- 1 30 80
directory=$(mktemp -d)

stop_cluster() {
    (($? == 0)) || tail -n 8 "$directory"/*.log >&2
    # shellcheck disable=SC2046 # One word for each process.
    kill -KILL $(list_node_pids 1 2 3 4 5) $(jobs -p) 2>/dev/null || true
    wait 2>/dev/null
    rm -rf "${directory:?}/data"
}
trap 'stop_cluster; rm -rf "$directory"' EXIT

list_addresses() { for node; do echo "127.0.0.1:$((first_port + node - 1))"; done | paste -sd,; }
list_node_pids() { for node; do awk -v node="$node" '$1 == "node" && $2 == node && $3 == "pid" { print $4 }' "$directory/dev.log"; done | xargs; }

start_cluster() {
    : >"$directory/dev.log"
    "$quorate" dev --data-dir "$directory/data" --sql-port "$first_port" --memory "${MEMORY:-2g}" \
        --zones a,b,c --zone-round-trip "$1" >"$directory/dev.log" 2>&1 &
    until grep -q '^Ready' "$directory/dev.log"; do
        kill -0 $!
        sleep 0.5
    done
    "$quorate" switchover --hosts "$(list_addresses 1)" --to 1 >/dev/null
    "$quorate" bench load --hosts "$(list_addresses 1)" --shipments "${SHIPMENTS:-200000}" >"$directory/load.log"
}

run_trial() {
    local zone=$1 lost_nodes surviving_nodes pids node
    read -ra lost_nodes <<<"${nodes_by_zone[$zone]}"
    surviving_nodes=()
    for node in 1 2 3 4 5; do
        [[ " ${lost_nodes[*]} " == *" $node "* ]] || surviving_nodes+=("$node")
    done
    pids=$(list_node_pids "${lost_nodes[@]}")
    "$quorate" bench run --hosts "$(list_addresses "${lost_nodes[@]}")" --rate $((rate / 4)) --clients $((client_count / 4)) \
        --batch-rate 0 --warmup 20 --ramp 10 --seconds 8 --shared --skip-invariants >"$directory/lost.log" 2>&1 &
    "$quorate" bench run --hosts "$(list_addresses "${surviving_nodes[@]}")" --rate $((rate * 3 / 4)) --clients $((client_count * 3 / 4)) \
        --warmup 20 --ramp 10 --seconds 10 --shared --expect-failover --fault-command "kill -STOP $pids" >"$directory/surviving.log" 2>&1
    # shellcheck disable=SC2086 # One word for each process.
    kill -CONT $pids
    wait $!
    echo "round_trip_ms=$2 zone=$zone $(tail -n 1 "$directory/surviving.log")"
}

for round_trip_millis; do
    start_cluster "$round_trip_millis"
    for zone in c b a; do
        run_trial "$zone" "$round_trip_millis"
    done
    "$quorate" verify --hosts "$(list_addresses 2)" >"$directory/verify.log"
    stop_cluster
done
