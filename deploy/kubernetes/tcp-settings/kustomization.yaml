# A pod does not inherit this setting from its node. It is off by default, because a kubelet rejects the pods unless it allows
# the sysctl. Turn it on if devices or other owners are far away: it saves each input several round trips (journal/deployment.md).
apiVersion: kustomize.config.k8s.io/v1alpha1
kind: Component
patches:
  - target: {kind: StatefulSet, name: tallyport-(worker|gateway)}
    patch: |
      - op: add
        path: /spec/template/spec/securityContext/sysctls
        value: [{name: net.ipv4.tcp_slow_start_after_idle, value: "0"}]
