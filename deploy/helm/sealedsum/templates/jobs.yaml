{{- $kit := list "--kit=/etc/sealedsum" "--state-dir=/var/lib/sealedsum" }}

{{- with .Values.backup }}{{ if .kit }}
{{- $args := concat (list "backup" (print "--out=" .out)) $kit }}
{{- with .keep }}{{ $args = append $args (print "--keep=" .) }}{{ end }}
{{- range .encryptTo }}{{ $args = append $args (print "--encrypt-to=" .) }}{{ end }}
{{- $job := dict "root" $ "part" . "name" (print $.Release.Name "-backup") "program" "sealedsum" "folder" "sealedsum" "args" $args }}
{{ include "sealedsum.disk" $job }}
---
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ $job.name }}
spec:
  schedule: {{ quote .schedule }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      activeDeadlineSeconds: 21600 # a run that hangs would hold up every later one
      {{- include "sealedsum.jobSpec" $job | nindent 6 }}
{{- end }}{{ end }}

{{- with .Values.operator }}{{ if .kit }}
{{- $job := dict "root" $ "part" . "name" $.Release.Name "program" "sealedsum" "folder" "sealedsum" "args" (concat .args $kit) }}
{{ include "sealedsum.disk" $job }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $job.name }}-{{ $.Release.Revision }}
spec: {{- include "sealedsum.jobSpec" $job | nindent 2 }}
{{- end }}{{ end }}
