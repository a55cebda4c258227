# In each test the cluster is healthy for 5 minutes and then fails.
rule_files: [alerts.yaml]
evaluation_interval: 15s

tests:
  - interval: 15s
    input_series:
      - series: 'epochlog_sink_host_unreachable{job="epochlog",instance="c0",job_name="events",sink="warehouse"}'
        values: 0x20 1x40
    alert_rule_test:
      - {alertname: EpochlogSinkHostUnreachable, eval_time: 9m}
      - alertname: EpochlogSinkHostUnreachable
        eval_time: 11m
        exp_alerts:
          - exp_labels: {job: epochlog, job_name: events, sink: warehouse, severity: ticket}
            exp_annotations:
              summary: The log keeps all rows of job events, because a host of sink warehouse does not answer.
              runbook: docs/runbook.md#warehouse-failover

  - interval: 15s
    input_series:
      - series: 'epochlog_job_dead_letters_total{job="epochlog",instance="c0",job_name="events"}'
        values: 0x20 100+100x60
      - series: 'epochlog_job_saved_rows_total{job="epochlog",instance="c0",job_name="events"}'
        values: 0+100x20 2000x60
      - series: 'epochlog_sink_dead_letters_total{job="epochlog",instance="c0",job_name="fees",sink="warehouse"}'
        values: 0x20 1+1x60
      - series: 'epochlog_sink_committed_rows_total{job="epochlog",instance="c0",job_name="fees",sink="warehouse"}'
        values: 0+100x81
      - series: 'epochlog_node_certificate_expiring{job="epochlog",instance="c0",node="worker-0"}'
        values: 0x20 1x60
    alert_rule_test:
      - {alertname: EpochlogDeadLetters, eval_time: 5m}
      - alertname: EpochlogDeadLetters
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, job_name: events, severity: ticket}
            exp_annotations:
              summary: Job events has written dead letters.
              runbook: docs/runbook.md#rejected-row
          - exp_labels: {job: epochlog, job_name: fees, sink: warehouse, severity: ticket}
            exp_annotations:
              summary: Job fees has written dead letters.
              runbook: docs/runbook.md#rejected-row
      - {alertname: EpochlogMostlyDeadLetters, eval_time: 5m}
      - alertname: EpochlogMostlyDeadLetters
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, job_name: events, severity: page}
            exp_annotations:
              summary: Most rows of job events become dead letters.
              runbook: docs/runbook.md#rejected-row
      - {alertname: EpochlogCertificateExpiring, eval_time: 5m}
      - alertname: EpochlogCertificateExpiring
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, node: worker-0, severity: ticket}
            exp_annotations:
              summary: The certificate of worker-0 is about to expire.
              runbook: docs/security.md#certificates

  - interval: 15s
    input_series:
      - series: 'epochlog_metadata_time_to_limit_seconds{job="epochlog",instance="c0"}'
        values: 4000x20 3000x60
    alert_rule_test:
      - {alertname: EpochlogMetadataNearLimit, eval_time: 5m}
      - alertname: EpochlogMetadataNearLimit
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, severity: page}
            exp_annotations:
              summary: The coordinators' heap holds the metadata of less than one more hour of backlog.
              runbook: docs/runbook.md#long-sink-outage

  - interval: 15s
    input_series:
      - series: 'epochlog_job_source_retention_used_ratio{job="epochlog",instance="c0",job_name="events"}'
        values: 0.4x20 0.6x60
      - series: 'epochlog_job_source_unmeasured_splits{job="epochlog",instance="c0",job_name="events"}'
        values: 0x20 1x60
    alert_rule_test:
      - {alertname: EpochlogSourceRetentionUnknown, eval_time: 5m}
      - alertname: EpochlogSourceRetentionUnknown
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, job_name: events, severity: ticket}
            exp_annotations:
              summary: Job events cannot measure how much of Kafka's retention it has used.
              runbook: docs/connectors/kafka.md#lag
      - {alertname: EpochlogSourceRetention, eval_time: 5m}
      - alertname: EpochlogSourceRetention
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, job_name: events, severity: page}
            exp_annotations:
              summary: Unread records of job events have used half of Kafka's retention.
              runbook: docs/connectors/kafka.md#lag

  - interval: 15s
    input_series:
      - series: 'epochlog_coordinator_leader{job="epochlog",instance="c0"}'
        values: 1x20 stale
      - series: 'up{job="epochlog",instance="c0"}'
        values: 1x20 0x60
    alert_rule_test:
      - {alertname: EpochlogNoLeader, eval_time: 5m}
      - alertname: EpochlogNoLeader
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, severity: page}
            exp_annotations:
              summary: No coordinator leads, so no checkpoint completes.
              runbook: docs/runbook.md#lost-coordinator

  - interval: 15s
    input_series:
      - series: 'epochlog_unavailable_blobs{job="epochlog",instance="c0"}'
        values: 0x20 3x60
    alert_rule_test:
      - {alertname: EpochlogRowsUnavailable, eval_time: 5m}
      - alertname: EpochlogRowsUnavailable
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, severity: page}
            exp_annotations:
              summary: Saved rows have no replica on a node that is up.
              runbook: docs/runbook.md#lost-disk

  - interval: 15s
    input_series:
      - series: 'epochlog_under_replicated_blobs{job="epochlog",instance="c0"}'
        values: 0x20 3x60
    alert_rule_test:
      - {alertname: EpochlogUnderReplicated, eval_time: 5m}
      - alertname: EpochlogUnderReplicated
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, severity: ticket}
            exp_annotations:
              summary: Blobs have had fewer than three replicas for 10 minutes.
              runbook: docs/runbook.md#lost-disk

  - interval: 15s
    input_series:
      - series: 'epochlog_node_state{job="epochlog",instance="c0",node="blob-1",state="down"}'
        values: 0x20 1x60
    alert_rule_test:
      - {alertname: EpochlogNodeDown, eval_time: 5m}
      - alertname: EpochlogNodeDown
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, node: blob-1, severity: ticket}
            exp_annotations:
              summary: blob-1 is down.
              runbook: docs/runbook.md#lost-worker-or-blob-node

  - interval: 15s
    input_series:
      - series: 'epochlog_node_evidence{job="epochlog",instance="c0",node="worker-1",evidence="its report took 800 ms"}'
        values: _x20 1x60
      - series: 'epochlog_node_evidence{job="epochlog",instance="c0",node="worker-2",evidence="no heartbeat"}'
        values: 1x80
      - series: 'epochlog_node_state{job="epochlog",instance="c0",node="worker-2",state="down"}'
        values: 1x80
    alert_rule_test:
      - {alertname: EpochlogNodeDegraded, eval_time: 6m}
      - alertname: EpochlogNodeDegraded
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, node: worker-1, evidence: its report took 800 ms, severity: ticket}
            exp_annotations:
              summary: "worker-1 is degraded: its report took 800 ms."
              runbook: docs/runbook.md#degraded-node

  - interval: 15s
    input_series:
      - series: 'epochlog_blob_free_bytes{job="epochlog",instance="c0",node="blob-1"}'
        values: 50x20 10x60
      - series: 'epochlog_blob_used_bytes{job="epochlog",instance="c0",node="blob-1"}'
        values: 90x81
    alert_rule_test:
      - {alertname: EpochlogBlobDiskAlmostFull, eval_time: 5m}
      - alertname: EpochlogBlobDiskAlmostFull
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, node: blob-1, severity: ticket}
            exp_annotations:
              summary: blob-1 has less than 20% of its space free.
              runbook: docs/runbook.md#cap-reached

  - interval: 15s
    input_series:
      - series: 'epochlog_job_last_checkpoint_timestamp_seconds{job="epochlog",instance="c0",job_name="events"}'
        values: 0+15x20 300x60
      - series: 'epochlog_job_checkpoint_interval_seconds{job="epochlog",instance="c0",job_name="events"}'
        values: 1x81
      - series: 'epochlog_job_state{job="epochlog",instance="c0",job_name="events",state="recovering"}'
        values: 1x81
      - series: 'epochlog_job_last_checkpoint_timestamp_seconds{job="epochlog",instance="c0",job_name="ended"}'
        values: 0x81
      - series: 'epochlog_job_checkpoint_interval_seconds{job="epochlog",instance="c0",job_name="ended"}'
        values: 1x81
      - series: 'epochlog_job_state{job="epochlog",instance="c0",job_name="ended",state="running"}'
        values: 0x81
    alert_rule_test:
      - {alertname: EpochlogCheckpointsStalled, eval_time: 5m}
      - alertname: EpochlogCheckpointsStalled
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, job_name: events, severity: page}
            exp_annotations:
              summary: Job events completes no checkpoint.
              runbook: docs/runbook.md#slow-or-stalled-checkpoints

  - interval: 15s
    input_series:
      - series: 'epochlog_job_checkpoint_latency_seconds_bucket{job="epochlog",instance="c0",job_name="events",le="1.0"}'
        values: 0+15x20 300x60
      - series: 'epochlog_job_checkpoint_latency_seconds_bucket{job="epochlog",instance="c0",job_name="events",le="3.0"}'
        values: 0+15x81
      - series: 'epochlog_job_checkpoint_latency_seconds_bucket{job="epochlog",instance="c0",job_name="events",le="+Inf"}'
        values: 0+15x81
    alert_rule_test:
      - {alertname: EpochlogCheckpointsSlow, eval_time: 5m}
      - alertname: EpochlogCheckpointsSlow
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, job_name: events, severity: ticket}
            exp_annotations:
              summary: A tenth of the checkpoints of job events take over 1 s.
              runbook: docs/runbook.md#slow-or-stalled-checkpoints

  - interval: 15s
    input_series:
      - series: 'epochlog_job_backpressured{job="epochlog",instance="c0",job_name="events"}'
        values: 0x20 1x60
    alert_rule_test:
      - {alertname: EpochlogCapReached, eval_time: 5m}
      - alertname: EpochlogCapReached
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, job_name: events, severity: page}
            exp_annotations:
              summary: Job events is at its backlog cap, and its source is throttled.
              runbook: docs/runbook.md#cap-reached

  - interval: 15s
    input_series:
      - series: 'epochlog_job_time_to_cap_seconds{job="epochlog",instance="c0",job_name="events"}'
        values: 3950-15x81
    alert_rule_test:
      - {alertname: EpochlogCapWithinAnHour, eval_time: 5m}
      - alertname: EpochlogCapWithinAnHour
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, job_name: events, severity: page}
            exp_annotations:
              summary: Job events reaches its backlog cap within an hour.
              runbook: docs/runbook.md#long-sink-outage

  - interval: 15s
    input_series:
      - series: 'epochlog_job_input_rejected{job="epochlog",instance="c0",job_name="events"}'
        values: 0x20 1x60
    alert_rule_test:
      - {alertname: EpochlogInputRejected, eval_time: 5m}
      - alertname: EpochlogInputRejected
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, job_name: events, severity: page}
            exp_annotations:
              summary: Invalid input has stopped a split of job events.
              runbook: docs/runbook.md#rejected-row

  - interval: 15s
    input_series:
      - series: 'epochlog_sink_state{job="epochlog",instance="c0",job_name="events",sink="warehouse",state="stopped"}'
        values: 0x20 1x60
    alert_rule_test:
      - {alertname: EpochlogSinkStopped, eval_time: 5m}
      - alertname: EpochlogSinkStopped
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, job_name: events, sink: warehouse, severity: page}
            exp_annotations:
              summary: Sink warehouse of job events needs an operator.
              runbook: docs/runbook.md#rejected-row

  - interval: 15s
    input_series:
      - series: 'epochlog_sink_lag_seconds{job="epochlog",instance="c0",job_name="events",sink="warehouse"}'
        values: 1x20 0+15x60
    alert_rule_test:
      - {alertname: EpochlogSinkLagging, eval_time: 5m}
      - alertname: EpochlogSinkLagging
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: epochlog, job_name: events, sink: warehouse, severity: ticket}
            exp_annotations:
              summary: Sink warehouse of job events is over 5 minutes behind.
              runbook: docs/runbook.md#long-sink-outage
