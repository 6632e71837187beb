# Values for the Helm chart of the Prometheus Adapter. They publish the rule of alerts.yml to the workers' autoscalers.
rules:
  external:
    - seriesQuery: 'privacy_relay:pool_load:ratio{namespace!=""}'
      resources:
        overrides:
          namespace: {resource: namespace}
      name: {as: privacy_relay_pool_load}
      metricsQuery: max by (namespace) (<<.Series>>{<<.LabelMatchers>>})
