# Makes the table of bench/run from its runs. A column that no run has a figure for is left out.

def brief: if . == null then null elif . >= 100 then round else . * 10 | round / 10 end;
def timed(figure): if (.count // 0) > 0 then figure | brief else null end;
def seconds: if . == null then null else . / 10 | round / 100 end;

def trouble:
  if .report == null then (if .code == 124 or .code == 137 then "out of time" else "no report" end)
  elif any(.nodes[]; .role == "died") then "a node died"
  else .report.problems[0] // (if .code == 0 then null else "exit code \(.code)" end)
  end;

def cells: .report as $r | {
  run, workload, build,
  fresh50: ($r.fresh_ms | timed(.p50)), fresh99: ($r.fresh_ms | timed(.p99)),
  ack50: ($r.ack_ms | timed(.p50)), ack99: ($r.ack_ms | timed(.p99)),
  "commits/s": (if ($r.seconds // 0) > 0 then ([$r.timeline[].commits] | add) / $r.seconds | brief else null end),
  "goodput/s": (if $r and $r.goodput_per_s < 0.99 * ($r.commits_per_s + $r.shed_per_s) then $r.goodput_per_s | brief else null end),
  "shed/s": (if ($r.shed_per_s // 0) > 0 then $r.shed_per_s | brief else null end),
  from_ack99: ($r.fresh_from_ack_ms | timed(.p99)),
  "pushes/s": ($r.pushes_per_s | brief),
  hot: ($r.hot_ms | timed(.max)),
  untouched99: ($r.hot.untouched_fresh_ms | timed(.p99)),
  panel99: ($r.churn.change_ms | timed(.p99)),
  join99: ($r.churn.join_ms | timed(.p99)),
  connect_s: ($r.run.connect_all_s | brief),
  all_fresh_s: ([$r.outages[]?.all_fresh_after_ms] | max | seconds),
  ready_s: (.ready_ms | seconds),
  moves: (if $r then [$r.moves[]] | add // 0 else null end),
  refused: $r.refused_consoles, lost: $r.lost_consoles, violations: $r.violations,
  cores: ([.nodes[].cores] | add | brief),
  GiB: ([.nodes[].gib] | max | brief),
  generator: ($r.generator.cores | brief),
  trouble: (trouble | if . then gsub("[[:cntrl:]]"; " ") | .[:110] else . end)
};

sort_by([(.report.violations // 0) > 0, .report == null, trouble != null, .report.fresh_ms.p99, -(.report.commits_per_s // 0)])
| map(cells) as $runs
| [$runs[0] | keys_unsorted[] as $name | [$runs[][$name]] | select(any(. != null)) | [$name] + map(. // "-" | tostring)]
| map((map(length) | max) as $width | map(. + " " * ($width - length + 1)))
| transpose[] | join("") | sub(" +$"; "")
