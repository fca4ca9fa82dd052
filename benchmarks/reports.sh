#!/usr/bin/env bash
# Runs the ledger at a fixed rate beside two clients that repeat a GROUP BY over its entries, serially
# and in parallel. Prints the ledger's figures and the mean time of the report for each.
#
#   reports.sh [RATE] [SECONDS]    default 20,000 transactions a second for 8 s
set -euo pipefail
# shellcheck source=benchmarks/servers.sh
source "$(dirname "$(readlink -f "$0")")/servers.sh"
ledger=$benchmark_directory/ledger/ledger.sh
seconds=${2:-8}

start_servers quorate
"$ledger" load "$conninfo" 300000
"$ledger" run "$conninfo" 10 128 >/dev/null
echo 'SELECT account_id % 100, sum(amount) FROM ledger_entry GROUP BY 1' >"$work_directory/report.sql"
for helper_count in 0 11; do
    PGOPTIONS="-c max_parallel_workers_per_gather=$helper_count" \
        pgbench -n -c 2 -T "$seconds" -f "$work_directory/report.sql" "$conninfo" >"$work_directory/report.out" &
    report_pid=$!
    result=$(RATE=${1:-20000} "$ledger" run "$conninfo" "$seconds" 128 | tail -n 1)
    wait "$report_pid"
    echo "helpers=$helper_count $result report_ms=$(awk '/^latency average/ { print $4 }' "$work_directory/report.out")"
done
