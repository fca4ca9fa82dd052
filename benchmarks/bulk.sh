#!/usr/bin/env bash
# Times bulk writes on Quorate and on the PostgreSQL peer alternately, each time on a fresh cluster.
# Prints one line for each operation: the milliseconds of Quorate's rounds against those of PostgreSQL's.
#
#   bulk.sh [ROUNDS] [SUITE...]    default 3 rounds of the suites writes, pgbench and ledger
set -euo pipefail
# shellcheck source=benchmarks/servers.sh
source "$(dirname "$(readlink -f "$0")")/servers.sh"
round_count=${1:-3}
suites=("${@:2}")
((${#suites[@]} > 0)) || suites=(writes pgbench ledger)

print_duration() {
    local start_millis
    start_millis=$(date +%s%3N)
    "${@:2}" >"$work_directory/output" 2>&1 || { cat "$work_directory/output" >&2; return 1; }
    printf '%s\t%d\n' "$1" $(($(date +%s%3N) - start_millis))
}

run_writes_suite() {
    (cd "$work_directory" && psql -X -v rows=500000 -f "$benchmark_directory/writes.sql" "$conninfo") |
        awk '$1 == "Time:" { printf "%s\t%d\n", name, $2 } { name = $0 }'
}

run_pgbench_suite() {
    print_duration 'pgbench -i -s 30' pgbench -i -q -s 30 "$conninfo"
    print_duration 'Index in key order' psql -X "$conninfo" -c 'CREATE INDEX ON pgbench_accounts (bid, aid)'
    print_duration 'Index in random order' \
        psql -X "$conninfo" -c 'CREATE INDEX ON pgbench_accounts ((aid::bigint * 7919 % 1000003))'
    pgbench -i -I d "$conninfo" 2>/dev/null
}

run_ledger_suite() {
    print_duration 'Ledger load' "$benchmark_directory/ledger/ledger.sh" load "$conninfo"
}

for ((round = 1; round <= round_count; round++)); do
    for system in quorate postgresql; do
        start_servers "$system"
        for suite in "${suites[@]}"; do
            "run_${suite}_suite" | sed "s/^/$system\t/" >>"$work_directory/results"
        done
        stop_servers
    done
done
print_results
