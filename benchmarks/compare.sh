#!/usr/bin/env bash
# Runs the ledger on Quorate and on the PostgreSQL peer alternately, each time on a fresh cluster
# with fresh data, and prints one line for each run. README.md describes the variables.
#
#   compare.sh [ROUNDS] [SECONDS]    default 3 rounds of 30 s
set -euo pipefail
benchmark_directory=$(dirname "$(readlink -f "$0")")
# shellcheck source=benchmarks/servers.sh
source "$benchmark_directory/servers.sh"
ledger=$benchmark_directory/ledger/ledger.sh
round_count=${1:-3}
seconds=${2:-30}
warmup_seconds=${WARMUP:-15}

# Prints the machine's total and stolen CPU ticks.
read_cpu_ticks() { awk '$1 == "cpu" { print $2 + $3 + $4 + $5 + $6 + $7 + $8 + $9, $9 }' /proc/stat; }
run_client() { taskset -c "$(list_cores clients)" "$@"; }

measure_with_pgbench() {
    local start_ticks output
    RATE=$rate run_client "$ledger" run "$client_conninfo" "$warmup_seconds" "$client_count" >&2 || return
    start_ticks=$(read_cpu_ticks)
    output=$(RATE=$rate run_client "$ledger" run "$client_conninfo" "$seconds" "$client_count") || { echo "$output"; return 1; }
    echo "$output" >&2
    echo "$start_ticks $(read_cpu_ticks)" |
        awk -v result="${output##*$'\n'}" '{ printf "%s steal_percent=%.1f\n", result, 100 * ($4 - $2) / ($3 - $1) }'
}

measure_with_jdbc() {
    local options output
    read -ra options <<<"${BENCH_OPTIONS:-}"
    output=$(run_client "$quorate" bench run --hosts "$client_hosts" --user "$user" --database "$user" \
        --clients "$client_count" --rate "${rate:-0}" --hot-percent "${HOT_PERCENT:-20}" \
        --warmup "$warmup_seconds" --seconds "$seconds" "${options[@]}") || { echo "$output"; return 1; }
    echo "$output" >&2
    echo "${output##*$'\n'}"
}

for ((round = 1; round <= round_count; round++)); do
    for system in ${SYSTEMS:-quorate postgresql}; do
        start_servers "$system"
        if [[ $system == quorate ]]; then
            client_count=${QUORATE_CLIENTS:-128} rate=${QUORATE_RATE:-}
        else
            client_count=${POSTGRESQL_CLIENTS:-64} rate=${POSTGRESQL_RATE:-}
        fi
        "$ledger" load "$conninfo" "${SHIPMENTS:-1000000}"
        "measure_with_${DRIVER:-pgbench}" >"$work_directory/result" || { cat "$work_directory/result"; exit 1; }
        echo "round=$round system=$system clients=$client_count $(<"$work_directory/result")"
        stop_servers
    done
done
