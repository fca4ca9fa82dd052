#!/usr/bin/env bash
# Times built-in functions on two servers, alternately, and checks that their results agree.
#
#   functions.sh QUORATE_CONNINFO POSTGRES_CONNINFO [ROW_COUNT]    default 500,000 rows
#
# Each line gives the best and the worst of three runs, in milliseconds, after one warm-up run.
set -euo pipefail
servers=("${1:?usage: functions.sh QUORATE_CONNINFO POSTGRES_CONNINFO [ROW_COUNT]}" "${2:?POSTGRES_CONNINFO is required}")
row_count=${3:-500000}

# Prints the result of a query and then its time.
time_query() {
    PGTZ=America/New_York psql -X -q -At -v ON_ERROR_STOP=1 -d "$1" -c '\timing on' -c "$2" | sed -E 's/^Time: ([0-9]+).*/\1/'
}

format_range() { printf '%s\n' "$@" | sort -n | sed -n '1p;$p' | paste -sd-; }

echo '| Select list | Quorate | PostgreSQL |'
echo '|---|---|---|'
while read -r select_list; do
    query="SELECT $select_list FROM generate_series(1, $row_count) n"
    times=('' '')
    results=('' '')
    for run in 0 1 2 3; do
        for index in 0 1; do
            output=$(time_query "${servers[index]}" "$query")
            results[index]=$(head -n 1 <<<"$output")
            ((run == 0)) || times[index]+="$(tail -n 1 <<<"$output")"$'\n'
        done
    done
    [[ ${results[0]} == "${results[1]}" ]] || { echo "results differ for $select_list: ${results[*]}" >&2; exit 1; }
    echo "| \`${select_list//|/\\|}\` | $(format_range "${times[0]%$'\n'}") | $(format_range "${times[1]%$'\n'}") |"
done <<'SQL'
sum(n::bigint * 3 + n % 7)
sum(n * 1.05 - 0.25)
sum(n / 7.0)
sum(sqrt(n::numeric))
sum(ln(n::numeric)) FILTER (WHERE n % 20 = 0)
sum((n / 7.0::float8)::numeric)
max((n / 7.0::float8)::text)
sum((n || '.25')::numeric(12, 1))
count(DISTINCT n * 0.10)
stddev(n)
max(md5(n::text))
max(upper('shipment-' || n))
max(replace(lpad(n::text, 60, 'ab'), 'ba', '-'))
max(split_part('a,b,' || n || ',d,e,f', ',', 3))
max(format('%s:%L', n, 'a'))
count(*) FILTER (WHERE md5(n::text) LIKE '%ab_d%')
count(*) FILTER (WHERE md5(n::text) ILIKE '%AB_D%')
count(*) FILTER (WHERE md5(n::text) ~ '[a-c]{3}\d+$')
max(regexp_replace('id-' || n || '-x', '(\d+)-', '<\1>'))
max(to_timestamp(n * 997) + interval '1 month 1 day')
max(date_trunc('month', to_timestamp(n * 997)))
max(to_timestamp(n * 997) AT TIME ZONE 'Europe/Berlin')
sum(extract(hour FROM to_timestamp(n * 997)))
max(to_timestamp(n * 997)::text::timestamptz)
max((n || ' minutes')::interval)
max(to_char(to_timestamp(n * 997), 'YYYY-MM-DD HH24:MI:SS'))
max(to_char(n, 'FM999,999,990.00'))
max(('{"id": ' || n || ', "tags": ["a", "b"], "kind": "moved"}')::jsonb ->> 'id')
max(('{"id": ' || n || ', "tags": ["a", "b"], "kind": "moved"}')::json ->> 'id')
count(*) FILTER (WHERE jsonb_build_object('id', n, 'kind', 'moved') @> '{"id": 7}')
length(jsonb_agg(n)::text)
count(*) FILTER (WHERE ARRAY[n % 10, n % 7, 3] @> '{3, 4}')
max(('{1,2,' || n || '}')::int[]::text)
length(string_agg(n::text, ',')), cardinality(array_agg(n))
SQL
