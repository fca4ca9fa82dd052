#!/usr/bin/env bash
# Combines the last lines of several "quorate bench run" processes: the worst of each time, and the sum of each count.
#
#   summarize-failover.sh LOG_FILE...
set -euo pipefail
awk '/^write_tps=/ {
        report_count++
        for (field = 1; field <= NF; field++) {
            split($field, pair, "=")
            name = pair[1]
            value = pair[2] == "Infinity" ? 1e18 : pair[2] + 0
            if (!(name in totals)) names[++name_count] = name
            if (name !~ /_(ms|percent)$/) totals[name] += value
            else if (value >= totals[name]) totals[name] = value
        }
    }
    END {
        if (report_count != ARGC - 1) {
            printf "expected %d reports, got %d: a run failed\n", ARGC - 1, report_count >"/dev/stderr"
            exit 1
        }
        for (field = 1; field <= name_count; field++) {
            value = totals[names[field]]
            printf "%s=%s%s", names[field], value == 1e18 ? "Infinity" : sprintf("%.10g", value), field < name_count ? " " : "\n"
        }
    }' "$@"
