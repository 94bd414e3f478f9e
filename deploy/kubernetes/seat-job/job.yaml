apiVersion: batch/v1
kind: Job
metadata:
  name: tallyport-seat
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {app.kubernetes.io/name: tallyport-seat}
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: seat
          image: tallyport
          args: [seat, init, --config, /etc/tallyport/seat.toml]
          env:
            - {name: TALLYPORT_LISTEN_ADDRESS, value: ":7000"}
            - {name: TALLYPORT_OPERATOR_ADDRESS, value: ":7070"}
          ports:
            - {name: seat, containerPort: 7000}
            - {name: metrics, containerPort: 7070}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/tallyport, readOnly: true}
            - {name: state, mountPath: /var/lib/tallyport}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: tallyport-seat}
              - secret: {name: tallyport-seat}
        - name: state
          persistentVolumeClaim: {claimName: tallyport-seat}
