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
readonly CLIENT_WARMUP_SECONDS=15 P99_LIMIT_MILLIS=25

# Prints the machine's total and stolen CPU ticks.
read_cpu_ticks() { awk '$1 == "cpu" { print $2 + $3 + $4 + $5 + $6 + $7 + $8 + $9, $9 }' /proc/stat; }
run_client() { taskset -c "$(list_cores clients)" "$@"; }

# measure_with_DRIVER RATE: prints the figures of one run, and 0 is a closed loop.
measure_with_pgbench() {
    local start_ticks output
    start_ticks=$(read_cpu_ticks)
    output=$(RATE=${1#0} run_client "$ledger" run "$client_conninfo" "$seconds" "$client_count") || { echo "$output"; return 1; }
    echo "$output" >&2
    echo "$start_ticks $(read_cpu_ticks)" |
        awk -v result="${output##*$'\n'}" '{ printf "%s steal_percent=%.1f\n", result, 100 * ($4 - $2) / ($3 - $1) }'
}

# The client's own JVM needs a warm-up in each run.
measure_with_jdbc() {
    local options output
    read -ra options <<<"${BENCH_OPTIONS:-}"
    output=$(run_client "$quorate" bench run --hosts "$client_hosts" --user "$user" --database "$user" \
        --clients "$client_count" --rate "$1" --hot-percent "${HOT_PERCENT:-20}" \
        --warmup "$CLIENT_WARMUP_SECONDS" --ramp $(($1 > 0 ? CLIENT_WARMUP_SECONDS / 2 : 0)) --seconds "$seconds" "${options[@]}") ||
        { echo "$output"; return 1; }
    echo "$output" >&2
    echo "${output##*$'\n'}"
}

# Prints each system's highest throughput within the p99 limit, for each round and driver.
print_summary() {
    awk -v limit="$P99_LIMIT_MILLIS" '
        { for (i = 1; i <= NF; i++) { split($i, pair, "="); field[pair[1]] = pair[2] } }
        { run = $1 " " $3 }
        !(run in is_listed) { is_listed[run]; runs[run_count++] = run }
        field["p99_ms"] <= limit && field["write_tps"] > best[run, field["system"]] + 0 { best[run, field["system"]] = field["write_tps"] }
        END {
            for (i = 0; i < run_count; i++) {
                quorate = best[runs[i], "quorate"]; postgresql = best[runs[i], "postgresql"]
                printf "%s within %d ms: quorate=%d postgresql=%d", runs[i], limit, quorate, postgresql
                print (postgresql > 0 ? sprintf(" ratio=%.1f", quorate / postgresql) : "")
            }
        }' "$work_directory/results"
}

for ((round = 1; round <= round_count; round++)); do
    for system in ${SYSTEMS:-quorate postgresql}; do
        start_servers "$system"
        if [[ $system == quorate ]]; then
            client_count=${QUORATE_CLIENTS:-128} rates=${QUORATE_RATE:-0}
        else
            client_count=${POSTGRESQL_CLIENTS:-64} rates=${POSTGRESQL_RATE:-0}
        fi
        "$ledger" load "$conninfo" "${SHIPMENTS:-1000000}"
        RATE='' run_client "$ledger" run "$client_conninfo" "$warmup_seconds" "$client_count" >&2
        for rate in $rates; do
            for driver in ${DRIVER:-pgbench}; do
                "measure_with_$driver" "$rate" >"$work_directory/result" || { cat "$work_directory/result"; exit 1; }
                echo "round=$round system=$system driver=$driver clients=$client_count rate=$rate $(<"$work_directory/result")" |
                    tee -a "$work_directory/results"
            done
        done
        stop_servers
    done
done
print_summary
