{{/* Most of these take a list: the chart's root, a component's name, and then what their own comment says. */}}

{{- define "fedcat.name" -}}
{{ (index . 0).Release.Name }}-{{ index . 1 }}
{{- end }}

{{- define "fedcat.selector" -}}
app.kubernetes.io/name: fedcat
app.kubernetes.io/instance: {{ (index . 0).Release.Name | quote }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{- define "fedcat.metadata" -}}
name: {{ include "fedcat.name" . }}
labels:
  {{- include "fedcat.selector" . | nindent 2 }}
{{- end }}

{{/* The stable host name of the pod with this ordinal. */}}
{{- define "fedcat.host" -}}
{{- $root := index . 0 }}{{ $set := include "fedcat.name" . -}}
{{ $set }}-{{ index . 2 }}.{{ $set }}.{{ $root.Release.Namespace }}.svc.{{ $root.Values.clusterDomain }}
{{- end }}

{{- define "fedcat.member" -}}
{{ include "fedcat.name" . }}-{{ index . 2 }}@{{ include "fedcat.host" . }}:7400:7500
{{- end }}

{{/* It takes only the root. */}}
{{- define "fedcat.catalogUrl" -}}
{{- $urls := list }}
{{- range $ordinal := until (int .Values.voters.count) }}
{{- $urls = append $urls (printf "%s://%s:7400" (ternary "https" "http" $.Values.security.enabled) (include "fedcat.host" (list $ "voter" $ordinal))) }}
{{- end }}
{{- join "," $urls }}
{{- end }}

{{/* What every pod's spec has. It takes the component's values. */}}
{{- define "fedcat.pod" -}}
{{- $root := index . 0 }}{{ $values := index . 2 -}}
automountServiceAccountToken: false
# Otherwise a Service named fedcat-sql would define variables that begin with FEDCAT_.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  runAsGroup: 7400
  fsGroup: 7400
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets: {{ toJson $root.Values.image.pullSecrets }}
nodeSelector: {{ toJson $values.nodeSelector }}
tolerations: {{ toJson $values.tolerations }}
{{- end }}

{{/* What every container has. It takes the component's values, and ends within the list of variables. */}}
{{- define "fedcat.container" -}}
{{- $root := index . 0 }}{{ $values := index . 2 -}}
image: {{ required "expected image.repository; found none" $root.Values.image.repository }}:{{ $root.Values.image.tag | default $root.Chart.AppVersion }}
imagePullPolicy: {{ $root.Values.image.pullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
resources: {{ toJson $values.resources }}
env:
  - name: POD_NAME
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
  - name: FEDCAT_LOG_FORMAT
    value: json
  # A replaced pod has a new address, which a JVM would otherwise not look up for 30 seconds.
  - name: FEDCAT_JAVA_OPTS
    value: {{ printf "-Dsun.net.inetaddr.ttl=1 -Dsun.net.inetaddr.negative.ttl=1 %s" $values.javaOptions | quote }}
{{- end }}
