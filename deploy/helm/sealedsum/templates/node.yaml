{{- if .Values.node.kit }}
{{- $node := dict "root" . "part" .Values.node "name" .Release.Name "program" "sealedsumd" "folder" "sealedsum"
  "probes" "sealedsum.nodeProbes" "isAlone" true
  "args" (list "run" "--kit=/etc/sealedsum") "initArgs" (list "init" "--kit=/etc/sealedsum") }}
{{ include "sealedsum.server" $node }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "sealedsum.labels" $node }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # nodes need each other in order to become ready
  selector: {{ include "sealedsum.labels" $node }}
  ports:
    - {name: api, port: 7400}
    - {name: admin, port: 7401}
    - {name: ledger-client, port: 7402}
    - {name: ledger-peer, port: 7403}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-banks
  annotations: {{ toJson .Values.node.serviceAnnotations }}
spec:
  type: {{ .Values.node.serviceType }}
  publishNotReadyAddresses: true # banks fail over by themselves, and a recovery must reach a node that is not ready
  selector: {{ include "sealedsum.labels" $node }}
  ports:
    - {name: api, port: 7400}
  {{- if .Values.node.peers }}
    - {name: ledger-client, port: 7402}
    - {name: ledger-peer, port: 7403}
  {{- if ne .Values.node.serviceType "ClusterIP" }}
  externalTrafficPolicy: Local # keeps the callers' addresses for the policy below
  {{- end }}
  {{- end }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}
spec:
  podSelector:
    matchLabels: {{ include "sealedsum.labels" $node }}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 7400}]
    - ports: [{port: 7402}, {port: 7403}]
      from:
        - namespaceSelector: {}
          podSelector:
            matchLabels: {app.kubernetes.io/name: sealedsumd}
        {{- range .Values.node.peers }}
        - ipBlock: {cidr: {{ quote . }}}
        {{- end }}
---
# Releases know nothing of each other, so an upgrade asks the node when the cluster can spare it.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-turn
  annotations: {helm.sh/hook: "pre-upgrade,pre-rollback"}
{{- $args := list "await-turn" (print "--turn=" .Values.node.turn) (printf "http://%s:7401" .Release.Name) }}
spec: {{- include "sealedsum.jobSpec" (dict "root" . "part" dict "program" "sealedsumd" "app" "turn" "args" $args) | nindent 2 }}
{{- if .Values.node.disruptionBudget }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: sealedsumd
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: sealedsumd}
{{- end }}
{{- if .Values.monitoring.serviceMonitor }}
---
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: {{ .Release.Name }}
spec:
  selector:
    matchLabels: {{ include "sealedsum.labels" $node }}
  endpoints:
    - port: admin
      relabelings: [{targetLabel: job, replacement: sealedsum}] # as the alert rules expect
{{- end }}
{{- end }}
