# Only the leader exports the cluster's metrics. The rules aggregate its instance label away, so that
# a change of leader does not create a second alert. Test: promtool test rules alerts-test.yaml
groups:
  - name: epochlog
    rules:
      - alert: EpochlogNoLeader
        expr: max by (job) (epochlog_coordinator_leader or 0 * up{job=~"epochlog.*"}) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No coordinator leads, so no checkpoint completes."
          runbook: docs/runbook.md#lost-coordinator

      - alert: EpochlogRowsUnavailable
        expr: max by (job) (epochlog_unavailable_blobs) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Saved rows have no replica on a node that is up."
          runbook: docs/runbook.md#lost-disk

      - alert: EpochlogUnderReplicated
        expr: max by (job) (epochlog_under_replicated_blobs) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Blobs have had fewer than three replicas for 10 minutes."
          runbook: docs/runbook.md#lost-disk

      - alert: EpochlogNodeDown
        expr: max by (job, node) (epochlog_node_state{state="down"}) == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is down."
          runbook: docs/runbook.md#lost-worker-or-blob-node

      - alert: EpochlogNodeDegraded
        expr: max by (job, node, evidence) (epochlog_node_evidence) == 1 unless on (job, node) epochlog_node_state{state="down"} == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is degraded: {{ $labels.evidence }}."
          runbook: docs/runbook.md#degraded-node

      - alert: EpochlogBlobDiskAlmostFull
        expr: max by (job, node) (epochlog_blob_free_bytes / (epochlog_blob_free_bytes + epochlog_blob_used_bytes)) < 0.2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has less than 20% of its space free."
          runbook: docs/runbook.md#cap-reached

      - alert: EpochlogCheckpointsStalled
        expr: |
          max by (job, job_name) (
            time() - epochlog_job_last_checkpoint_timestamp_seconds - 2 * epochlog_job_checkpoint_interval_seconds
          ) > 30
          and on (job, job_name) epochlog_job_state{state=~"running|recovering"} == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Job {{ $labels.job_name }} completes no checkpoint."
          runbook: docs/runbook.md#slow-or-stalled-checkpoints

      - alert: EpochlogCheckpointsSlow
        expr: histogram_quantile(0.9, sum by (job, job_name, le) (rate(epochlog_job_checkpoint_latency_seconds_bucket[5m]))) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A tenth of the checkpoints of job {{ $labels.job_name }} take over 1 s."
          runbook: docs/runbook.md#slow-or-stalled-checkpoints

      - alert: EpochlogCapReached
        expr: max by (job, job_name) (epochlog_job_backpressured) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Job {{ $labels.job_name }} is at its backlog cap, and its source is throttled."
          runbook: docs/runbook.md#cap-reached

      - alert: EpochlogCapWithinAnHour
        expr: min by (job, job_name) (epochlog_job_time_to_cap_seconds) < 3600
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Job {{ $labels.job_name }} reaches its backlog cap within an hour."
          runbook: docs/runbook.md#long-sink-outage

      - alert: EpochlogMetadataNearLimit
        expr: min by (job) (epochlog_metadata_time_to_limit_seconds) < 3600
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The coordinators' heap holds the metadata of less than one more hour of backlog."
          runbook: docs/runbook.md#long-sink-outage

      - alert: EpochlogInputRejected
        expr: max by (job, job_name) (epochlog_job_input_rejected) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Invalid input has stopped a split of job {{ $labels.job_name }}."
          runbook: docs/runbook.md#rejected-row

      - alert: EpochlogSinkHostUnreachable
        expr: max by (job, job_name, sink) (epochlog_sink_host_unreachable) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The log keeps all rows of job {{ $labels.job_name }}, because a host of sink {{ $labels.sink }} does not answer."
          runbook: docs/runbook.md#warehouse-failover

      - alert: EpochlogDeadLetters
        expr: |
          sum by (job, job_name) (increase(epochlog_job_dead_letters_total[10m])) > 0
          or sum by (job, job_name, sink) (increase(epochlog_sink_dead_letters_total[10m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Job {{ $labels.job_name }} has written dead letters."
          runbook: docs/runbook.md#rejected-row

      - alert: EpochlogMostlyDeadLetters
        expr: |
          sum by (job, job_name) (rate(epochlog_job_dead_letters_total[2m]))
            > sum by (job, job_name) (rate(epochlog_job_saved_rows_total[2m]))
          or 2 * sum by (job, job_name, sink) (rate(epochlog_sink_dead_letters_total[2m]))
            > sum by (job, job_name, sink) (rate(epochlog_sink_committed_rows_total[2m]))
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "Most rows of job {{ $labels.job_name }} become dead letters."
          runbook: docs/runbook.md#rejected-row

      - alert: EpochlogCertificateExpiring
        expr: max by (job, node) (epochlog_node_certificate_expiring) == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.node }} is about to expire."
          runbook: docs/security.md#certificates

      - alert: EpochlogSourceRetention
        expr: max by (job, job_name) (epochlog_job_source_retention_used_ratio) > 0.5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Unread records of job {{ $labels.job_name }} have used half of Kafka's retention."
          runbook: docs/connectors/kafka.md#lag

      - alert: EpochlogSourceRetentionUnknown
        expr: max by (job, job_name) (epochlog_job_source_unmeasured_splits) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Job {{ $labels.job_name }} cannot measure how much of Kafka's retention it has used."
          runbook: docs/connectors/kafka.md#lag

      - alert: EpochlogSinkStopped
        expr: max by (job, job_name, sink) (epochlog_sink_state{state="stopped"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Sink {{ $labels.sink }} of job {{ $labels.job_name }} needs an operator."
          runbook: docs/runbook.md#rejected-row

      - alert: EpochlogSinkLagging
        expr: max by (job, job_name, sink) (epochlog_sink_lag_seconds) > 300
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Sink {{ $labels.sink }} of job {{ $labels.job_name }} is over 5 minutes behind."
          runbook: docs/runbook.md#long-sink-outage
