{{/* What voters and read replicas share. Each takes the root, the component's name and its values. */}}

{{/* A configuration file for each pod, under the pod's name. */}}
{{- define "fedcat.nodeFiles" -}}
{{- $root := index . 0 }}{{ $component := index . 1 }}{{ $voters := list }}
{{- range $ordinal := until (int $root.Values.voters.count) }}
{{- $voters = append $voters (include "fedcat.member" (list $root "voter" $ordinal)) }}
{{- end }}
{{- $replicas := list }}
{{- range $ordinal := until (int $root.Values.replicas.count) }}
{{- $replicas = append $replicas (include "fedcat.member" (list $root "replica" $ordinal)) }}
{{- end }}
{{- range $ordinal := until (int (index . 2).count) }}
{{- $pod := printf "%s-%d" (include "fedcat.name" (list $root $component)) $ordinal }}
{{- $config := dict
      "cluster" (required "expected the value cluster, which is the cluster's id; found none" $root.Values.cluster | toString)
      "member" (include "fedcat.member" (list $root $component $ordinal))
      "peers" $voters
      "bind" "0.0.0.0"
      "data_dir" "/var/lib/fedcat/data"
      "witness_dir" "/run/fedcat-witness"
      "replica" (eq $component "replica")
      "unsecured" (not $root.Values.security.enabled) }}
{{- if and (eq $component "voter") ($root.Values.backups).enabled }}
{{- $_ := set $config "backup_dir" "/var/backups/fedcat" }}
{{- end }}
{{- if $root.Values.security.enabled }}
{{- $_ := set $config "security" (merge (dict
      "certificate" (printf "/etc/fedcat/secrets/node-%s.pem" $pod)
      "private_key" (printf "/etc/fedcat/secrets/node-%s.key" $pod)
      "replicas" $replicas
      "authority" "/etc/fedcat/secrets/ca.pem"
      "operator_keys" "/etc/fedcat/secrets/operators.sha256") $root.Values.security.settings) }}
{{- end }}
{{- /* JSON is YAML too, and keeps a large number from being written with an exponent. */}}
{{ $pod }}.yaml: {{ merge $config (omit $root.Values.nodeSettings "replica" "unsecured") | toJson | quote }}
{{- end }}
{{- end }}

{{- define "fedcat.nodeConfigMap" -}}
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "fedcat.metadata" . | nindent 2 }}
data:
  {{- include "fedcat.nodeFiles" . | indent 2 }}
{{- end }}

{{- define "fedcat.nodeService" -}}
apiVersion: v1
kind: Service
metadata:
  {{- include "fedcat.metadata" . | nindent 2 }}
spec:
  clusterIP: None
  # A node becomes ready only by talking to the others, so their names must resolve before then.
  publishNotReadyAddresses: true
  selector:
    {{- include "fedcat.selector" . | nindent 4 }}
  ports:
    - {name: api, port: 7400}
    - {name: peer, port: 7500}
{{- end }}

{{- define "fedcat.nodeTemplateMetadata" -}}
labels:
  {{- include "fedcat.selector" . | nindent 2 }}
  fedcat.io/serves: catalog
annotations:
  # A change of settings must restart a node. Only its list of read replicas is read again, so their number restarts nobody.
  fedcat.io/settings: {{ with (index . 0).Values }}{{ list .cluster .clusterDomain .voters.count .nodeSettings .security | toJson | sha256sum | quote }}{{ end }}
{{- end }}

{{/* A node's container. It ends within the list of mounts. */}}
{{- define "fedcat.nodeContainer" -}}
{{- $scheme := ternary "HTTPS" "HTTP" (index . 0).Values.security.enabled -}}
name: fedcat
args: [server, --config, "/etc/fedcat/config/$(POD_NAME).yaml"]
{{ include "fedcat.container" . }}
ports:
  - {name: api, containerPort: 7400}
  - {name: peer, containerPort: 7500}
# A node that waits for other voters is alive but not ready. Restarting it would not help.
startupProbe:
  httpGet: {path: /healthz, port: api, scheme: {{ $scheme }}}
  periodSeconds: 2
  timeoutSeconds: 5
  failureThreshold: 300
# An overloaded node turns new connections away, a probe's too, so it gets two minutes.
livenessProbe:
  httpGet: {path: /healthz, port: api, scheme: {{ $scheme }}}
  periodSeconds: 10
  timeoutSeconds: 5
  failureThreshold: 12
readinessProbe:
  httpGet: {path: /readyz, port: api, scheme: {{ $scheme }}}
  periodSeconds: 2
  timeoutSeconds: 2
  failureThreshold: 3
volumeMounts:
  - {name: config, mountPath: /etc/fedcat/config, readOnly: true}
  {{- if (index . 0).Values.security.enabled }}
  - {name: secrets, mountPath: /etc/fedcat/secrets, readOnly: true}
  {{- end }}
  - {name: tmp, mountPath: /tmp}
  - {name: data, mountPath: /var/lib/fedcat}
{{- end }}

{{- define "fedcat.nodeVolumes" -}}
- name: config
  configMap: {name: {{ include "fedcat.name" . }}}
{{- with (index . 0).Values.security }}{{ if .enabled }}
- name: secrets
  secret: {secretName: {{ .nodeSecret }}, defaultMode: 288}
{{- end }}{{ end }}
- name: tmp
  emptyDir: {}
{{- end }}

{{- define "fedcat.apart" -}}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: {{ (index . 2).topologyKey }}
        labelSelector:
          matchLabels:
            {{- include "fedcat.selector" . | nindent 12 }}
{{- end }}

{{- define "fedcat.diskSpec" -}}
accessModes: [ReadWriteOnce]
{{- with (index . 2).storage }}
resources: {requests: {storage: {{ .size }}}}
{{- if .className }}
storageClassName: {{ .className }}
{{- end }}
{{- end }}
{{- end }}
