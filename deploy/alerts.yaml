# Alert rules for Prometheus. Each cluster needs a job of its own, whose name starts with "abreast".
groups:
  - name: abreast
    rules:
      - alert: AbreastHasNoLeader
        expr: >
          count by (job) (up{job=~"abreast.*"})
          unless count by (job) (abreast_leader * abreast_ready == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} has no leader, so it takes no commits. Bring back a majority of its voters."
      - alert: AbreastNodeIsDown
        expr: up{job=~"abreast.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer, or refuses the token of the scrape."
      - alert: AbreastNodeIsNotReady
        expr: abreast_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} serves no consoles. Its log says what it is waiting for."
      - alert: AbreastLeaderKeepsChanging
        expr: max by (job) (changes(abreast_raft_term[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} keeps holding elections. Look for a slow disk or network among its voters."
      - alert: AbreastNodeIsBehind
        expr: abreast_lag_seconds > 1 and abreast_ready == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is over a second behind the leader."
      - alert: AbreastGroupsLag
        expr: rate(abreast_lagging_notices_total[2m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Consoles on {{ $labels.instance }} show stale rows. Run 'abreast views' to find the slow member."
      - alert: AbreastCommitsAreSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(abreast_commit_seconds_bucket[2m]))) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "One commit in a hundred takes over 250 ms in {{ $labels.job }}."
      - alert: AbreastRefusesCommits
        expr: sum by (job) (rate(abreast_commits_refused_total{code="overloaded"}[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} gets more commits than it can take."
      - alert: AbreastRefusesConsoles
        expr: rate(abreast_overloaded_total[2m]) + rate(abreast_connections_refused_total[2m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no room for more groups, reads or connections. Add a replica."
      - alert: AbreastGraphIsNearlyFull
        expr: >
          abreast_graph_size_bytes / abreast_graph_capacity_bytes > 0.8
          or abreast_graph_size_bytes / (abreast_graph_limit_bytes > 0) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The graph fills over 80% of its room on {{ $labels.instance }}. Add memory before commits are refused."
      - alert: AbreastDiskIsNearlyFull
        expr: >
          abreast_disk_free_bytes < 0.1 * abreast_disk_bytes
          or abreast_disk_free_bytes < 2 * abreast_graph_size_bytes + 256 * 1024 * 1024
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The data folder of {{ $labels.instance }} is short of disk space. Add some before commits are refused."
      - alert: AbreastTakesOnlyDeletes
        expr: abreast_disks_full == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Most voters' disks in {{ $labels.job }} are nearly full, so it refuses commits that store data. Free some space."
