# See docs/monitoring.md#alerts. `promtool test rules alerts_test.yml` checks these rules.
groups:
  - name: forkline-redundancy
    rules:
      - alert: ForklineDown
        expr: absent(up{job="forkline"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No node answers a scrape. Check the nodes, and that the scrape token has not expired."
      - alert: ForklineNodeUnreachable
        expr: max by (job) (forkline_cluster_nodes{state="unreachable"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Silent nodes: {{ $value }}. Start or remove them."
      - alert: ForklineRunsUnderReplicated
        expr: max by (job) (forkline_cluster_under_replicated_runs) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "Runs that lack a copy: {{ $value }}. See `forkline cluster status`."
      - alert: ForklineRunsBlocked
        expr: max by (job) (forkline_replica_blocked_runs) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Runs that wait for a node or a disk: {{ $value }}. See `forkline cluster status`."
      - alert: ForklineOperatorNeeded
        expr: max by (job) (forkline_cluster_blocking_problems) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Runs are blocked or lost, or cannot be created. `forkline cluster status` names the remedy."
      # It covers every problem of the status, also those without a rule of their own.
      - alert: ForklineUnhealthy
        expr: max by (job) (forkline_cluster_healthy) == 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "`forkline cluster status` has failed for 30 minutes, and says why."
      - alert: ForklineNodeReplacement
        expr: max by (job, state) (forkline_cluster_replacements{state=~"blocked|removed"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A silent node's replacement is in the state {{ $labels.state }}. See `forkline cluster status`."

  - name: forkline-etcd
    rules:
      - alert: ForklineMetadataDown
        expr: forkline_metadata_up == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use etcd. Restart no node until it can."
      - alert: ForklineEtcdMemberDown
        expr: up{job="forkline-etcd"} == 0 or etcd_server_has_leader{job="forkline-etcd"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The etcd member {{ $labels.instance }} is down or has no leader. Start or replace it."
      - alert: ForklineEtcdQuota
        expr: max by (job) (forkline_metadata_used_bytes / forkline_metadata_quota_bytes) > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "etcd uses over 80% of its quota. Delete runs, or raise the quota."
      - alert: ForklineEtcdFull
        expr: etcd_mvcc_db_total_size_in_use_in_bytes{job="forkline-etcd"} / etcd_server_quota_backend_bytes > 0.95
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "etcd uses over 95% of its quota, so new runs are refused. Raise the quota."

  - name: forkline-bucket
    rules:
      - alert: ForklineBucketDown
        expr: forkline_object_store_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use the bucket. See `forkline cluster status`."
      - alert: ForklineBucketLag
        expr: forkline_object_store_pending_runs > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has had runs to upload or delete for 30 minutes, now {{ $value }}. Check the bucket."
      - alert: ForklineRestoredObjectsNotCopied
        expr: forkline_object_store_has_foreign_objects == 1
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has restored runs whose only objects are the original cluster's. Keep its directory in the bucket."
      - alert: ForklineBucketDamaged
        expr: delta(forkline_object_store_damaged_objects[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found a missing or corrupt object. See `forkline cluster status`."

  - name: forkline-certificates
    rules:
      - alert: ForklineCertificateExpiring
        expr: forkline_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.setting }} of {{ $labels.instance }} expires within 21 days. Renew it, and restart the node and etcd."
      - alert: ForklineCertificateExpiring
        expr: forkline_certificate_expiry_timestamp_seconds - time() < 3 * 86400
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.setting }} of {{ $labels.instance }} expires within 3 days. Renew it, and restart the node and etcd."

  - name: forkline-disks
    rules:
      - alert: ForklineDiskFilling
        expr: predict_linear(forkline_replica_free_bytes[6h], 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a day. Delete runs, or enlarge it."
      - alert: ForklineDiskFull
        expr: max by (job) (forkline_cluster_nodes{state="storage_full"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Nodes that refuse records for lack of space: {{ $value }}. Delete runs, or enlarge their disks."
      - alert: ForklineDiskCorrupt
        expr: forkline_replica_corruptions > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has read corrupt data. Check its disk, and run `forkline cluster scrub`."

  - name: forkline-requests
    rules:
      - alert: ForklineSlowAcknowledgements
        expr: histogram_quantile(0.99, sum by (job, le) (rate(forkline_http_request_duration_seconds_bucket{route="submit_records"}[2m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the acknowledgements take more than 50 ms. Check the disks and the load."
      - alert: ForklineOverload
        expr: sum by (job) (rate(forkline_http_requests_total{status="429"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Requests get 429. Add cores or nodes."
      - alert: ForklineServerErrors
        expr: sum by (job) (rate(forkline_http_requests_total{status=~"5..", route!="check_readiness"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Requests get 5xx. See `forkline cluster status` and the logs."
