#!/usr/bin/env bash
# Runs the ledger on Quorate and on the PostgreSQL peer alternately, each time on a fresh cluster
# with fresh data, and prints one line for each run. README.md describes the variables.
#
#   compare.sh [ROUNDS] [SECONDS]    default 3 rounds, and 30 s for each run
set -euo pipefail
benchmark_directory=$(dirname "$(readlink -f "$0")")
# shellcheck source=benchmarks/servers.sh
source "$benchmark_directory/servers.sh"
ledger=$benchmark_directory/ledger/ledger.sh
round_count=${1:-3}
default_seconds=${2:-30}
readonly PGBENCH_WARMUP_SECONDS=3 JDBC_WARMUP_SECONDS=14

# Prints the machine's total and stolen CPU ticks.
read_cpu_ticks() { awk '$1 == "cpu" { print $2 + $3 + $4 + $5 + $6 + $7 + $8 + $9, $9 }' /proc/stat; }
run_pinned() { taskset -c "$(list_cores clients)" "$@"; }
run_pgbench() { SKIP_INVARIANTS=1 run_pinned "$ledger" run "$client_conninfo" "$1" "$clients"; }

# The last line of a measure_with_DRIVER has the figures of one run.
measure_with_pgbench() {
    local start_ticks output
    start_ticks=$(read_cpu_ticks)
    output=$(PGOPTIONS="${isolation:+-c default_transaction_isolation=read\\ committed}" RATE=${offered_rate#0} \
        WARMUP_SECONDS=$PGBENCH_WARMUP_SECONDS run_pgbench "$seconds") || { echo "$output" && return 1; }
    echo "$start_ticks $(read_cpu_ticks)" |
        OUTPUT=$output awk '{ printf "%s steal_percent=%.1f\n", ENVIRON["OUTPUT"], 100 * ($4 - $2) / ($3 - $1) }'
}

measure_with_jdbc() {
    local options
    read -ra options <<<"${isolation:+--read-committed} ${BENCH_OPTIONS:-}"
    run_pinned "$quorate" bench run --hosts "$client_hosts" --user "$user" --database "$user" --skip-invariants \
        --clients "$clients" --rate "$offered_rate" --hot-percent "${HOT_PERCENT:-20}" --seconds "$seconds" \
        --warmup "$JDBC_WARMUP_SECONDS" --ramp $((rate > 0 ? JDBC_WARMUP_SECONDS / 2 : 0)) "${options[@]}"
}

# parse_run NAME=VALUE,...: sets the variables of one run, and the clients' hosts.
parse_run() {
    local setting
    driver=pgbench rate=0 seconds=$default_seconds isolation='' hosts=all clients=128
    for setting in ${1//,/ }; do
        [[ $setting =~ ^(driver=(pgbench|jdbc)|(clients|rate|seconds)=(0|[1-9][0-9]*)|rate=[1-9][0-9]*[%x]|hosts=(all|followers|coordinator)|isolation=read-committed)$ ]] ||
            { echo "invalid setting of a run: $setting" >&2 && exit 2; }
        declare -g "$setting"
    done
    [[ $rate != *% ]] || rate=$((${closed_loop_rate:?a rate in percent must follow a closed-loop run} * ${rate%\%} / 100))
    [[ $rate != *x ]] || rate=$((${best_postgresql_rate:?a rate as a multiple must follow a run of PostgreSQL} * ${rate%x}))
    # One transaction in five is a read.
    offered_rate=$((rate * 5 / 4))
    CLIENT_NODES=$hosts select_client_hosts "$system"
}

prepare_system() {
    local warmup_seconds=${WARMUP:-40}
    # The ports differ, so that both clusters can be up at once.
    [[ $system == quorate ]] && base_port=$first_port || base_port=$((first_port + 300))
    start_servers "$system"
    endpoints_by_system[$system]="$port $user $conninfo"
    parse_run "${runs[0]}"
    "$ledger" load "$conninfo" "${SHIPMENTS:-1000000}"
    # Only Quorate compiles its code, so PostgreSQL needs no more than to fill its caches.
    [[ $system == quorate ]] || warmup_seconds=$((warmup_seconds / 4 + 1))
    run_pgbench "$warmup_seconds" >&2
}

declare -A runs_by_system=([quorate]=${QUORATE_RUNS:-clients=128} [postgresql]=${POSTGRESQL_RUNS:-clients=64})
declare -A endpoints_by_system=()
for ((round = 1; round <= round_count; round++)); do
    for system in ${SYSTEMS:-quorate postgresql}; do
        read -r -d '' -a runs <<<"${runs_by_system[$system]}" || true # Without a NUL, read reports the end of the input.
        unset closed_loop_rate
        [[ -n ${REUSE_CLUSTERS:-} && $round -gt 1 ]] || prepare_system
        read -r port user conninfo <<<"${endpoints_by_system[$system]}"
        for run in "${runs[@]}"; do
            parse_run "$run"
            "measure_with_$driver" | tee "$work_directory/output" >&2
            result=$(tail -n 1 "$work_directory/output")
            echo "round=$round system=$system $run offered_write_tps=$rate $result"
            ((rate > 0)) || closed_loop_rate=$(grep -oP 'write_tps=\K[0-9]+' <<<"$result")
            if [[ $system == postgresql ]] && ((rate == 0 && closed_loop_rate > ${best_postgresql_rate:-0})); then
                best_postgresql_rate=$closed_loop_rate
            fi
        done
        [[ -n ${REUSE_CLUSTERS:-} && $round -lt $round_count ]] || "$ledger" check "$conninfo" >&2
        [[ -n ${REUSE_CLUSTERS:-} ]] || stop_servers
    done
done
