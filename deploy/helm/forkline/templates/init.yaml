{{- /*
No hook: `helm install --wait` runs post-install hooks once the nodes are ready, which needs this Job.
No init container: it would also run after etcd has lost its data.
*/}}
{{- if and .Values.initialize .Release.IsInstall }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  labels: {{- include "forkline.labels" (list . "init") | nindent 4 }}
spec:
  activeDeadlineSeconds: 3600
  template:
    metadata:
      labels: {{- include "forkline.labels" (list . "init") | nindent 8 }}
    spec:
      {{- include "forkline.podSettings" (list . "init") | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: init
          image: {{ quote .Values.image }}
          # The command fails at once if no node listens yet, and a Job's own backoff grows to minutes.
          args: [sh, -c, 'until forkline-admin cluster init --url "$FORKLINE_URL"; do sleep 2; done']
          {{- include "forkline.containerSecurity" . | nindent 10 }}
          env:
            - {name: FORKLINE_URL, value: {{ include "forkline.urls" (list . "node" .Values.node.replicas 7400) | quote }}}
            - {name: FORKLINE_CA_FILE, value: /etc/forkline/tls/ca.crt}
            - {name: FORKLINE_SECRET_FILE, value: /etc/forkline/secret/secret}
          resources:
            requests: {cpu: 100m, memory: 256Mi}
            limits: {memory: 256Mi}
          volumeMounts:
            - {name: secret, mountPath: /etc/forkline/secret, readOnly: true}
            - {name: tls, mountPath: /etc/forkline/tls, readOnly: true}
      volumes:
        - {name: secret, secret: {secretName: {{ quote .Values.secretName }}, defaultMode: 0440}}
        - name: tls
          secret: {secretName: {{ quote .Values.tlsSecretName }}, items: [{key: ca.crt, path: ca.crt}]}
{{- end }}
