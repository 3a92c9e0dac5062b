{{- with .Values }}
{{- if not (or .node.kit .holder.kit .backup.kit .operator.kit) }}
{{- fail "set one of node.kit, holder.kit, backup.kit and operator.kit" }}
{{- else if and .holder.kit (or .node.kit .backup.kit) }}
{{- fail "a key holder belongs in a bank's own cluster, and in a release of its own" }}
{{- else if and .operator.kit (or .node.kit .holder.kit .backup.kit) }}
{{- fail "give an operator's command a release of its own, or every upgrade would run it again" }}
{{- else if and .operator.kit (not .operator.args) }}
{{- fail "set operator.args, such as {recover,--gone=node-4,--dry-run}" }}
{{- else if and .backup.kit (not (hasPrefix "s3://" .backup.out)) }}
{{- fail "set backup.out to s3://BUCKET/PREFIX" }}
{{- end }}
{{- end }}
