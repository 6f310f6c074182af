{{- if .Values.sqlServer.count }}
{{- if and .Values.security.enabled (not .Values.sqlServer.locations) }}
{{- fail "expected sqlServer.locations, which say where each namespace's sources may be; found none. See docs/sql-server.md" }}
{{- end }}
{{- $arguments := list "sql-server" "--listen=0.0.0.0:32010" }}
{{- range .Values.sqlServer.locations }}
{{- $arguments = append $arguments (printf "--locations=%s" .) }}
{{- end }}
{{- if not .Values.founding }}
{{ include "fedcat.clientDeployment" (list . "sql" .Values.sqlServer $arguments 32010) }}
{{- end }}
{{- end }}
