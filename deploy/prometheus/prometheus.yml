# An example. Run each node with --metrics :9740, and name your own machines.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: holdfast
    static_configs:
      - targets: [k1.example.org:9740, k2.example.org:9740, k3.example.org:9740]
