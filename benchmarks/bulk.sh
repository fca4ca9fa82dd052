#!/usr/bin/env bash
# Times bulk writes on Quorate and on the PostgreSQL peer alternately, each time on a fresh cluster.
# Prints one line for each operation: the milliseconds of Quorate's rounds against those of PostgreSQL's.
#
#   bulk.sh [ROUNDS] [SUITE...]    default 3 rounds of the suites writes, pgbench and ledger; restore runs alone
set -euo pipefail
# shellcheck source=benchmarks/servers.sh
source "$(dirname "$(readlink -f "$0")")/servers.sh"
round_count=${1:-3}
suites=("${@:2}")
((${#suites[@]} > 0)) || suites=(writes pgbench ledger)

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

run_restore_suite() {
    "$quorate" bench load --hosts "127.0.0.1:$port" --user "$user" --database "$user" --shipments "${SHIPMENTS:-1000000}" 2>/dev/null
    pg_dump -Fc -Z1 -f "$work_directory/dump" "$conninfo"
    psql -X -q "$conninfo" -c 'DROP TABLE ledger_config, warehouse, inventory, account, shipment, shipment_event, ledger_entry, batch_run'
    print_duration 'pg_restore -j 4' pg_restore --exit-on-error -j 4 -d "$conninfo" "$work_directory/dump"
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
