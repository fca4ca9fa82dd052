#!/usr/bin/env bash
# Runs the workloads of contended/ on Quorate and on the PostgreSQL peer alternately, at both isolation
# levels, and prints the transactions a second and the share that was retried.
#
#   compare-contended.sh [ROUNDS] [SECONDS]    default 3 rounds of 10 s for each workload and level
set -euo pipefail
# shellcheck source=benchmarks/servers.sh
source "$(dirname "$(readlink -f "$0")")/servers.sh"
scripts=$benchmark_directory/contended

# run_pgbench WORKLOAD ISOLATION SECONDS
run_pgbench() {
    PGOPTIONS="-c default_transaction_isolation=${2/_/\\ }" pgbench -n -M prepared -c "$client_count" -j 8 -T "$3" \
        --max-tries 1000 -f "$scripts/$1.sql" "$client_conninfo" |
        awk '/transactions retried/ { retried = $6 } $1 == "tps" { printf "%.0f%s", $3, retried }'
}

for ((round = 1; round <= ${1:-3}; round++)); do
    for system in ${SYSTEMS:-quorate postgresql}; do
        start_servers "$system"
        psql -X -q -v ON_ERROR_STOP=1 -f "$scripts/schema.sql" "$conninfo"
        client_count=${POSTGRESQL_CLIENTS:-64}
        if [[ $system == quorate ]]; then
            client_count=${QUORATE_CLIENTS:-128}
        fi
        for isolation in serializable read_committed; do
            for workload in checkout metering; do
                run_pgbench "$workload" "$isolation" "${WARMUP:-5}" >/dev/null
                result=$(run_pgbench "$workload" "$isolation" "${2:-10}")
                printf '%s\t%s %s\t%s\n' "$system" "$workload" "$isolation" "$result" >>"$work_directory/results"
            done
        done
        if [[ $(psql -X -At -f "$scripts/check.sql" "$conninfo") != t ]]; then
            echo "the totals of $system disagree with its rows" >&2
            exit 1
        fi
        stop_servers
    done
done
print_results
