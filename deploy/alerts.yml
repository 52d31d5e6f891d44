# Prometheus alert rules for nodes scraped as the job `roost`. docs/operations/runbook.md says what to do.
# They hold for scrapes up to a minute apart. A rate needs two samples, so no range is under two minutes.
groups:
  - name: roost
    rules:
      - alert: RoostNodeDown
        expr: up{job="roost"} == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} does not answer" }

      - alert: RoostNoNodeIsScraped
        expr: absent(up{job="roost"})
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Prometheus has no targets in the job `roost`, so no other alert can fire" }

      - alert: RoostNodeUnconfirmed
        expr: roost_healthy == 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has not caught up, or its shards cannot commit; `roost status` says whom to start, or to name in `roost recover --without`" }

      # It may miss scrapes, or restart between two.
      - alert: RoostNodeLimps
        expr: avg_over_time(roost_limping[2m]) > 0.5
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is starved of CPU, or keeps pausing, restarting or losing its links" }

      - alert: RoostEffectsOverloaded
        expr: roost_effects_overloaded > 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has more effects than it can finish, and refuses new work" }

      - alert: RoostShardsStopped
        expr: roost_shards_stopped > 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Shards of {{ $labels.instance }} cannot commit; run `roost status`" }

      - alert: RoostShardsHaveNoSpareCopy
        expr: roost_shard_copies_min <= 3
        for: 1m
        labels: { severity: page }
        annotations: { summary: "One more failure stops a shard of {{ $labels.instance }}; run `roost status`" }

      - alert: RoostShardsShort
        expr: roost_shards_short > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Shards of {{ $labels.instance }} have fewer than five current copies" }

      - alert: RoostDiskFilling
        expr: roost_disk_free_bytes / roost_disk_size_bytes < 0.2
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Less than a fifth of the disk of {{ $labels.instance }} is free" }

      - alert: RoostDiskNearlyFull
        expr: roost_disk_free_bytes / roost_disk_size_bytes < 0.05 or predict_linear(roost_disk_free_bytes[30m], 2 * 3600) < 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} will soon stop for lack of disk space" }

      - alert: RoostShardHasGoneBack
        expr: roost_shards_gone_back > 0 or roost_arrivals_refused_total > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has found that a shard recovered from old disks; run `roost status`" }

      - alert: RoostWritesWereLost
        expr: roost_set_aside_has_lost_writes > 0
        labels: { severity: page }
        annotations: { summary: "A shard recovered without {{ $labels.instance }} and lost writes; keep what that node set aside" }

      - alert: RoostWritesWereAbandoned
        expr: roost_has_abandoned_writes > 0
        labels: { severity: ticket }
        annotations: { summary: "A shard recovered without the last writes of {{ $labels.instance }}; check them in its data/abandoned-writes/" }

      - alert: RoostDataSetAside
        expr: roost_set_aside_bytes > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} set data aside; keep it until `roost status` says that it is not needed" }

      # Failures between every two scrapes, or else now and then for longer. A failover is neither: it spans two
      # intervals at most, and is never in both of the longer ranges.
      - alert: RoostObjectsUnavailable
        expr: >-
          sum(irate(roost_responses_total{status="503"}[2m])) / sum(irate(roost_responses_total[2m])) > 0.001
          or sum(rate(roost_responses_total{status="503"}[3m])) / sum(rate(roost_responses_total[3m])) > 0.001
          and sum(rate(roost_responses_total{status="503"}[3m] offset 4m)) / sum(rate(roost_responses_total[3m] offset 4m)) > 0.001
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Requests find no owner; run `roost status`" }

      # No object is 500 ms away, so this holds wherever the callers are. A failover has left the range before `for` is over.
      - alert: RoostCallsAreSlow
        expr: >-
          1 - sum by (instance) (rate(roost_call_seconds_bucket{le="0.5"}[3m])) / sum by (instance) (rate(roost_call_seconds_count[3m])) > 0.01
          and sum by (instance) (rate(roost_call_seconds_count[3m])) > 1
        for: 4m
        labels: { severity: page }
        annotations: { summary: "Over 1% of the calls through {{ $labels.instance }} take over 500 ms; its log has examples" }

      - alert: RoostCallsAreDelayed
        expr: >-
          1 - sum by (instance) (rate(roost_call_delay_seconds_bucket{le="0.01"}[3m])) / sum by (instance) (rate(roost_call_delay_seconds_count[3m])) > 0.05
          and sum by (instance) (rate(roost_call_delay_seconds_count[3m])) > 1
        for: 7m
        labels: { severity: ticket }
        annotations: { summary: "Over 5% of the calls through {{ $labels.instance }} take 10 ms longer than the way to their owners; run `roost top`" }

      - alert: RoostRefusingLoad
        expr: rate(roost_responses_total{status="429"}[3m]) > 10
        for: 7m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} refuses requests; run `roost top`" }

      - alert: RoostNodeNearlyFull
        expr: (rate(roost_driver_cpu_seconds_total[5m]) > 0.8 and rate(roost_driver_cpu_seconds_total[5m]) / rate(roost_batches_total[5m]) > 0.0006) or rate(roost_shard_thread_seconds_total[5m]) > 0.8
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has little time left for its objects; add a machine to its site" }

      - alert: RoostClockIsWrong
        expr: abs(roost_clock_skew_seconds) > 1
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "The wall clock of {{ $labels.instance }} is {{ $value }} s out; check its NTP" }

      - alert: RoostTimeIsDisputed
        expr: roost_clock_dispute_seconds != 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Most wall clocks near {{ $labels.instance }} are {{ $value }} s from the cluster's time; run roost accept-time" }

      - alert: RoostObjectsAreAhead
        expr: increase(roost_objects_ahead_total[10m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} owns objects whose time is in the future" }

      - alert: RoostElectionsRepeat
        expr: increase(roost_failovers_total[5m]) > 10
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Shards near {{ $labels.instance }} keep losing their leader" }

      - alert: RoostHandlerHangs
        expr: roost_stuck_threads > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.handler }} is stuck on {{ $labels.instance }}" }

      - alert: RoostHandlerCrashed
        expr: max(roost_blocks{cause="crash"}) > 0
        labels: { severity: page }
        annotations: { summary: "A handler has crashed a node and is blocked; run `roost status`" }

      - alert: RoostHandlerIsStillBlocked
        expr: max(roost_blocks{cause="operator"}) > 0
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "An operator's block is still in force; run `roost status`" }

      # Errors that a handler returns are often passing, and RoostTenantCodeFails covers them.
      - alert: RoostWorkIsStuck
        expr: sum by (cause) (roost_failed_work{cause!~"errored|closing"}) > 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Work waits for a fix ({{ $labels.cause }}); run `roost failed list`" }

      - alert: RoostObjectStaysClosing
        expr: sum(roost_failed_work{cause="closing"}) > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "An object is past its deadline and answers no call; run `roost failed list`" }

      # Refused sends stay until they are discarded, and 50,000 in one object hold up their senders.
      - alert: RoostRefusalsPileUp
        expr: sum(roost_failed_work{cause="errored"}) > 1000
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "Much refused work is kept; run `roost failed list`" }

      # Every node lacks something from the start of a rolling deploy until its own turn.
      - alert: RoostBuildIsBehind
        expr: roost_build_lacks > 0
        for: 15m
        labels: { severity: page }
        annotations: { summary: "Work for another build waits on {{ $labels.instance }}; run `roost status`" }

      - alert: RoostBackupIsBehind
        expr: max(roost_backup_lag_seconds) > 30
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Recent writes are not backed up; run `roost backup status`" }

      - alert: RoostBackupHasAGap
        expr: sum(increase(roost_backup_gaps_total[15m])) > 0
        labels: { severity: ticket }
        annotations: { summary: "Some times cannot be restored; run `roost backup status`" }

      - alert: RoostTenantCodeFails
        expr: rate(roost_handler_panics_total[5m]) + rate(roost_timer_failures_total[5m]) + rate(roost_effect_failures_total[5m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "Handlers, timers or effects keep failing on {{ $labels.instance }}" }

      - alert: RoostCertificateEndsSoon
        # A public certificate is often renewed only in its last 30 days.
        expr: >-
          roost_certificate_expiry_timestamp_seconds{kind!="https"} - time() < 30 * 86400
          or roost_certificate_expiry_timestamp_seconds{kind="https"} - time() < 10 * 86400
        labels: { severity: ticket }
        annotations: { summary: "The {{ $labels.kind }} certificate of {{ $labels.instance }} ends soon" }
