# Run by `promtool test rules`. Each check lists every alert that is firing.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: healthy rounds back to back raise nothing
    interval: 1m
    input_series:
      - {series: 'sealedsum_round_receipts{job="sealedsum", instance="node-1"}', values: '0+30x9 0+30x9 0+30x9'}
      - {series: 'sealedsum_round_quorum{job="sealedsum", instance="node-1"}', values: '240x30'}
      - {series: 'sealedsum_round_remaining_seconds{job="sealedsum", instance="node-1"}', values: '600-60x9 600-60x9 600-60x9'}
      - {series: 'sealedsum_round_deadline_seconds{job="sealedsum", instance="node-1"}', values: '600x30'}
      - {series: 'sealedsum_round_newest{job="sealedsum", instance="node-1"}', values: '1x9 2x9 3x9'}
      - {series: 'sealedsum_round_closed_seconds{job="sealedsum", instance="node-1"}', values: '0x9 2 0x20'}
      - {series: 'sealedsum_lacking_pieces{job="sealedsum", instance="node-1"}', values: '0x5 1 0x20'}
      - {series: 'sealedsum_fit{job="sealedsum", instance="node-1"}', values: '0 1x30'}
      - {series: 'sealedsum_disk_free_bytes{job="sealedsum", instance="node-1"}', values: '5e10x30'}
      - {series: 'sealedsum_round_pending_bytes{job="sealedsum", instance="node-1"}', values: '6e9x30'}
      - {series: 'sealedsum_ledger_in_touch{job="sealedsum", instance="node-1"}', values: '1x30'}
      - {series: 'sealedsum_ledger_term{job="sealedsum", instance="node-1"}', values: '2x30'}
      - {series: 'sealedsum_certificate_expiry_timestamp_seconds{job="sealedsum", instance="node-1"}', values: '3e7x30'}
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x30'}
    promql_expr_test:
      - eval_time: 7m
        expr: &firing group by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: []
      - eval_time: 10m
        expr: *firing
        exp_samples: []
      - eval_time: 11m
        expr: *firing
        exp_samples: []
      - eval_time: 19m
        expr: *firing
        exp_samples: []
      - eval_time: 26m
        expr: *firing
        exp_samples: []

  - name: receipts come too slowly
    interval: 1m
    input_series:
      - {series: 'sealedsum_round_receipts{job="sealedsum", instance="node-1"}', values: '0+10x30'}
      - {series: 'sealedsum_round_quorum{job="sealedsum", instance="node-1"}', values: '240x30'}
      - {series: 'sealedsum_round_remaining_seconds{job="sealedsum", instance="node-1"}', values: '600-60x30'}
      - {series: 'sealedsum_round_deadline_seconds{job="sealedsum", instance="node-1"}', values: '600x30'}
      - {series: 'sealedsum_round_newest{job="sealedsum", instance="node-1"}', values: '1x30'}
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x30'}
    promql_expr_test:
      - eval_time: 4m
        expr: *firing
        exp_samples: []
      - eval_time: 8m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumRoundAtRisk"}', value: 1}
      - eval_time: 12m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumRoundDelayed"}', value: 1}
      # It has its quorum by now. A round that is still open waits for more weight.
      - eval_time: 25m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumRoundDelayed"}', value: 1}

  - name: a closed round is stuck
    interval: 1m
    input_series:
      - {series: 'sealedsum_round_closed_seconds{job="sealedsum", instance="node-1"}', values: '0+50x10'}
      - {series: 'sealedsum_round_miscounted{job="sealedsum", instance="node-1"}', values: '0x3 1x5'}
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x30'}
    promql_expr_test:
      - eval_time: 1m
        expr: *firing
        exp_samples: []
      - eval_time: 2m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumRoundNotPublishing"}', value: 1}
      - eval_time: 4m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumRoundNotPublishing"}', value: 1}
          - {labels: '{alertname="SealedSumRoundMiscounted"}', value: 1}

  - name: copies are lost
    interval: 1m
    input_series:
      - {series: 'sealedsum_lacking_pieces{job="sealedsum", instance="node-1"}', values: '0 2x10'}
      - {series: 'sealedsum_round_degraded_shards{job="sealedsum", instance="node-1"}', values: '0 4x10'}
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x30'}
    promql_expr_test:
      - eval_time: 1m
        expr: *firing
        exp_samples: []
      - eval_time: 3m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumPiecesLacking"}', value: 1}
      - eval_time: 7m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumPiecesLacking"}', value: 1}
          - {labels: '{alertname="SealedSumShardsDegraded"}', value: 1}

  - name: a node is slow for ten minutes, and two others say so
    interval: 1m
    input_series:
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x30'}
      - {series: 'sealedsum_slow_node{job="sealedsum", instance="node-1", peer="node-3"}', values: '1x10 0x10'}
      - {series: 'sealedsum_slow_node{job="sealedsum", instance="node-2", peer="node-3"}', values: '1x10 0x10'}
    promql_expr_test:
      - eval_time: 5m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumNodeSlow"}', value: 1}
    alert_rule_test:
      - eval_time: 1m
        alertname: SealedSumNodeSlow
      - eval_time: 5m
        alertname: SealedSumNodeSlow
        exp_alerts:
          - exp_labels: {job: sealedsum, peer: node-3, severity: warning}
            exp_annotations:
              summary: node-3 is much slower than the other nodes.
              runbook: docs/runbook.md#sealedsumnodeslow
      - eval_time: 13m
        alertname: SealedSumNodeSlow

  - name: nodes die one after the other
    interval: 1m
    input_series:
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1 0x20'}
      - {series: 'up{job="sealedsum", instance="node-2"}', values: '1x9 0x10'}
    promql_expr_test:
      - eval_time: 2m
        expr: *firing
        exp_samples: []
      - eval_time: 4m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumNodeDown"}', value: 1}
      - eval_time: 11m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumNodeDown"}', value: 1}
          - {labels: '{alertname="SealedSumNoMetrics"}', value: 1}

  - name: one node is cut off, and then all are
    interval: 1m
    input_series:
      - {series: 'sealedsum_fit{job="sealedsum", instance="node-1"}', values: '1 0x20'}
      - {series: 'sealedsum_ledger_in_touch{job="sealedsum", instance="node-1"}', values: '1 0x20'}
      - {series: 'sealedsum_ledger_in_touch{job="sealedsum", instance="node-2"}', values: '1x9 0x10'}
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x30'}
    promql_expr_test:
      - eval_time: 2m
        expr: *firing
        exp_samples: []
      - eval_time: 5m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumNodeUnfit"}', value: 1}
      - eval_time: 12m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumNodeUnfit"}', value: 1}
          - {labels: '{alertname="SealedSumLedgerUnavailable"}', value: 1}

  - name: a disk fills up
    interval: 1m
    input_series:
      - {series: 'sealedsum_disk_free_bytes{job="sealedsum", instance="node-1"}', values: '2e10x3 7e9x10'}
      - {series: 'sealedsum_round_pending_bytes{job="sealedsum", instance="node-1"}', values: '6e9x20'}
      - {series: 'sealedsum_failed_writes_total{job="sealedsum", instance="node-1"}', values: '0x7 1x5'}
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x30'}
    promql_expr_test:
      - eval_time: 3m
        expr: *firing
        exp_samples: []
      - eval_time: 6m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumDiskLow"}', value: 1}
      - eval_time: 9m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumDiskLow"}', value: 1}
          - {labels: '{alertname="SealedSumDiskFailing"}', value: 1}

  - name: a slow disk slows commits
    interval: 1m
    input_series:
      - {series: 'sealedsum_fsync_seconds_bucket{job="sealedsum", instance="node-1", le="1.024"}', values: '0+1x20'}
      - {series: 'sealedsum_fsync_seconds_bucket{job="sealedsum", instance="node-1", le="4.096"}', values: '0+9x20'}
      - {series: 'sealedsum_fsync_seconds_bucket{job="sealedsum", instance="node-1", le="+Inf"}', values: '0+9x20'}
      - {series: 'sealedsum_request_seconds_bucket{job="sealedsum", instance="node-1", route="POST /v1/rounds/{round}/commit", le="1.024"}', values: '0+1x20'}
      - {series: 'sealedsum_request_seconds_bucket{job="sealedsum", instance="node-1", route="POST /v1/rounds/{round}/commit", le="4.096"}', values: '0+9x20'}
      - {series: 'sealedsum_request_seconds_bucket{job="sealedsum", instance="node-1", route="POST /v1/rounds/{round}/commit", le="+Inf"}', values: '0+9x20'}
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x30'}
    promql_expr_test:
      - eval_time: 3m
        expr: *firing
        exp_samples: []
      - eval_time: 10m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumDiskSlow"}', value: 1}
          - {labels: '{alertname="SealedSumCommitsSlow"}', value: 1}

  - name: a certificate nears its end
    interval: 1m
    input_series:
      - {series: 'sealedsum_certificate_expiry_timestamp_seconds{job="sealedsum", instance="node-1"}', values: '1814700x10'}
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x30'}
    promql_expr_test:
      - eval_time: 4m
        expr: *firing
        exp_samples: []
      - eval_time: 6m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumCertificateExpiring"}', value: 1}

  - name: a bank floods, and another's certificate ends soon
    interval: 1m
    input_series:
      - {series: 'sealedsum_throttled_banks{job="sealedsum", instance="node-1"}', values: '0 0 1x10'}
      - {series: 'sealedsum_expiring_certificates{job="sealedsum", instance="node-1"}', values: '0 0 1x10'}
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x30'}
    promql_expr_test:
      - eval_time: 1m
        expr: *firing
        exp_samples: []
      - eval_time: 5m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumBankThrottled"}', value: 1}
          - {labels: '{alertname="SealedSumMemberCertificateExpiring"}', value: 1}

  - name: a restart of the whole cluster is not a run of elections
    interval: 1m
    input_series:
      - {series: 'sealedsum_ledger_term{job="sealedsum", instance="node-1"}', values: '0x5 40x20'}
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x30'}
    promql_expr_test:
      - eval_time: 17m
        expr: *firing
        exp_samples: []

  - name: the ledger flaps and grows
    interval: 1m
    input_series:
      - {series: 'sealedsum_ledger_term{job="sealedsum", instance="node-1"}', values: '2+1x30'}
      - {series: 'sealedsum_ledger_size_bytes{job="sealedsum", instance="node-1"}', values: '1e6 3e9x30'}
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x30'}
    promql_expr_test:
      - eval_time: 5m
        expr: *firing
        exp_samples: []
      - eval_time: 17m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumLedgerUnstable"}', value: 1}
          - {labels: '{alertname="SealedSumLedgerLarge"}', value: 1}

  - name: refusals pile up
    interval: 1m
    input_series:
      - {series: 'sealedsum_refusals_total{job="sealedsum", instance="node-1", code="overloaded"}', values: '0+600x30'}
      - {series: 'sealedsum_refusals_total{job="sealedsum", instance="node-1", code="wrong_key"}', values: '0+5x30'}
      - {series: 'sealedsum_refusals_total{job="sealedsum", instance="node-1", code="not_published"}', values: '0+999x30'}
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x30'}
    promql_expr_test:
      - eval_time: 5m
        expr: *firing
        exp_samples: []
      - eval_time: 15m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumOverloaded"}', value: 1}
          - {labels: '{alertname="SealedSumBadUploads"}', value: 1}

  - name: a node finds a note damaged, and learns it again
    interval: 1m
    input_series:
      - {series: 'sealedsum_damaged_notes{job="sealedsum", instance="node-1", state="in_doubt"}', values: '0 0 1 0x4'}
      - {series: 'sealedsum_damaged_notes{job="sealedsum", instance="node-1", state="recovered"}', values: '0 0 0 1x4'}
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x7'}
    promql_expr_test:
      - eval_time: 1m
        expr: *firing
        exp_samples: []
      - eval_time: 5m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumNotesDamaged"}', value: 1}

  - name: a node lies, and a bank notices
    interval: 1m
    input_series:
      - {series: 'sealedsum_complaints{job="sealedsum", instance="node-1"}', values: '0 0 1x5'}
      - {series: 'sealedsum_ledger_tampered{job="sealedsum", instance="node-1"}', values: '0 0 1x5'}
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x7'}
    promql_expr_test:
      - eval_time: 1m
        expr: *firing
        exp_samples: []
      - eval_time: 3m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SealedSumRoundRefused"}', value: 1}
          - {labels: '{alertname="SealedSumLedgerTampered"}', value: 1}

  - name: RoundsBlocked fires only when it lasts
    interval: 1m
    input_series:
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x1800'}
      - {series: 'sealedsum_round_blocked{job="sealedsum", instance="node-1"}', values: '0 1x20'}
    promql_expr_test:
      - {eval_time: 3m, expr: *firing, exp_samples: []}
      - {eval_time: 10m, expr: *firing, exp_samples: [{labels: '{alertname="SealedSumRoundsBlocked"}', value: 1}]}

  - name: RoundOverdue fires only when it lasts
    interval: 1m
    input_series:
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x1800'}
      - {series: 'sealedsum_round_overdue_seconds{job="sealedsum", instance="node-1"}', values: '3x40'}
      - {series: 'sealedsum_round_blocked{job="sealedsum", instance="node-1"}', values: '0x40'}
      - {series: 'sealedsum_round_newest{job="sealedsum", instance="node-1"}', values: '1+1x15 16x25'}
    promql_expr_test:
      - {eval_time: 14m, expr: *firing, exp_samples: []}
      - {eval_time: 30m, expr: *firing, exp_samples: [{labels: '{alertname="SealedSumRoundOverdue"}', value: 1}]}

  - name: HolderMissing fires only when it lasts
    interval: 1m
    input_series:
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x1800'}
      - {series: 'sealedsum_round_holders_missing{job="sealedsum", instance="node-1"}', values: '1x30'}
      - {series: 'sealedsum_round_holders{job="sealedsum", instance="node-1"}', values: '10x30'}
      - {series: 'sealedsum_round_holders_needed{job="sealedsum", instance="node-1"}', values: '7x30'}
    promql_expr_test:
      - {eval_time: 10m, expr: *firing, exp_samples: []}
      - {eval_time: 20m, expr: *firing, exp_samples: [{labels: '{alertname="SealedSumHolderMissing"}', value: 1}]}

  - name: TooFewHolders fires only when it lasts
    interval: 1m
    input_series:
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x1800'}
      - {series: 'sealedsum_round_holders_missing{job="sealedsum", instance="node-1"}', values: '3x5 4x20'}
      - {series: 'sealedsum_round_holders{job="sealedsum", instance="node-1"}', values: '10x30'}
      - {series: 'sealedsum_round_holders_needed{job="sealedsum", instance="node-1"}', values: '7x30'}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing, exp_samples: []}
      - {eval_time: 10m, expr: *firing, exp_samples: [{labels: '{alertname="SealedSumTooFewHolders"}', value: 1}]}

  - name: SnapshotLacking fires only when it lasts
    interval: 1m
    input_series:
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x1800'}
      - {series: 'sealedsum_snapshot_lacking{job="sealedsum", instance="node-1", kind="lost"}', values: '1x60'}
    promql_expr_test:
      - {eval_time: 10m, expr: *firing, exp_samples: []}
      - {eval_time: 40m, expr: *firing, exp_samples: [{labels: '{alertname="SealedSumSnapshotLacking"}', value: 1}]}

  - name: BackupOld fires only when it lasts
    interval: 1m
    input_series:
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x1800'}
      - {series: 'sealedsum_backup_timestamp_seconds{job="sealedsum", instance="node-1"}', values: '3600x1800'}
    promql_expr_test:
      - {eval_time: 26h, expr: *firing, exp_samples: []}
      - {eval_time: 28h, expr: *firing, exp_samples: [{labels: '{alertname="SealedSumBackupOld"}', value: 1}]}

  - name: FewVoters fires only when it lasts
    interval: 1m
    input_series:
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x1800'}
      - {series: 'sealedsum_ledger_voters{job="sealedsum", instance="node-1"}', values: '0x20 4x30'}
    promql_expr_test:
      - {eval_time: 30m, expr: *firing, exp_samples: []}
      - {eval_time: 40m, expr: *firing, exp_samples: [{labels: '{alertname="SealedSumFewVoters"}', value: 1}]}

  - name: VersionRefused fires at the first refusal
    interval: 1m
    input_series:
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x1800'}
      - {series: 'sealedsum_refusals_total{job="sealedsum", instance="node-1", code="incompatible"}', values: '0x20 1x20'}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 25m, expr: *firing, exp_samples: [{labels: '{alertname="SealedSumVersionRefused"}', value: 1}]}

  - name: AuditLogFailing fires at the first lost line
    interval: 1m
    input_series:
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x1800'}
      - {series: 'sealedsum_audit_lines_lost_total{job="sealedsum", instance="node-1"}', values: '0x20 1x20'}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 25m, expr: *firing, exp_samples: [{labels: '{alertname="SealedSumAuditLogFailing"}', value: 1}]}

  - name: HandshakesFailing fires only when it lasts
    interval: 1m
    input_series:
      - {series: 'up{job="sealedsum", instance="node-1"}', values: '1x1800'}
      - {series: 'sealedsum_handshake_failures_total{job="sealedsum", instance="node-1", reason="unfinished"}', values: '0+60x40'}
      - {series: 'sealedsum_handshake_failures_total{job="sealedsum", instance="node-1", reason="expired"}', values: '0x20 5+5x20'}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 30m, expr: *firing, exp_samples: [{labels: '{alertname="SealedSumHandshakesFailing"}', value: 1}]}
