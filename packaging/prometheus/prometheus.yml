# Scrapes the nodes that the controllers list. ca.crt is from the cluster's key directory.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: privacy-relay
    scheme: https
    tls_config: &tls_config
      ca_file: ca.crt
      # Every node certificate has this name, so relays and workers need no certificate of their own.
      server_name: localhost
    # One entry for each controller's http_address, in every cell. A node that several list is scraped once.
    http_sd_configs:
      - {url: "https://127.0.0.1:7110/v1/scrape-targets", refresh_interval: 15s, tls_config: *tls_config}
      - {url: "https://127.0.0.1:7111/v1/scrape-targets", refresh_interval: 15s, tls_config: *tls_config}
      - {url: "https://127.0.0.1:7112/v1/scrape-targets", refresh_interval: 15s, tls_config: *tls_config}
    # The gateways, which do not register with the controllers.
    file_sd_configs:
      - files: [targets.json]
