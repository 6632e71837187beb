{{- range $role, $port := dict "store" 7220 "controller" 7110 }}
{{- $context := dict "root" $ "role" $role "port" $port }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  replicas: 3
  {{- include "statefulSet" $context | nindent 2 }}
  template:
    {{- include "pod" $context | nindent 4 }}
      {{- include "onePerHost" $context | nindent 6 }}
      containers:
        - name: {{ $role }}
          args:
            - {{ $role }}
            - --index=$(POD_INDEX)
            - --bind=$(POD_IP)
            {{- if eq $role "store" }}
            - --data-directory=/var/lib/privacy-relay/store
            {{- end }}
          {{- include "container" $context | nindent 10 }}
{{- end }}
