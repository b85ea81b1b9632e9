# Prometheus alert rules for the nodes of the job "ruvale". See docs/guides/monitoring.md.
groups:
  - name: ruvale
    rules:
      - alert: RuvaleNodeDown
        expr: up{job="ruvale"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: RuvaleNodeNotReady
        expr: ruvale_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready; see its /health"
      - alert: RuvaleHealthError
        expr: ruvale_health_error == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has the error {{ $labels.code }}"
      - alert: RuvaleHealthWarning
        expr: ruvale_health_warning == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has the warning {{ $labels.code }}"
      - alert: RuvaleMixedVersions
        expr: count(count by (version) (ruvale_build_info)) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Nodes run different releases"
      - alert: RuvaleOutdatedDescription
        expr: ruvale_network_version < scalar(max(ruvale_network_version))
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses an earlier network description"
      - alert: RuvaleQueriesFail
        expr: >-
          sum by (instance) (rate(ruvale_gateway_queries_seconds_count{outcome!="released"}[15m]))
          / sum by (instance) (rate(ruvale_gateway_queries_seconds_count[15m])) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of the queries of {{ $labels.instance }} fail"
      - alert: RuvaleSharesRefused
        expr: increase(ruvale_site_refused_requests_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refused a request for shares; run ruvale site audit"
      - alert: RuvaleLinkageAlarm
        expr: ruvale_shuffler_linkage_alarm == 1
        labels: {severity: critical}
        annotations:
          summary: "The linkage is implausible; see /health of {{ $labels.instance }}"
      - alert: RuvaleBatchDeferred
        expr: ruvale_site_overdue_seconds > 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A batch of {{ $labels.instance }} is 14 days overdue; its receipt has the remedy"
      - alert: RuvaleBatchOverdue
        expr: ruvale_site_overdue_seconds > 900 unless ruvale_site_deferred_batches > 0
        labels: {severity: warning}
        annotations:
          summary: "A batch of {{ $labels.instance }} is overdue"
