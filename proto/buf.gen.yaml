# Run `buf generate` in this directory. The plugin versions match go.mod.
version: v2
clean: true
plugins:
  - local: [go, run, google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12]
    out: ../internal/gen
    opt: module=github.com/kaldmark-port/tallyport/internal/gen
  - local: [go, run, connectrpc.com/connect/cmd/protoc-gen-connect-go@v1.21.1]
    out: ../internal/gen
    opt:
      - module=github.com/kaldmark-port/tallyport/internal/gen
      - simple
