#!/usr/bin/env bash
# Times the initial copy of a PostgreSQL ledger, and the apply of a backlog of its transactions, on
# five nodes of Quorate and on the PostgreSQL peer, alternately. Both must end with the publisher's rows.
#
# Environment: SHIPMENTS (200000), TRANSACTIONS in a backlog (200000), ROUNDS (3), SYSTEMS, BASE_PORT,
# PROFILE_COMMAND (runs during Quorate's apply, with COORDINATOR_PID), and those of nodes.sh.
set -euo pipefail
# shellcheck source=benchmarks/servers.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/servers.sh"
publisher_port=$((base_port + 50))
publisher="host=127.0.0.1 port=$publisher_port user=postgres dbname=postgres"
bench_options=(--hosts "127.0.0.1:$publisher_port" --user postgres --database postgres)
peer=$benchmark_directory/ledger/postgres-peer.sh
read -ra systems <<<"${SYSTEMS:-quorate postgresql}"
declare -A conninfos
process_count=1
trap 'stop_servers; "$peer" stop "$work_directory/publisher"; rm -rf "$work_directory"' EXIT

run_sql() { PGOPTIONS='-c client_min_messages=warning' psql -XAtq -v ON_ERROR_STOP=1 -d "$1" -c "$2"; }
wait_for_true() { until [[ $(run_sql "$1" "$2") == t ]]; do sleep 0.05; done; }
record_result() { printf '%s\t%s\t%s\n' "$system" "$1" "$2" | tee -a "$work_directory/results" >&2; }

# Each dispatch and each move adds one event.
count_transactions() { run_sql "$publisher" 'SELECT count(*) FROM shipment_event'; }

digest_tables() {
    local table
    for table in account inventory warehouse shipment shipment_event ledger_entry; do
        PGTZ=UTC run_sql "$1" "COPY $table TO STDOUT" | LC_ALL=C sort | sha256sum
    done
}

time_copy() {
    local conninfo=${conninfos[$system]} start_millis
    run_sql "$conninfo" "DROP SUBSCRIPTION IF EXISTS $system"
    run_sql "$conninfo" "DROP SCHEMA public CASCADE; CREATE SCHEMA public; $create_marker"
    psql -Xq -v ON_ERROR_STOP=1 -d "$conninfo" -f "$benchmark_directory/ledger/schema.sql"
    start_millis=$(get_millis)
    run_sql "$conninfo" "CREATE SUBSCRIPTION $system CONNECTION '$publisher' PUBLICATION ledger"
    wait_for_true "$conninfo" "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
    record_result 'copy, ms' $(($(get_millis) - start_millis))
    disable_subscription
}

disable_subscription() {
    run_sql "${conninfos[$system]}" "ALTER SUBSCRIPTION $system DISABLE"
    wait_for_true "$publisher" 'SELECT NOT bool_or(active) FROM pg_replication_slots'
}

# Writes backlog_count transactions between two rows of marker.
write_backlog() {
    local initial_count
    run_sql "$publisher" "INSERT INTO marker VALUES (2 * $round - 1)"
    initial_count=$(count_transactions) backlog_count=0
    while ((backlog_count < ${TRANSACTIONS:-200000})); do
        (run_client run "${bench_options[@]}" --clients 32 --read-committed --read-percent 0 --batch-rate 0 \
            --warmup 0 --seconds 5 --skip-invariants &>/dev/null)
        backlog_count=$(($(count_transactions) - initial_count))
    done
    run_sql "$publisher" "SET synchronous_commit = on; INSERT INTO marker VALUES (2 * $round)"
}

# The time runs from the first applied transaction to the last, since PostgreSQL waits for up to
# five seconds before it starts a worker.
time_apply() {
    local conninfo=${conninfos[$system]} start_millis
    run_sql "$conninfo" "ALTER SUBSCRIPTION $system ENABLE"
    wait_for_true "$conninfo" "SELECT count(*) >= 2 * $round - 1 FROM marker"
    start_millis=$(get_millis)
    [[ $system != quorate || -z ${PROFILE_COMMAND:-} ]] || COORDINATOR_PID=${node_pids[coordinator]} bash -c "$PROFILE_COMMAND"
    wait_for_true "$conninfo" "SELECT count(*) = 2 * $round FROM marker"
    record_result 'backlog, transactions a second' $((backlog_count * 1000 / ($(get_millis) - start_millis)))
    disable_subscription
}

taskset -c "$(list_cores clients)" "$peer" start-publisher "$work_directory/publisher" "$publisher_port"
"$quorate" bench load "${bench_options[@]}" --shipments "${SHIPMENTS:-200000}" >/dev/null
create_marker='CREATE TABLE marker (id integer PRIMARY KEY)'
run_sql "$publisher" "$create_marker; CREATE PUBLICATION ledger FOR ALL TABLES"
for system in "${systems[@]}"; do
    [[ $system == quorate ]] && base_port=$first_port || base_port=$((first_port + 20))
    start_servers "$system"
    conninfos[$system]=$conninfo
done
for ((round = 1; round <= ${ROUNDS:-3}; round++)); do
    for system in "${systems[@]}"; do time_copy; done
done
for ((round = 1; round <= ${ROUNDS:-3}; round++)); do
    write_backlog
    for system in "${systems[@]}"; do time_apply; done
done

digest_tables "$publisher" >"$work_directory/publisher.digest" &
digest_pids=($!)
for system in "${systems[@]}"; do
    digest_tables "${conninfos[$system]}" >"$work_directory/$system.digest" &
    digest_pids+=($!)
done
for pid in "${digest_pids[@]}"; do wait "$pid"; done
for system in "${systems[@]}"; do
    cmp -s "$work_directory"/{publisher,"$system"}.digest || { echo "the tables of $system differ" >&2; exit 1; }
done
print_results
