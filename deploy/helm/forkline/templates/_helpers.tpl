{{/* The labels of a component's pods. Takes (list $ COMPONENT), as the next two do. */}}
{{- define "forkline.labels" -}}
app.kubernetes.io/name: forkline
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* The DNS domain of a component's headless Service. */}}
{{- define "forkline.domain" -}}
{{- $ := first . }}
{{- $.Release.Name }}-{{ last . }}.{{ $.Release.Namespace }}.svc.{{ $.Values.clusterDomain }}
{{- end }}

{{- define "forkline.podSettings" -}}
{{- $ := first . -}}
# A Service named forkline would set FORKLINE_PORT to a URL.
enableServiceLinks: false
automountServiceAccountToken: false
imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
nodeSelector: {{ toJson $.Values.nodeSelector }}
tolerations: {{ toJson $.Values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- if ne (last .) "init" }}
{{- if has "kubernetes.io/hostname" $.Values.topologyKeys }}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "forkline.labels" . | nindent 12 }}
{{- end }}
topologySpreadConstraints:
  {{- $labels := include "forkline.labels" . }}
  {{- range without $.Values.topologyKeys "kubernetes.io/hostname" }}
  - topologyKey: {{ . }}
    maxSkew: 1
    whenUnsatisfiable: DoNotSchedule
    labelSelector:
      matchLabels: {{- $labels | nindent 8 }}
  {{- end }}
{{- end }}
{{- end }}

{{- define "forkline.containerSecurity" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* Takes the values of `node` or of `etcd`. */}}
{{- define "forkline.volumeClaims" -}}
volumeClaimTemplates:
  - metadata: {name: data}
    spec:
      accessModes: [ReadWriteOnce]
      resources:
        requests: {storage: {{ .storage }}}
      {{- with .storageClassName }}
      storageClassName: {{ quote . }}
      {{- end }}
{{- end }}

{{/* Comma-separated URLs of a component's pods. Takes (list $ COMPONENT POD_COUNT PORT). */}}
{{- define "forkline.urls" -}}
{{- $ := first . }}
{{- $component := index . 1 }}
{{- $port := last . }}
{{- range $index := until (int (index . 2)) }}
{{- if $index }},{{ end -}}
https://{{ $.Release.Name }}-{{ $component }}-{{ $index }}.{{ include "forkline.domain" (list $ $component) }}:{{ $port }}
{{- end }}
{{- end }}
