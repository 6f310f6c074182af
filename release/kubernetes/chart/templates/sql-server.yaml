{{- if .Values.sqlServer.count }}
{{- $arguments := list "sql-server" "--listen=0.0.0.0:32010" }}
{{- if not .Values.sqlServer.confineRunners }}{{ $arguments = append $arguments "--unconfined-runners" }}{{ end }}
{{- if not .Values.founding }}
{{ include "fedcat.clientDeployment" (list . "sql" .Values.sqlServer $arguments 32010) }}
{{- end }}
{{- end }}
