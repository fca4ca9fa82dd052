#!/usr/bin/env bash
# Measures logical replication under the ledger, on five nodes of Quorate and of PostgreSQL:
# what publishing costs writers, how fast one slot decodes a backlog, and its lag at a fixed rate.
# Quorate's slot is read on a follower, and PostgreSQL's on the primary.
#
#   logical.sh [RATE] [SECONDS] [SYSTEM...]    default 15,000 arrivals (12,000 writes) a second, 20 s, both
#
# Environment: SHIPMENTS (100000), QUORATE_CLIENTS (256), POSTGRESQL_CLIENTS (96), and those of nodes.sh.
set -euo pipefail
# shellcheck source=benchmarks/servers.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/servers.sh"
rate=${1:-15000} seconds=${2:-20} systems=("${@:3}")
((${#systems[@]} > 0)) || systems=(quorate postgresql)
process_count=1
export WAL_LEVEL=logical

run_sql() { psql -X -q -At -v ON_ERROR_STOP=1 -d "$conninfo" -c "$1" >/dev/null; }
run_bench() { (run_client "$@" --user "$user" --database "$user" 2>"$work_directory/$1.log") || { tail "$work_directory/$1.log" >&2 && return 1; }; }
run_ledger() {
    run_bench run --hosts "$client_hosts" --seconds "$seconds" --warmup 3 --lightweight --shared --skip-invariants \
        --clients "$client_count" "$@" | tail -n 1
}
read_slot() { run_bench stream --hosts "$slot_host" "$@"; }
create_slot() { run_sql "SELECT pg_create_logical_replication_slot('bench', 'pgoutput')"; }
drop_slot() { run_sql "SELECT pg_drop_replication_slot('bench')"; }
end_stream() { run_sql "SELECT pg_logical_emit_message(true, 'end', '')"; }

# record_fields SYSTEM NAME FIELD...: stores those FIELD=VALUE pairs of the standard input.
record_fields() {
    local line field
    line=$(cat)
    for field in "${@:3}"; do
        printf '%s\t%s\t%s\n' "$1" "$2 $field" "$(grep -oP "\\b$field=\\K\\S+" <<<"$line")" | tee -a "$work_directory/results" >&2
    done
}

for system in "${systems[@]}"; do
    start_servers "$system"
    if [[ $system == quorate ]]; then
        slot_host=$(get_address $((coordinator % ${#nodes[@]} + 1))) client_count=${QUORATE_CLIENTS:-256}
    else
        slot_host=127.0.0.1:$port client_count=${POSTGRESQL_CLIENTS:-96}
    fi
    run_bench load --hosts "$client_hosts" --shipments "${SHIPMENTS:-100000}"
    run_ledger >/dev/null
    for _ in 1 2 3; do
        run_ledger | record_fields "$system" unpublished write_tps
        run_sql 'CREATE PUBLICATION ledger FOR ALL TABLES'
        create_slot
        run_ledger | record_fields "$system" published write_tps
        end_stream
        read_slot --keep >/dev/null
        read_slot | record_fields "$system" backlog transactions_per_second rows_per_second
        drop_slot

        create_slot
        read_slot --warmup 5 | record_fields "$system" following lag_p50_ms lag_p99_ms &
        run_ledger --rate "$rate" | record_fields "$system" following write_tps
        end_stream
        wait $!
        drop_slot
        run_sql 'DROP PUBLICATION ledger'
    done
    stop_servers
done
print_results
