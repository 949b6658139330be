# Each check lists all alerts that fire at its time, so a rule that fires wrongly fails it too.
rule_files: [alerts.yml]
tests:
  - name: no node answers
    interval: 1m
    input_series:
      - {series: 'up{job="forkline", instance="a"}', values: 0x20}
      - {series: 'up{job="forkline", instance="b"}', values: 1x9 0x10}
    promql_expr_test:
      - expr: &firing count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 9m
      - expr: *firing
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="ForklineDown", severity="critical"}', value: 1}

  - name: a short restart is silent, and a lost node is not
    interval: 1m
    input_series:
      - &node-up {series: 'up{job="forkline", instance="a"}', values: 1x99}
      - {series: 'forkline_cluster_nodes{job="forkline", instance="a", state="unreachable"}', values: 0 1x2 0x5 1x30}
      - {series: 'forkline_cluster_under_replicated_runs{job="forkline", instance="a"}', values: 0 7x2 0x5 7x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m}
      - {expr: *firing, eval_time: 14m}
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="ForklineNodeUnreachable", severity="warning"}', value: 1}
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="ForklineNodeUnreachable", severity="warning"}', value: 1}
          - {labels: '{alertname="ForklineRunsUnderReplicated", severity="critical"}', value: 1}

  - name: runs and replacements that wait for an operator
    interval: 1m
    input_series:
      - *node-up
      - {series: 'forkline_replica_blocked_runs{job="forkline", instance="a"}', values: 0x9 2x20}
      - {series: 'forkline_cluster_replacements{job="forkline", instance="a", state="waiting"}', values: 1x9 0x20}
      - {series: 'forkline_cluster_replacements{job="forkline", instance="a", state="blocked"}', values: 0x9 1x20}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m}
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="ForklineRunsBlocked", severity="critical"}', value: 1}
          - {labels: '{alertname="ForklineNodeReplacement", severity="warning"}', value: 1}

  - name: a lost majority without open runs, which only the status names
    interval: 1m
    input_series:
      - *node-up
      - {series: 'forkline_cluster_blocking_problems{job="forkline", instance="a"}', values: 0x9 1x40}
      - {series: 'forkline_cluster_healthy{job="forkline", instance="a"}', values: 1x9 0x40}
    promql_expr_test:
      - {expr: *firing, eval_time: 14m}
      - expr: *firing
        eval_time: 39m
        exp_samples:
          - {labels: '{alertname="ForklineOperatorNeeded", severity="critical"}', value: 1}
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="ForklineOperatorNeeded", severity="critical"}', value: 1}
          - {labels: '{alertname="ForklineUnhealthy", severity="critical"}', value: 1}

  - name: etcd loses a member, and then its quorum
    interval: 1m
    input_series:
      - *node-up
      - {series: 'up{job="forkline-etcd", instance="e"}', values: 1x4 0x20}
      - {series: 'etcd_server_has_leader{job="forkline-etcd", instance="f"}', values: 1x14 0x10}
      - {series: 'forkline_metadata_up{job="forkline", instance="a"}', values: 1x14 0x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m}
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ForklineEtcdMemberDown", severity="warning"}', value: 1}
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ForklineEtcdMemberDown", severity="warning"}', value: 2}
          - {labels: '{alertname="ForklineMetadataDown", severity="critical"}', value: 1}

  - name: etcd fills; the Kubernetes control plane's own etcd does not count
    interval: 1m
    input_series:
      - *node-up
      - {series: 'forkline_metadata_used_bytes{job="forkline", instance="a"}', values: 79x19 81x19 96x9}
      - {series: 'forkline_metadata_quota_bytes{job="forkline", instance="a"}', values: 100x50}
      - {series: 'etcd_mvcc_db_total_size_in_use_in_bytes{job="forkline-etcd", instance="e"}', values: 79x19 81x19 96x9}
      - {series: 'etcd_server_quota_backend_bytes{job="forkline-etcd", instance="e"}', values: 100x50}
      - {series: 'etcd_mvcc_db_total_size_in_use_in_bytes{job="etcd"}', values: 99x50}
      - {series: 'etcd_server_quota_backend_bytes{job="etcd"}', values: 100x50}
    promql_expr_test:
      - {expr: *firing, eval_time: 19m}
      - expr: *firing
        eval_time: 39m
        exp_samples:
          - {labels: '{alertname="ForklineEtcdQuota", severity="warning"}', value: 1}
      - expr: *firing
        eval_time: 41m
        exp_samples:
          - {labels: '{alertname="ForklineEtcdQuota", severity="warning"}', value: 1}
          - {labels: '{alertname="ForklineEtcdFull", severity="critical"}', value: 1}

  - name: uploads keep up, and then the bucket fails
    interval: 1m
    input_series:
      - *node-up
      - {series: 'forkline_object_store_pending_runs{job="forkline", instance="a"}', values: 3x20 0 2x20 0 1+1x40}
      - {series: 'forkline_object_store_up{job="forkline", instance="a"}', values: 1x43 0x40}
    promql_expr_test:
      - {expr: *firing, eval_time: 42m}
      - expr: *firing
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="ForklineBucketDown", severity="warning"}', value: 1}
      - expr: *firing
        eval_time: 75m
        exp_samples:
          - {labels: '{alertname="ForklineBucketDown", severity="warning"}', value: 1}
          - {labels: '{alertname="ForklineBucketLag", severity="warning"}', value: 1}

  - name: a restored cluster takes 20 minutes to copy its objects
    interval: 1m
    input_series:
      - *node-up
      - {series: 'forkline_object_store_has_foreign_objects{job="forkline", instance="a"}', values: 1x19 0x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 14m}
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="ForklineRestoredObjectsNotCopied", severity="critical"}', value: 1}
      - {expr: *firing, eval_time: 21m}

  - name: a damaged object alerts for an hour
    interval: 1m
    input_series:
      - *node-up
      - {series: 'forkline_object_store_damaged_objects{job="forkline", instance="a"}', values: 0x9 1x80}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m}
      - expr: *firing
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="ForklineBucketDamaged", severity="critical"}', value: 1}
      - {expr: *firing, eval_time: 75m}

  - name: certificates cross 21 days at 10m and 3 days at 20m, and are renewed at 30m
    interval: 1m
    input_series:
      - *node-up
      - {series: 'forkline_certificate_expiry_timestamp_seconds{job="forkline", instance="a", setting="tls_ca_file"}', values: 1815000x29 9000000x9}
      - {series: 'forkline_certificate_expiry_timestamp_seconds{job="forkline", instance="a", setting="tls_certificate_file"}', values: 9000000x14 260400x14 9000000x9}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m}
      - expr: *firing
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="ForklineCertificateExpiring", severity="warning"}', value: 1}
      - expr: *firing
        eval_time: 21m
        exp_samples:
          - {labels: '{alertname="ForklineCertificateExpiring", severity="warning"}', value: 2}
          - {labels: '{alertname="ForklineCertificateExpiring", severity="critical"}', value: 1}
      - {expr: *firing, eval_time: 31m}

  - name: a disk fills and fails
    interval: 1m
    input_series:
      - *node-up
      - {series: 'forkline_replica_free_bytes{job="forkline", instance="a"}', values: 900-10x80}
      - {series: 'forkline_cluster_nodes{job="forkline", instance="a", state="storage_full"}', values: 0x69 1x10}
      - {series: 'forkline_replica_corruptions{job="forkline", instance="a"}', values: 0x69 1x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 50m}
      - expr: *firing
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="ForklineDiskFilling", severity="warning"}', value: 1}
      - expr: *firing
        eval_time: 75m
        exp_samples:
          - {labels: '{alertname="ForklineDiskFilling", severity="warning"}', value: 1}
          - {labels: '{alertname="ForklineDiskFull", severity="critical"}', value: 1}
          - {labels: '{alertname="ForklineDiskCorrupt", severity="warning"}', value: 1}

  - name: failed readiness probes are silent, and an overload is not
    interval: 1m
    input_series:
      - *node-up
      - {series: 'forkline_http_requests_total{job="forkline", instance="a", route="check_readiness", status="503"}', values: 0+5x30}
      - {series: 'forkline_http_requests_total{job="forkline", instance="a", route="submit_records", status="429"}', values: 0x9 1+9x20}
      - {series: 'forkline_http_requests_total{job="forkline", instance="a", route="submit_records", status="503"}', values: 0x9 1+9x20}
      - {series: 'forkline_http_request_duration_seconds_bucket{job="forkline", instance="a", route="submit_records", le="0.05"}', values: 0+100x9 990+90x20}
      - {series: 'forkline_http_request_duration_seconds_bucket{job="forkline", instance="a", route="submit_records", le="0.1"}', values: 0+100x30}
      - {series: 'forkline_http_request_duration_seconds_bucket{job="forkline", instance="a", route="submit_records", le="+Inf"}', values: 0+100x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m}
      - expr: *firing
        eval_time: 17m
        exp_samples:
          - {labels: '{alertname="ForklineSlowAcknowledgements", severity="warning"}', value: 1}
          - {labels: '{alertname="ForklineOverload", severity="warning"}', value: 1}
          - {labels: '{alertname="ForklineServerErrors", severity="warning"}', value: 1}
