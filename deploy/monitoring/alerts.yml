# Each alert has an entry in docs/runbook.md, and a test in alerts_test.yml.
# Alerts about the whole cluster take the worst of the nodes' views, by job.
groups:
  - name: sealedsum-rounds
    rules:
      - alert: SealedSumRoundAtRisk
        expr: |
          max by (job, model) (
            sealedsum_round_receipts + deriv(sealedsum_round_receipts[2m]) * sealedsum_round_remaining_seconds < sealedsum_round_quorum
            and sealedsum_round_receipts < sealedsum_round_quorum
            and sealedsum_round_remaining_seconds > 0
            and sealedsum_round_remaining_seconds < sealedsum_round_deadline_seconds / 2
            and changes(sealedsum_round_newest[2m]) == 0
          )
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: At its present pace the open round will miss its quorum.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumroundatrisk'

      - alert: SealedSumRoundDelayed
        expr: max by (job, model) (sealedsum_round_remaining_seconds) < -30
        labels: {severity: critical}
        annotations:
          summary: The open round is past its deadline, without a quorum or with too much of its weight in one bank.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumrounddelayed'

      - alert: SealedSumRoundsBlocked
        expr: max by (job, model) (sealedsum_round_blocked) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The rounds cannot go on until somebody acts. The status says how.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumroundsblocked'

      - alert: SealedSumRoundOverdue
        expr: max by (job, model) (sealedsum_round_overdue_seconds > 0 and sealedsum_round_blocked == 0 and changes(sealedsum_round_newest[2m]) == 0)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The next round is due, and has not opened.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumroundoverdue'

      - alert: SealedSumRoundNotPublishing
        expr: max by (job, model) (sealedsum_round_closed_seconds) > 60
        labels: {severity: critical}
        annotations:
          summary: A round closed over a minute ago and has not published.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumroundnotpublishing'

      - alert: SealedSumRoundMiscounted
        expr: max by (job, model) (sealedsum_round_miscounted) == 1
        labels: {severity: critical}
        annotations:
          summary: A round's sum does not match its receipts, and is being withheld.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumroundmiscounted'

      - alert: SealedSumPiecesLacking
        expr: sealedsum_lacking_pieces > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} can get some receipted pieces from nowhere."
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumpieceslacking'

      - alert: SealedSumHolderMissing
        expr: min by (job, model) (sealedsum_round_holders_missing) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A key holder is away, or cannot take part. The status names it.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumholdermissing'

      - alert: SealedSumTooFewHolders
        expr: max by (job, model) (sealedsum_round_holders - sealedsum_round_holders_missing - sealedsum_round_holders_needed) < 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Too few key holders are there for a round to publish.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumtoofewholders'

      - alert: SealedSumSnapshotLacking
        expr: max by (job, kind) (sealedsum_snapshot_lacking) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The snapshot of a model's base is {{ $labels.kind }}.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumsnapshotlacking'

      - alert: SealedSumShardsDegraded
        expr: max by (job, model) (sealedsum_round_degraded_shards) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Some shards have a replica on a node that is down, and have not moved.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumshardsdegraded'

  - name: sealedsum-nodes
    rules:
      - alert: SealedSumNoMetrics
        expr: absent(up{job="sealedsum"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node can be scraped.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumnometrics'

      - alert: SealedSumNodeDown
        expr: up{job="sealedsum"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumnodedown'

      - alert: SealedSumNodeUnfit
        expr: sealedsum_fit == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but is unfit to hold shards."
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumnodeunfit'

      - alert: SealedSumNodeSlow
        expr: max by (job, peer) (sealedsum_slow_node) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} is much slower than the other nodes."
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumnodeslow'

      - alert: SealedSumBackupOld
        expr: time() - max by (job) (sealedsum_backup_timestamp_seconds) > 25 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: There has been no backup for over a day.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumbackupold'

      - alert: SealedSumDiskLow
        expr: sealedsum_disk_free_bytes < 1.5 * sum without (model) (sealedsum_round_pending_bytes) or sealedsum_disk_free_bytes < 1e9
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is short of disk."
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumdisklow'

      - alert: SealedSumDiskFailing
        expr: increase(sealedsum_failed_writes_total[10m]) > 0 or increase(sealedsum_failed_reads_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Reads or writes have failed on {{ $labels.instance }}.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumdiskfailing'

      - alert: SealedSumNotesDamaged
        expr: sum without (state) (sealedsum_damaged_notes) > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has found some of its own small files damaged. The status names them.'
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumnotesdamaged'

      - alert: SealedSumDiskSlow
        expr: histogram_quantile(0.9, rate(sealedsum_fsync_seconds_bucket[5m])) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} takes over 2 s to make a file durable."
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumdiskslow'

      - alert: SealedSumCertificateExpiring
        expr: sealedsum_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires within three weeks.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumcertificateexpiring'

  - name: sealedsum-ledger
    rules:
      - alert: SealedSumLedgerUnavailable
        expr: max by (job) (sealedsum_ledger_in_touch) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node can reach a majority of the ledger.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumledgerunavailable'

      - alert: SealedSumFewVoters
        expr: max by (job) (sealedsum_ledger_voters > 0) < 5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Fewer than five voters of the ledger are working.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumfewvoters'

      - alert: SealedSumLedgerUnstable
        expr: max by (job) (sealedsum_ledger_term) - max by (job) (sealedsum_ledger_term offset 15m > 0) > 5
        labels: {severity: warning}
        annotations:
          summary: The ledger has had more than five elections in 15 minutes.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumledgerunstable'

      - alert: SealedSumLedgerLarge
        expr: max by (job) (sealedsum_ledger_size_bytes) > 2 * 2^30
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The ledger is over half of its 4 GiB quota.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumledgerlarge'

      - alert: SealedSumCommitsSlow
        expr: histogram_quantile(0.9, sum by (job, le) (rate(sealedsum_request_seconds_bucket{route="POST /v1/rounds/{round}/commit"}[5m]))) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: One receipt in ten takes over a second to commit.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumcommitsslow'

  - name: sealedsum-banks
    rules:
      - alert: SealedSumOverloaded
        expr: sum by (job) (rate(sealedsum_refusals_total{code="overloaded"}[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Banks keep being told to wait.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumoverloaded'

      - alert: SealedSumHandshakesFailing
        expr: sum by (job, reason) (increase(sealedsum_handshake_failures_total{reason=~"expired|untrusted|refused_by_caller"}[15m])) > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: TLS handshakes keep failing as {{ $labels.reason }}.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumhandshakesfailing'

      - alert: SealedSumVersionRefused
        expr: sum by (job) (increase(sealedsum_refusals_total{code="incompatible"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A member is refused for its version. The status names it.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumversionrefused'

      - alert: SealedSumAuditLogFailing
        expr: increase(sealedsum_audit_lines_lost_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has lost lines of its audit log.'
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumauditlogfailing'

      - alert: SealedSumBadUploads
        expr: sum by (job, code) (increase(sealedsum_refusals_total{code=~"bad_update|wrong_key|forbidden"}[15m])) > 50
        labels: {severity: warning}
        annotations:
          summary: Many requests are refused as {{ $labels.code }}.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumbaduploads'

      - alert: SealedSumRoundRefused
        expr: max by (job) (sealedsum_complaints) > 0
        labels: {severity: critical}
        annotations:
          summary: A bank could not verify a round. The status names the round and the bank.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumroundrefused'

      - alert: SealedSumLedgerTampered
        expr: max by (job) (sealedsum_ledger_tampered) == 1
        labels: {severity: critical}
        annotations:
          summary: The ledger holds something that no honest node would have written.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumledgertampered'

      - alert: SealedSumBankThrottled
        expr: max by (job) (sealedsum_throttled_banks) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A bank keeps asking for far more than a round needs. The status names it.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsumbankthrottled'

      - alert: SealedSumMemberCertificateExpiring
        expr: max by (job) (sealedsum_expiring_certificates) > 0
        labels: {severity: warning}
        annotations:
          summary: The certificate of a bank or an operator expires within three weeks. The status names it.
          runbook: '{{ $externalLabels.source_url }}docs/runbook.md#sealedsummembercertificateexpiring'
