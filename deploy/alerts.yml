# Prometheus's rules for one cluster. docs/how-to/alerts.md says what to do about each alert, under its name.
groups:
  - name: freshet
    rules:
      - alert: FreshetGatewayDown
        expr: up{job="freshet"} == 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "Gateway {{ $labels.instance }} does not answer." }

      - alert: FreshetUnavailable
        expr: sum by (instance) (freshet_cluster_state{state=~"starting|unavailable|recovering"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Gateway {{ $labels.instance }} finds no working cluster." }

      - alert: FreshetResultsLate
        expr: >
          sum by (instance) (rate(freshet_gateway_lag_seconds_bucket{le=~"2|2.0"}[5m]))
          / sum by (instance) (rate(freshet_gateway_lag_seconds_count[5m])) < 0.99
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "Results on {{ $labels.instance }} are often more than 2 s old." }

      - alert: FreshetOverloaded
        expr: max(avg_over_time(freshet_cluster_state{state="overloaded"}[5m])) > 0.5
        labels: { severity: critical }
        annotations: { summary: "Ingestion is being slowed or refused." }

      - alert: FreshetPoolBehind
        expr: min by (pool) (freshet_pool_lag_seconds) > 60
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "Pool {{ $labels.pool }} is over a minute behind." }

      - alert: FreshetSourceBehind
        expr: min by (table) (freshet_source_lag_seconds) > 60
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "The source of table {{ $labels.table }} has not been read to its end for over a minute." }

      - alert: FreshetSinkBehind
        expr: min by (sink) (freshet_sink_lag_seconds) > 900 unless on (sink) freshet_sink_state{state="paused"}
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "Sink {{ $labels.sink }} is over 15 minutes behind." }

      - alert: FreshetSinkStopped
        expr: max by (sink) (freshet_sink_state{state="stopped"}) > 0
        labels: { severity: critical }
        annotations: { summary: "Sink {{ $labels.sink }} has stopped." }

      - alert: FreshetWorkerBusy
        expr: max(avg_over_time(freshet_worker_busy_ratio[10m])) > 0.7
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The busiest worker is {{ $value | humanizePercentage }} busy." }

      - alert: FreshetWorkerSlow
        expr: max(freshet_workers{state="slow"}) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} workers are too slow to be used." }

      - alert: FreshetCheckpointsStalled
        expr: >
          max(changes(freshet_epoch{stage="checkpoint"}[2m])) == 0
          and max(changes(freshet_epoch{stage="sealed"}[2m])) > 0
        for: 3m
        labels: { severity: warning }
        annotations: { summary: "Epochs are sealed, but no checkpoint is written." }

      - alert: FreshetProblem
        expr: max(freshet_problems) > 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "The status names a problem." }

      - alert: FreshetViewStopped
        expr: max(freshet_stopped_views) > 0
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "A view or a table is stopped. The status says why. Remove the cause, and RESUME it." }

      - alert: FreshetViewInError
        expr: max(freshet_failing_views) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "A view's query fails on its data. The status says which, and why." }

      - alert: FreshetLateRows
        expr: max(increase(freshet_late_rows_total[10m])) > 0
        labels: { severity: warning }
        annotations: { summary: "Rows are being diverted for coming behind a watermark." }

      - alert: FreshetRejectedRecords
        expr: max by (table) (increase(freshet_rejected_records_total[10m])) > 0
        labels: { severity: warning }
        annotations: { summary: "Records for {{ $labels.table }} are going to its table of errors." }
