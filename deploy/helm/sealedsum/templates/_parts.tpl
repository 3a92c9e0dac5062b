{{/* Each of these takes a dict: root, part (its values), name, and perhaps more. */}}

{{- define "sealedsum.labels" -}}
{app.kubernetes.io/name: {{ .app | default .program }}, app.kubernetes.io/instance: {{ quote .root.Release.Name }}}
{{- end }}

{{- define "sealedsum.disk" -}}
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ .name }}-data
  annotations: {helm.sh/resource-policy: keep}
spec:
  accessModes: [ReadWriteOncePod]
  {{- with .root.Values.storageClass }}
  storageClassName: {{ quote . }}
  {{- end }}
  resources:
    requests: {storage: {{ quote .part.disk }}}
{{- end }}

{{/* A pod that runs .program with .args. If its part has a kit, it gets that and the part's disk. */}}
{{- define "sealedsum.pod" -}}
metadata:
  labels: {{ include "sealedsum.labels" . }}
spec:
  restartPolicy: {{ if .probes }}Always{{ else }}Never{{ end }}
  terminationGracePeriodSeconds: 60
  automountServiceAccountToken: false
  {{- with .part.serviceAccount }}
  serviceAccountName: {{ quote . }}
  {{- end }}
  {{- with .root.Values.image.pullSecrets }}
  imagePullSecrets: [{{ range . }}{name: {{ quote . }}}, {{ end }}]
  {{- end }}
  securityContext:
    runAsNonRoot: true
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  {{- with .part.zone }}
  nodeSelector: {topology.kubernetes.io/zone: {{ quote . }}}
  {{- end }}
  {{- if .isAlone }}
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          namespaceSelector: {}
          labelSelector:
            matchLabels: {app.kubernetes.io/name: {{ .program }}}
  {{- end }}
  containers:
    - name: {{ .program }}
      image: "{{ .root.Values.image.registry }}/{{ .program }}:{{ .root.Values.image.tag | default .root.Chart.AppVersion }}"
      args: {{ toStrings .args | toJson }}
      resources: {{ .part.resources | default dict | toJson }}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      {{- with .part.env }}
      envFrom: [{secretRef: {name: {{ quote . }}}}]
      {{- end }}
      {{- with .probes }}
      ports: [{name: admin, containerPort: 7401}]
      {{- include . $ | nindent 6 }}
      {{- end }}
  {{- if .part.kit }}
      volumeMounts:
        - {name: kit, mountPath: /etc/{{ .folder }}, readOnly: true}
        - {name: data, mountPath: /var/lib/{{ .folder }}}
        - {name: tmp, mountPath: /tmp}
        {{- if .part.files }}
        - {name: files, mountPath: /files, readOnly: true}
        {{- end }}
  volumes:
    - {name: kit, secret: {secretName: {{ quote .part.kit }}, defaultMode: 0440}}
    - {name: data, persistentVolumeClaim: {claimName: {{ .name }}-data}}
    - {name: tmp, emptyDir: {}}
    {{- with .part.files }}
    - {name: files, secret: {secretName: {{ quote . }}, defaultMode: 0440}}
    {{- end }}
  {{- end }}
{{- end }}

{{- define "sealedsum.jobSpec" -}}
backoffLimit: 0
template: {{- include "sealedsum.pod" . | nindent 2 }}
{{- end }}

{{/*
A node or a holder, with its disk. Its init is a job that runs in its place, and no init container: a node that has
lost its disk must rejoin the cluster and not found another, and a holder must stay away until it has a new card.
*/}}
{{- define "sealedsum.server" -}}
{{ include "sealedsum.disk" . }}
---
{{- if .part.init }}
{{- if .root.Release.IsUpgrade }}{{ fail "init is only for 'helm install': set it to false" }}{{ end }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .name }}-init
spec: {{- include "sealedsum.jobSpec" (set (omit . "probes") "args" .initArgs) | nindent 2 }}
{{- else }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .name }}
spec:
  replicas: 1 # never more: one kit must not run twice
  podManagementPolicy: Parallel # so that a pod which is not ready can be upgraded
  serviceName: {{ .name }}
  selector:
    matchLabels: {{ include "sealedsum.labels" . }}
  template: {{- include "sealedsum.pod" . | nindent 4 }}
{{- end }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .name }}-admin
spec:
  podSelector:
    matchLabels: {{ include "sealedsum.labels" . }}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 7401}]
      from:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: {{ quote .root.Values.monitoring.namespace }}}
        - podSelector:
            matchLabels: {app.kubernetes.io/instance: {{ quote .root.Release.Name }}}
{{- end }}

{{- define "sealedsum.readiness" -}}
readinessProbe: {httpGet: {path: /readyz, port: admin}, timeoutSeconds: 5}
{{- end }}

{{- define "sealedsum.nodeProbes" -}}
{{ include "sealedsum.readiness" . }}
# A node answers only once it has opened its disk, for which it gets an hour.
startupProbe: {httpGet: {path: /healthz, port: admin}, timeoutSeconds: 5, periodSeconds: 5, failureThreshold: 720}
livenessProbe: {httpGet: {path: /healthz, port: admin}, timeoutSeconds: 5, failureThreshold: 6}
{{- end }}
