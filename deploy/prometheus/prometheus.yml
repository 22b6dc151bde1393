# An example for one cluster. Replace the targets with the metrics_listen address of each process.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - rules.yml

scrape_configs:
  - job_name: nimbara-coordinator
    static_configs:
      - targets: ["coordinator-a:7110", "coordinator-b:7110", "coordinator-c:7110"]
  - job_name: nimbara-worker
    static_configs:
      - targets: ["worker-a:7111"]
  - job_name: nimbara-gateway
    static_configs:
      - targets: ["gateway-a:7112"]
