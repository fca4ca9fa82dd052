#!/usr/bin/env bash
# Times bulk writes on Quorate and on the PostgreSQL peer alternately, each suite on a fresh cluster.
# Prints one line for each operation: the milliseconds of Quorate's rounds against those of PostgreSQL's.
#
#   bulk.sh [ROUNDS] [SUITE...]    default 3 rounds of the suites writes, pgbench, ledger and restore
#
# Environment: SCALE (of pgbench, default 30) and SHIPMENTS (in the dump to restore, default 1,000,000).
set -euo pipefail
# shellcheck source=benchmarks/servers.sh
source "$(dirname "$(readlink -f "$0")")/servers.sh"
round_count=${1:-3}
suites=("${@:2}")
((${#suites[@]} > 0)) || suites=(writes pgbench ledger restore)

run_writes_suite() {
    (cd "$work_directory" && psql -X -v rows=500000 -f "$benchmark_directory/writes.sql" "$conninfo") |
        awk '$1 == "Time:" { printf "%s\t%d\n", name, $2 } { name = $0 }'
}

run_pgbench_suite() {
    print_duration "pgbench -i -s ${SCALE:-30}" pgbench -i -q -s "${SCALE:-30}" "$conninfo"
    print_duration 'Index in key order' psql -X "$conninfo" -c 'CREATE INDEX ON pgbench_accounts (bid, aid)'
    print_duration 'Index in random order' \
        psql -X "$conninfo" -c 'CREATE INDEX ON pgbench_accounts ((aid::bigint * 7919 % 1000003))'
}

run_ledger_suite() {
    print_duration 'Ledger load' "$benchmark_directory/ledger/ledger.sh" load "$conninfo"
}

run_restore_suite() {
    print_duration 'pg_restore -j 4' pg_restore --exit-on-error --no-owner -j 4 -d "$conninfo" "$work_directory/dump"
}

create_dump() {
    start_servers quorate
    "$quorate" bench load --hosts "127.0.0.1:$port" --user "$user" --database "$user" --shipments "${SHIPMENTS:-1000000}" >/dev/null
    pg_dump -Fc -Z1 -f "$work_directory/dump" "$conninfo"
    stop_servers
}

# For its first seconds, each node runs scratch transactions that keep the JIT compilers busy.
wait_for_warm_up() {
    local node deadline=$((SECONDS + 120))
    for node in "${nodes[@]}"; do
        until ((SECONDS > deadline)) || grep -q 'the warm-up committed' "$cluster_directory/node$node.log"; do sleep 0.2; done
    done
}

[[ " ${suites[*]} " != *' restore '* ]] || create_dump
for ((round = 1; round <= round_count; round++)); do
    for suite in "${suites[@]}"; do
        for system in quorate postgresql; do
            start_servers "$system"
            [[ $system != quorate ]] || wait_for_warm_up
            "run_${suite}_suite" | sed "s/^/$system\t/" >>"$work_directory/results"
            stop_servers
        done
    done
done
print_results
