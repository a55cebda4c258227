# Scrapes the default local cluster. In a deployment, list each node's http_address, and give each
# cluster its own job_name that starts with "epochlog".
global:
  scrape_interval: 5s
  evaluation_interval: 15s

rule_files:
  - alerts.yaml

scrape_configs:
  - job_name: epochlog
    static_configs:
      - targets: ["127.0.0.1:7401", "127.0.0.1:7403", "127.0.0.1:7405"]
      - targets: ["127.0.0.1:7407", "127.0.0.1:7409", "127.0.0.1:7411", "127.0.0.1:7413"]
      - targets: ["127.0.0.1:7415", "127.0.0.1:7417", "127.0.0.1:7419"]
