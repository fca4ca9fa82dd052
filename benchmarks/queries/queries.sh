#!/usr/bin/env bash
# Times application and reporting queries on two servers, alternately, and checks that their results agree.
#
#   queries.sh load CONNINFO [ORDER_COUNT]                     default 1,000,000 orders, at least 10,000
#   queries.sh run QUORATE_CONNINFO POSTGRES_CONNINFO [REGEX]  the queries whose names match REGEX
#
# Each line gives the best and the worst of three rounds, in milliseconds, after two warm-up rounds.
# A round repeats a fast query in one session, and takes the median. Warm-up repeats it ten times as often.
set -euo pipefail
directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
usage='usage: queries.sh load CONNINFO [ORDER_COUNT] | run QUORATE_CONNINFO POSTGRES_CONNINFO [REGEX]'
export PGTZ=UTC

# Arguments: CONNINFO QUERY REPEAT_COUNT OUTPUT_FILE. Prints the median time.
time_query() {
    for ((repeat = 0; repeat < $3; repeat++)); do printf '%s \\g %s\n' "$2" "$4"; done |
        psql -X -q -At -v ON_ERROR_STOP=1 -d "$1" -c '\timing on' -f - |
        awk '{ print $2 }' | sort -n | sed -n "$((($3 + 1) / 2))p"
}

# Arguments: NAME QUERY. Prints one row of the table.
compare_query() {
    local repeat_counts=(1 1) times=('' '') round index milliseconds
    for round in -1 0 1 2 3; do
        for index in 0 1; do
            milliseconds=$(time_query "${servers[index]}" "$2" "${repeat_counts[index]}" "$output_directory/$index")
            ((round <= 0)) || times[index]+=" $milliseconds"
            repeat_counts[index]=$((1 + (round < 0 ? 400 : 40) / (${milliseconds%.*} + 1)))
        done
    done
    cmp -s "$output_directory"/{0,1} || { echo "results differ for $1" >&2; exit 1; }
    awk -v name="$1" -v times="${times[*]}" '
        function get_min(i) { return t[i] < t[i + 1] ? (t[i] < t[i + 2] ? t[i] : t[i + 2]) : (t[i + 1] < t[i + 2] ? t[i + 1] : t[i + 2]) }
        function get_max(i) { return t[i] > t[i + 1] ? (t[i] > t[i + 2] ? t[i] : t[i + 2]) : (t[i + 1] > t[i + 2] ? t[i + 1] : t[i + 2]) }
        function format_range(i) { return sprintf(get_min(i) < 10 ? "%.2f-%.2f" : "%.0f-%.0f", get_min(i), get_max(i)) }
        BEGIN { split(times, t, " "); printf "| %s | %s | %s | %.1f |\n", name, format_range(1), format_range(4), get_min(1) / get_min(4) }'
}

case ${1:-} in
load)
    psql -X -q -v ON_ERROR_STOP=1 -v "orders=${3:-1000000}" -d "${2:?$usage}" -f "$directory/schema.sql"
    ;;
run)
    servers=("${2:?$usage}" "${3:?$usage}")
    output_directory=$(mktemp -d)
    trap 'rm -rf "$output_directory"' EXIT
    echo '| Query | Quorate | PostgreSQL | Ratio |'
    echo '|---|---|---|---|'
    while IFS=: read -r name query; do
        [[ -z $query || $name == '#'* || ! $name =~ ${4:-.} ]] || compare_query "$name" "$query"
    done <"$directory/queries.txt"
    ;;
*)
    echo "$usage" >&2
    exit 2
    ;;
esac
