# One Prometheus for one cluster. docs/monitoring.md says how to reach the admin ports.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
  external_labels:
    source_url: https://git.example.org/sealedsum/blob/main/ # makes each alert's runbook a link

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: sealedsum
    static_configs:
      - targets:
          - node-1.example.org:7401
          - node-2.example.org:7401
          - node-3.example.org:7401
          - node-4.example.org:7401
          - node-5.example.org:7401
