{{/* Takes a dict with root and role. */}}
{{- define "labels" -}}
app.kubernetes.io/name: privacy-relay
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .role }}
{{- with .domain }}
privacy-relay/failure-domain: {{ .name | quote }}
{{- end }}
{{- end }}

{{/* The domain of the headless Service, in which each pod of a StatefulSet has its name. */}}
{{- define "dnsDomain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "config" -}}
{{- $controllers := list }}
{{- $stores := list }}
{{- range until 3 }}
{{- $host := printf "%s-controller-%d.%s" $.Release.Name . (include "dnsDomain" $) }}
{{- $controllers = append $controllers (dict "address" (print $host ":7100") "http_address" (print $host ":7110")) }}
{{- $host = printf "%s-store-%d.%s" $.Release.Name . (include "dnsDomain" $) }}
{{- $stores = append $stores (dict "client_address" (print $host ":7200") "peer_address" (print $host ":7210") "http_address" (print $host ":7220")) }}
{{- end }}
{{- $relays := list }}
{{- range .Values.failureDomains }}
{{- $relays = append $relays (printf "%s-relay-%s-0.%s:7300" $.Release.Name .name (include "dnsDomain" $)) }}
{{- end }}
{{- $enrollers := list (printf "%s-enroller.%s.svc.%s:7801" .Release.Name .Release.Namespace .Values.clusterDomain) }}
{{- $config := dict "key_directory" "keys" "state_directory" "/var/lib/privacy-relay" "controllers" $controllers "stores" $stores
  "relay_addresses" $relays "enroller_addresses" $enrollers "gateway" (dict "certificate_path" "/etc/privacy-relay-media/tls.crt") }}
{{- /* Helm reads every number as a float, which an integer key refuses. */}}
{{- regexReplaceAll "(?m)^(\\s*\\w+ = \\d+)\\.0$" (toToml (merge $config .Values.config)) "${1}" }}
{{- end }}

{{/* Takes a dict with root, role, and optionally domain. It ends inside the list `volumes`. */}}
{{- define "pod" -}}
metadata:
  labels: {{- include "labels" . | nindent 4 }}
  annotations:
    checksum/config: {{ include "config" .root | sha256sum }}
spec:
  automountServiceAccountToken: false
  enableServiceLinks: false
  imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
  {{- with .domain }}
  nodeSelector: {{ toJson .nodeSelector }}
  {{- end }}
  securityContext:
    runAsNonRoot: true
    runAsUser: 10001
    runAsGroup: 10001
    fsGroup: 10001
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  volumes:
    - {name: config, configMap: {name: {{ .root.Release.Name }}}}
    - name: keys
      secret: {secretName: {{ .root.Release.Name }}-keys-{{ .role }}{{ if eq .role "worker" }}-{{ .domain.name }}{{ end }}, defaultMode: 288}
    - {name: temporary, emptyDir: {medium: Memory}}
{{- end }}

{{/* Takes the same dict, with optionally port and keyVolume. It ends inside the list `volumeMounts`. */}}
{{- define "container" -}}
image: {{ required "set `image` to the image of the Containerfile" .root.Values.image | quote }}
env:
  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
  {{- if has .role (list "store" "controller") }}
  - {name: POD_INDEX, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
  {{- else if eq .role "relay" }}
  - {name: GLIBC_TUNABLES, value: "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864"}
  {{- end }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- with .port }}
resources: {{ toJson (index $.root.Values $.role).resources }}
ports: [{name: https, containerPort: {{ . }}}]
readinessProbe:
  httpGet: {path: /readyz, port: https, scheme: HTTPS}
  periodSeconds: 2
startupProbe:
  httpGet: {path: /healthz, port: https, scheme: HTTPS}
  periodSeconds: 2
  failureThreshold: 300
livenessProbe:
  httpGet: {path: /healthz, port: https, scheme: HTTPS}
  timeoutSeconds: 5
  failureThreshold: 6
{{- end }}
volumeMounts:
  - {name: config, mountPath: /etc/privacy-relay/privacy-relay.toml, subPath: privacy-relay.toml}
  - {name: {{ .keyVolume | default "keys" }}, mountPath: /etc/privacy-relay/keys}
  - {name: temporary, mountPath: /tmp}
  {{- if not (has .role (list "worker" "enroller")) }}
  - {name: state, mountPath: /var/lib/privacy-relay}
  {{- end }}
{{- end }}

{{/* Takes the same dict. */}}
{{- define "statefulSet" -}}
serviceName: {{ .root.Release.Name }}
# No store member or controller is ready before a majority runs.
podManagementPolicy: Parallel
# Viewers connect to a restarted relay within this time.
minReadySeconds: 10
selector:
  matchLabels: {{- include "labels" . | nindent 4 }}
volumeClaimTemplates:
  - metadata: {name: state}
    spec:
      accessModes: [ReadWriteOnce]
      {{- with .root.Values.storageClassName }}
      storageClassName: {{ . | quote }}
      {{- end }}
      resources: {requests: {storage: {{ (index .root.Values .role).storage }}}}
{{- end }}

{{- define "onePerHost" -}}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "labels" . | nindent 12 }}
topologySpreadConstraints:
  - maxSkew: 1
    topologyKey: topology.kubernetes.io/zone
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "labels" . | nindent 8 }}
{{- end }}
