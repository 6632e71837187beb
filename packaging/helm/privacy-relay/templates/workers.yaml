{{- $autoscaling := .Values.worker.autoscaling }}
{{- range .Values.failureDomains }}
{{- $context := dict "root" $ "role" "worker" "port" 7601 "domain" . }}
{{- $name := printf "%s-worker-%s" $.Release.Name .name }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
spec:
  {{- if not $autoscaling.enabled }}
  replicas: {{ $.Values.worker.replicasPerDomain }}
  {{- end }}
  # A new worker gets frames only after some canaries.
  minReadySeconds: 10
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 10%}
  selector:
    matchLabels: {{- include "labels" $context | nindent 6 }}
  template:
    {{- include "pod" $context | nindent 4 }}
      containers:
        - name: worker
          args:
            - worker
            - --name=$(POD_NAME)
            - --failure-domain={{ .name }}
            - --listen=$(POD_IP):7600
            - --http-listen=$(POD_IP):7601
            {{- range .extraArguments }}
            - {{ quote . }}
            {{- end }}
          {{- include "container" $context | nindent 10 }}
{{- if $autoscaling.enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $name }}}
  minReplicas: {{ $.Values.worker.replicasPerDomain }}
  maxReplicas: {{ $autoscaling.maxReplicasPerDomain }}
  metrics:
    - type: External
      external:
        metric: {name: privacy_relay_pool_load}
        target: {type: Value, value: {{ $autoscaling.targetLoad | quote }}}
  behavior:
    scaleDown:
      stabilizationWindowSeconds: 600
      policies: [{type: Percent, value: 10, periodSeconds: 60}]
{{- end }}
{{- end }}
