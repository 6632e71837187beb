apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  privacy-relay.toml: | {{- include "config" . | nindent 4 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  clusterIP: None
  # Nodes need each other to become ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: privacy-relay, app.kubernetes.io/instance: {{ .Release.Name }}}
{{- range list "store" "controller" "relay" "worker" "gateway" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ . }}
spec:
  maxUnavailable: {{ if eq . "worker" }}10%{{ else }}1{{ end }}
  selector:
    matchLabels: {{- include "labels" (dict "root" $ "role" .) | nindent 6 }}
{{- end }}
