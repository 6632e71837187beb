{{- $context := dict "root" . "role" "enroller" "port" 7801 }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-enroller
spec:
  replicas: {{ .Values.enroller.replicas }}
  selector:
    matchLabels: {{- include "labels" $context | nindent 6 }}
  template:
    {{- include "pod" $context | nindent 4 }}
      containers:
        - name: enroller
          args: [enroller, "--name=$(POD_NAME)", "--http-listen=$(POD_IP):7801"]
          {{- include "container" $context | nindent 10 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-enroller
spec:
  ports: [{name: https, port: 7801}]
  selector: {{- include "labels" $context | nindent 4 }}
