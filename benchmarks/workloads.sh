#!/usr/bin/env bash
# Times workloads other than the ledger on any PostgreSQL-protocol server, one figure to a line.
#
#   workloads.sh HOST PORT USER [SECONDS] [CLIENTS]    default 20 s, 128 clients
#
# Each rate follows WARMUP unmeasured seconds (default 5), and has its share of retries in parentheses.
# HOST and PORT may be comma-separated lists, over which libpq 16 or later spreads the clients.
set -euo pipefail
export PGHOST=${1:?usage: workloads.sh HOST PORT USER [SECONDS] [CLIENTS]} PGPORT=$2 PGUSER=$3 PGDATABASE=$3
benchmark_directory=$(dirname "$(readlink -f "$0")")
seconds=${4:-20}
client_count=${5:-128}
warmup_seconds=${WARMUP:-5}
export PGOPTIONS='-c client_min_messages=error' PGLOADBALANCEHOSTS=random

run_sql() { psql -X -q -At -v ON_ERROR_STOP=1 -c "$1" >/dev/null; }

print_duration() {
    local start_millis
    start_millis=$(date +%s%3N)
    "${@:2}"
    echo "$1_ms=$(($(date +%s%3N) - start_millis))"
}

print_pgbench_rate() {
    local run=(pgbench -n -M prepared -j 8 --max-tries 100 "${@:2}")
    "${run[@]}" -T "$warmup_seconds" >/dev/null
    "${run[@]}" -T "$seconds" |
        awk -v name="$1" '/transactions retried/ { retried = $6 } $1 == "tps" { printf "%s_tps=%.0f%s\n", name, $3, retried }'
}

# sysbench rejects a list of ports. With empty options, libpq reads PGHOST and PGPORT.
run_sysbench() {
    sysbench oltp_read_write --db-driver=pgsql --pgsql-host= --pgsql-port= --pgsql-user="$PGUSER" \
        --pgsql-db="$PGDATABASE" --pgsql-password="${PGPASSWORD:-}" --tables=8 --table-size=100000 --rand-type=uniform "$@"
}

initialize_pgbench() { pgbench -i -q -s 30 2>/dev/null; }

print_duration load_3m_rows initialize_pgbench
print_duration index_3m_rows run_sql 'CREATE INDEX accounts_branch ON pgbench_accounts (bid, aid)'
run_sql 'DROP INDEX accounts_branch'
print_duration group_3m_rows run_sql 'SELECT bid, count(*), sum(abalance) FROM pgbench_accounts GROUP BY bid'
print_pgbench_rate tpcb -c "$client_count" -b tpcb-like
print_pgbench_rate select_only -c "$client_count" -b select-only

run_sysbench --threads=8 prepare >/dev/null
run_sysbench --threads="$client_count" --time="$warmup_seconds" run >/dev/null
run_sysbench --threads="$client_count" --time="$seconds" run |
    awk -F'[( ]+' '$2 == "transactions:" { count = $3; rate = $4 }
        $2 == "ignored" { printf "sysbench_tps=%.0f(%.3f%%)\n", rate, 100 * $4 / count }'
run_sysbench cleanup >/dev/null

orders_directory=$benchmark_directory/orders
psql -X -q -v ON_ERROR_STOP=1 -v warehouses=32 -f "$orders_directory/schema.sql"
print_pgbench_rate order_entry -c "$client_count" -D warehouses=32 \
    --file="$orders_directory"/{new-order.sql@45,payment.sql@43,order-status.sql@4,delivery.sql@4,stock-level.sql@4}
run_sql 'DROP SCHEMA sales CASCADE'

run_sql 'CREATE TABLE job (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, payload text NOT NULL)'
run_sql 'INSERT INTO job (payload) SELECT md5(n::text) FROM generate_series(1, 1000) AS n'
print_pgbench_rate queue -c 32 -f "$benchmark_directory/queues/fifo.sql"
run_sql "ALTER TABLE job ADD state text NOT NULL DEFAULT 'available', ADD priority integer NOT NULL DEFAULT 2;
    CREATE INDEX ON job (state, priority, id)"
print_pgbench_rate priority_queue -c 32 -f "$benchmark_directory/queues/priority.sql"
run_sql 'DROP TABLE job'
pgbench -i -I d 2>/dev/null
