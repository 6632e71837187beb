{{- $context := dict "root" . "role" "gateway" }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  replicas: {{ .Values.gateway.replicas }}
  # The successor needs its predecessor's ports.
  strategy:
    rollingUpdate: {maxUnavailable: 1, maxSurge: 0}
  selector:
    matchLabels: {{- include "labels" $context | nindent 6 }}
  template:
    {{- include "pod" $context | nindent 4 }}
        - {name: state, emptyDir: {medium: Memory}}
        - {name: media-certificate, secret: {secretName: {{ .Values.gateway.certificateSecret }}, defaultMode: 288}}
        - name: authority
          secret: {secretName: {{ .Release.Name }}-keys-gateway, items: [{key: ca.crt, path: ca.crt}]}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      nodeSelector: {{ toJson .Values.gateway.nodeSelector }}
      {{- include "onePerHost" $context | nindent 6 }}
      terminationGracePeriodSeconds: {{ add (.Values.config.gateway.drain_seconds | default 20) 30 }}
      # As sidecars, these stop only after the gateway has drained.
      initContainers:
        {{- range list "phones" "viewers" }}
        - name: media-{{ . }}
          restartPolicy: Always
          args: [media-server, --side={{ . }}]
          {{- include "container" (merge (dict "keyVolume" "authority") $context) | nindent 10 }}
            - {name: media-certificate, mountPath: /etc/privacy-relay-media}
        {{- end }}
        - name: viewer-authorizer
          restartPolicy: Always
          args: [viewer-authorizer]
          {{- include "container" $context | nindent 10 }}
            - {name: media-certificate, mountPath: /etc/privacy-relay-media}
      containers:
        - name: gateway
          args: [gateway, "--name=$(POD_NAME)", "--http-listen=$(POD_IP):7701"]
          {{- include "container" (merge (dict "port" 7701) $context) | nindent 10 }}
            - {name: media-certificate, mountPath: /etc/privacy-relay-media}
