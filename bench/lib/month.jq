# Scores a report against $plan, a list of the events of month.json with the second `at` which each began.
# Budgets are for 40,000 consoles, and shrink or grow with the number in the report.

def tenth: . * 10 | round / 10;

. as $report
| ($report.consoles / 40000) as $scale
| [$plan[] | . as $event
  | [(if .event == "surge" then $report.stale_from_ack else $report.stale end)[]
    | select(.second >= $event.at and .second < $event.at + $event.seconds)] as $own
  | . + {
      budget: (if .budget then .budget * $scale else null end),
      stale: ([$own[].console_s] | add // 0),
      longest: ([$own[].longest_s] | max // 0),
      last: ([$own[] | select(.console_s > 0) | .second + 1 - $event.at] | max // 0),
      whole: (($own | length) == .seconds)
    }
  | .verdict = (if .whole | not then "NOT RUN" elif .budget == null then "-"
      elif .stale <= .budget and .longest <= .worst then "within" else "OVER" end)
] as $events
| ([$events[] | (.times // 0) * .stale] | add) as $stale
| ([$events[] | (.times // 0) * (.budget // 0)] | add) as $budget
| [["event", "times", "stale_s", "budget", "worst_s", "allowed", "last_stale_s", "verdict"]]
  + [$events[] | [.event, .times, (.stale | round), (.budget | if . then round else . end), (.longest | tenth), .worst, .last, .verdict]]
  + [["month", null, ($stale | round), ($budget | round), null, null, null,
      (if any($events[]; .whole | not) then "NOT RUN" elif $stale <= $budget then "within" else "OVER" end)]]
| transpose
| map(map(. // "-" | tostring) | (map(length) | max) as $width | map(. + " " * ($width - length + 2)))
| transpose[] | join("") | sub(" +$"; "")
