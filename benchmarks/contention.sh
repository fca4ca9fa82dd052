#!/usr/bin/env bash
# Times explicit transactions on hot rows and queues, on the coordinator of a fresh cluster.
# Prints one line for each workload.
#
#   contention.sh [SECONDS]    default 10 s for each workload
set -euo pipefail
# shellcheck source=benchmarks/servers.sh
source "$(dirname "$(readlink -f "$0")")/servers.sh"
ledger=$benchmark_directory/ledger/ledger.sh
seconds=${1:-10}

# print_pgbench_rate NAME: runs the script on standard input.
print_pgbench_rate() {
    pgbench -n -M prepared -c 32 -j 8 -T "$seconds" --max-tries 100 -f - "$conninfo" |
        awk -v name="$1" '/transactions retried/ { retried = $6 } $1 == "tps" { printf "%s tps=%.0f retried=%s\n", name, $3, retried }'
}

start_servers quorate
"$ledger" load "$conninfo" "${SHIPMENTS:-100000}" >&2
"$ledger" run "$conninfo" "$seconds" 128 >&2
for hot_percent in 20 100; do
    echo "ledger_hot_$hot_percent $(HOT_PERCENT=$hot_percent "$ledger" run "$conninfo" "$seconds" 128 | tail -n 1)"
done

psql -X -q -v ON_ERROR_STOP=1 "$conninfo" <<'SQL'
CREATE TABLE stock (id integer PRIMARY KEY, quantity bigint NOT NULL CHECK (quantity >= 0));
INSERT INTO stock VALUES (1, 1000000000);
CREATE TABLE job (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, priority integer NOT NULL);
CREATE INDEX ON job (priority, id);
INSERT INTO job (priority) SELECT 2 FROM generate_series(1, 1000);
SQL
print_pgbench_rate one_row <<'SQL'
BEGIN;
UPDATE stock SET quantity = quantity - 1 WHERE id = 1;
COMMIT;
SQL
print_pgbench_rate priority_queue <<'SQL'
\set priority random(0, 2)
INSERT INTO job (priority) VALUES (:priority);
BEGIN;
SELECT id FROM job ORDER BY priority, id LIMIT 1 FOR UPDATE SKIP LOCKED \gset
DELETE FROM job WHERE id = :id;
COMMIT;
SQL
