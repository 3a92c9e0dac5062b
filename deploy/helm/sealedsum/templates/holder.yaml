{{- if .Values.holder.kit }}
{{- /* It has no liveness probe, since /readyz fails while the nodes are away, and a restart would not help. */}}
{{ include "sealedsum.server" (dict "root" . "part" .Values.holder "name" .Release.Name
  "program" "sealedsum-holder" "folder" "sealedsum-holder" "probes" "sealedsum.readiness"
  "args" (list "run" "--kit=/etc/sealedsum-holder") "initArgs" (list "init" "--kit=/etc/sealedsum-holder" .Release.Name)) }}
{{- end }}
