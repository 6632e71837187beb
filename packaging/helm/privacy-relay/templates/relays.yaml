{{- range .Values.failureDomains }}
{{- $context := dict "root" $ "role" "relay" "port" 7299 "domain" . }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-relay-{{ .name }}
spec:
  replicas: {{ $.Values.relay.replicasPerDomain }}
  {{- include "statefulSet" $context | nindent 2 }}
  # Each domain's StatefulSet would otherwise restart a relay at the same time, and some streams would lose both of theirs.
  updateStrategy: {type: OnDelete}
  template:
    {{- include "pod" $context | nindent 4 }}
      # A relay hands its audit log over to the others.
      terminationGracePeriodSeconds: 300
      containers:
        - name: relay
          args:
            - relay
            - --name=$(POD_NAME)
            - --failure-domain={{ .name }}
            - --listen=$(POD_IP):7300
            - --advertise=$(POD_NAME).{{ include "dnsDomain" $ }}:7300
            - --http-listen=$(POD_IP):7299
            {{- range .extraArguments }}
            - {{ quote . }}
            {{- end }}
          {{- include "container" $context | nindent 10 }}
{{- end }}
