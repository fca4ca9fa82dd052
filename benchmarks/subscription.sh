#!/usr/bin/env bash
# Times the initial copy of a PostgreSQL ledger, and the apply of a backlog of its transactions, on
# five nodes of Quorate and on the PostgreSQL peer, alternately. Each run must end with equal tables.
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
trap 'stop_servers; "$peer" stop "$work_directory/publisher"; rm -rf "$work_directory"' EXIT

run_sql() { psql -XAtq -v ON_ERROR_STOP=1 -d "$1" -c "$2"; }
wait_for_true() { until [[ $(run_sql "$1" "$2") == t ]]; do sleep 0.05; done; }
count_transactions() { run_sql "$publisher" 'SELECT count(*) FROM shipment_event'; }
record_result() { printf '%s\t%s\t%s\n' "$system" "$1" "$2" | tee -a "$work_directory/results" >&2; }

digest_tables() {
    local table
    for table in account inventory warehouse shipment shipment_event ledger_entry; do
        PGTZ=UTC run_sql "$1" "COPY $table TO STDOUT" | LC_ALL=C sort | sha256sum
    done
}

time_copy() {
    local start_millis
    psql -Xq -v ON_ERROR_STOP=1 -d "$conninfo" -f "$benchmark_directory/ledger/schema.sql"
    start_millis=$(get_millis)
    run_sql "$conninfo" "CREATE SUBSCRIPTION ledger CONNECTION '$publisher' PUBLICATION ledger" 2>/dev/null
    wait_for_true "$conninfo" "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
    record_result 'copy, ms' $(($(get_millis) - start_millis))
}

# Each dispatch and each move adds one event. The time runs from the first applied transaction to
# the last, since PostgreSQL waits for up to five seconds before it starts a worker.
time_apply() {
    local initial_count count start_millis
    run_sql "$conninfo" 'ALTER SUBSCRIPTION ledger DISABLE'
    wait_for_true "$publisher" 'SELECT NOT bool_or(active) FROM pg_replication_slots'
    run_sql "$publisher" 'INSERT INTO marker VALUES (1)'
    initial_count=$(count_transactions) count=0
    while ((count < ${TRANSACTIONS:-200000})); do
        "$quorate" bench run "${bench_options[@]}" --clients 16 --read-committed --read-percent 0 --batch-rate 0 \
            --warmup 0 --seconds 10 --skip-invariants &>/dev/null
        count=$(($(count_transactions) - initial_count))
    done
    run_sql "$publisher" 'SET synchronous_commit = on; INSERT INTO marker VALUES (2)'
    run_sql "$conninfo" 'ALTER SUBSCRIPTION ledger ENABLE'
    wait_for_true "$conninfo" 'SELECT count(*) > 0 FROM marker'
    start_millis=$(get_millis)
    [[ $system != quorate || -z ${PROFILE_COMMAND:-} ]] || COORDINATOR_PID=${node_pids[coordinator]} bash -c "$PROFILE_COMMAND"
    wait_for_true "$conninfo" 'SELECT count(*) = 2 FROM marker'
    record_result "$1, transactions a second" $((count * 1000 / ($(get_millis) - start_millis)))
    run_sql "$publisher" 'DELETE FROM marker'
    wait_for_true "$conninfo" 'SELECT count(*) = 0 FROM marker'
}

"$peer" start-publisher "$work_directory/publisher" "$publisher_port"
"$quorate" bench load "${bench_options[@]}" --shipments "${SHIPMENTS:-200000}" 2>/dev/null
create_marker='CREATE TABLE marker (id integer PRIMARY KEY)'
run_sql "$publisher" "$create_marker; CREATE PUBLICATION ledger FOR ALL TABLES"
for ((round = 0; round < ${ROUNDS:-3}; round++)); do
    for system in ${SYSTEMS:-quorate postgresql}; do
        start_servers "$system"
        run_sql "$conninfo" "$create_marker"
        time_copy
        time_apply 'first backlog'
        time_apply 'second backlog'
        [[ $(digest_tables "$conninfo") == "$(digest_tables "$publisher")" ]] || { echo "the tables of $system differ" >&2; exit 1; }
        run_sql "$conninfo" 'DROP SUBSCRIPTION ledger' 2>/dev/null
        stop_servers
    done
done
print_results
