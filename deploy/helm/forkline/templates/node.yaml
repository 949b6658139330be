{{- $name := printf "%s-node" .Release.Name }}
{{- $labels := include "forkline.labels" (list . "node") }}
{{- $domain := include "forkline.domain" (list . "node") }}
{{- $node := .Values.node }}
{{- $external := .Values.externalEtcd }}
{{- $etcdTlsSecretName := ternary $external.tlsSecretName .Values.tlsSecretName (not (empty $external.urls)) }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace $name }}
{{- $release := index .metadata.labels "app.kubernetes.io/version" }}
{{- if and (ne $release $.Chart.AppVersion) (or .spec.replicas .status.replicas) }}
{{- fail (printf "nodes of %s and %s cannot run together: first scale statefulset/%s to 0 and wait for its pods to end" $release $.Chart.AppVersion $name) }}
{{- end }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
    app.kubernetes.io/version: {{ quote .Chart.AppVersion }}
spec:
  serviceName: {{ $name }}
  replicas: {{ int $node.replicas }}
  # No node is ready before its peers have started.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations: {{ toJson $node.podAnnotations }}
    spec:
      {{- include "forkline.podSettings" (list . "node") | nindent 6 }}
      serviceAccountName: {{ $name }}
      # A node stops in three stages of at most 20 s.
      terminationGracePeriodSeconds: 70
      containers:
        - name: node
          image: {{ quote .Values.image }}
          args: [forkline, node]
          {{- include "forkline.containerSecurity" . | nindent 10 }}
          {{- with .Values.objectStore.credentialsSecretName }}
          envFrom:
            - secretRef: {name: {{ quote . }}}
          {{- end }}
          env:
            - name: FORKLINE_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # Empty unless the API server copies the host's label (PodTopologyLabelsAdmission).
            - name: FORKLINE_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: FORKLINE_ADVERTISED_HOST, value: "$(FORKLINE_NAME).{{ $domain }}"}
            - {name: FORKLINE_PROCESSES, value: {{ quote $node.cores }}}
            - {name: FORKLINE_MEMORY_BUDGET_GIB, value: {{ quote $node.memoryBudgetGib }}}
            - {name: FORKLINE_SECRET_FILE, value: /etc/forkline/secret/secret}
            {{- if .Values.previousSecretName }}
            - {name: FORKLINE_PREVIOUS_SECRET_FILE, value: /etc/forkline/previous-secret/secret}
            {{- end }}
            - {name: FORKLINE_TLS_CERTIFICATE_FILE, value: /etc/forkline/tls/tls.crt}
            - {name: FORKLINE_TLS_KEY_FILE, value: /etc/forkline/tls/tls.key}
            - {name: FORKLINE_TLS_CA_FILE, value: /etc/forkline/tls/ca.crt}
            - name: FORKLINE_METADATA_URLS
              value: {{ join "," $external.urls | default (include "forkline.urls" (list . "etcd" 3 2379)) | quote }}
            {{- if $etcdTlsSecretName }}
            - {name: FORKLINE_METADATA_TLS_CERTIFICATE_FILE, value: /etc/forkline/etcd-tls/tls.crt}
            - {name: FORKLINE_METADATA_TLS_KEY_FILE, value: /etc/forkline/etcd-tls/tls.key}
            - {name: FORKLINE_METADATA_TLS_CA_FILE, value: /etc/forkline/etcd-tls/ca.crt}
            {{- end }}
            {{- with $external.user }}
            - {name: FORKLINE_METADATA_USER, value: {{ quote . }}}
            {{- end }}
            {{- if $external.passwordSecretName }}
            - {name: FORKLINE_METADATA_PASSWORD_FILE, value: /etc/forkline/etcd-password/password}
            {{- end }}
            {{- with .Values.objectStore.url }}
            - {name: FORKLINE_OBJECT_STORE_URL, value: {{ quote . }}}
            - {name: FORKLINE_ARCHIVE_CACHE_GIB, value: {{ quote $.Values.objectStore.cacheGib }}}
            {{- end }}
            # For `kubectl exec POD -- forkline-admin`.
            - {name: FORKLINE_URL, value: "https://$(FORKLINE_ADVERTISED_HOST):7400"}
            - {name: FORKLINE_CA_FILE, value: /etc/forkline/tls/ca.crt}
            {{- /* `quote` alone would print the number 2592000 as 2.592e+06. */}}
            {{- range $key, $value := $node.env }}
            - {name: {{ quote $key }}, value: {{ ternary $value (toJson $value) (kindIs "string" $value) | quote }}}
            {{- end }}
          ports:
            - {name: https, containerPort: 7400}
          resources:
            {{- $memory := printf "%dMi" (add (mul 1024 $node.memoryBudgetGib) 2048 (mul 256 $node.cores)) }}
            requests: {cpu: {{ $node.cores }}, memory: {{ $memory }}}
            limits: {memory: {{ $memory }}}
          # A node does not pass /healthz while it waits for etcd or for a recovery of the metadata.
          # A restart would not end that wait, so this probe never gives up.
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 1000000
          # The supervisor restarts dead processes. A busy node must not be restarted for a slow reply.
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 20
            timeoutSeconds: 20
            failureThreshold: 6
          # One failure suffices: an eviction takes "ready" to mean that another node may stop.
          readinessProbe:
            httpGet: {path: "/readyz?keep_endpoints=true", port: https, scheme: HTTPS}
            initialDelaySeconds: {{ int .Values.dnsCacheSeconds }}
            periodSeconds: 3
            timeoutSeconds: 10
            failureThreshold: 1
          {{- $secretNames := dict "secret" .Values.secretName "previous-secret" .Values.previousSecretName "tls" .Values.tlsSecretName "etcd-tls" $etcdTlsSecretName "etcd-password" $external.passwordSecretName }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/forkline}
            - {name: tmp, mountPath: /tmp}
            {{- range $volume, $secretName := $secretNames }}
            {{- if $secretName }}
            - {name: {{ $volume }}, mountPath: /etc/forkline/{{ $volume }}, readOnly: true}
            {{- end }}
            {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        {{- range $volume, $secretName := $secretNames }}
        {{- if $secretName }}
        - {name: {{ $volume }}, secret: {secretName: {{ quote $secretName }}, defaultMode: 0440}}
        {{- end }}
        {{- end }}
  {{- include "forkline.volumeClaims" $node | nindent 2 }}
---
# Peers, `cluster init` and Forkline's clients use the pods' names, ready or not.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: https, port: 7400}
---
# One address of the ready nodes, for browsers and clients without failover. While the cluster
# lacks redundancy, or etcd is past its quota or refuses all nodes, about half of them stay ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: https, port: 7400}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
  annotations: {{ toJson .Values.serviceAccountAnnotations }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- $labels | nindent 6 }}
  ingress:
    - ports: [{port: 7400}]
    - ports: [{port: 7410}, {port: 7411}, {port: 7412}]
      from:
        - podSelector:
            matchLabels: {{- $labels | nindent 14 }}
