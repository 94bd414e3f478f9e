GOLANGCI_LINT := go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
BUF := go run github.com/bufbuild/buf/cmd/buf@v1.75.0
CLUSTER_PACKAGES := ./internal/e2e ./internal/gateway ./internal/lab/byzantine ./internal/lab/labcli ./internal/lab/order
RACE_PACKAGES := ./certificate/... ./client/... ./internal/executor/... ./internal/seat/... ./internal/transport/... \
	./internal/upload/... ./internal/userkernel/... ./internal/worker/... ./tracing/...
# Any environment with the packages of python/environment.yml serves. micromamba creates the default one.
PYTHON_ENVIRONMENT ?= $(CURDIR)/python/.environment
PYTHON_TOOLS := $(PYTHON_ENVIRONMENT)/bin
FUZZ_TIME ?= 30s
FUZZ_PACKAGES ?= ./...

.PHONY: test test-planted test-model test-rules test-race test-race-fake-time test-race-real-time fuzz lint generate release

# Needs Go, Node.js 20 and Chromium. The cluster tests follow the real clock, so nothing runs beside them.
test: js/node_modules $(PYTHON_ENVIRONMENT)
	go test -timeout 30m $(filter-out $(shell go list $(CLUSTER_PACKAGES)),$(shell go list ./...))
	go test -timeout 60m -p 1 $(CLUSTER_PACKAGES)
	cd js && npm test
	cd python && $(PYTHON_TOOLS)/pytest

# Builds the simulator with each of several planted bugs, and requires its checkers to catch them.
# It fills all cores and ignores the real clock, so under `make --jobs` it yields to the other targets.
test-planted:
	nice -n 19 go test -timeout 30m ./internal/lab/simulator -run TestPlanted -planted

# Model-checks the commit rule, and requires each bug that the model can plant to fail. Needs Spin and gcc.
test-model:
	scripts/test-model

# Requires the golden transcripts to be unchanged since their first commit, and to fire every rule of the scheduler.
test-rules:
	scripts/test-rules

# By default the race detector remaps its shadow memory for each large allocation, and in a virtual machine the page
# faults then cost more than the tests. Under testing/synctest, Go 1.26's detector can crash if two threads start an
# expired timer at once, so only those tests get one thread. LARGE_TEST moves too many bytes for the detector.
test-race-%: export GORACE := clear_shadow_mmap_threshold=4000000000
test-race-%: LARGE_TEST := TestLargePrivateChainDoesNotHaltTheEngines
test-race-%: FAKE_TIME_ENGINE_TESTS := TestIdleRoundTakesOneSync|TestPrefetchesStayNearTheApplier
test-race-%: FAKE_TIME_PACKAGES = $(shell go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' $(RACE_PACKAGES) | awk '/ .*(synctest|workertest)/ { print $$1 }')
test-race: test-race-fake-time test-race-real-time
test-race-fake-time:
	scripts/test-race-processes $(FAKE_TIME_PACKAGES)
	go test -race -timeout 30m -cpu 1 -parallel 1 -run '$(FAKE_TIME_ENGINE_TESTS)' ./internal/engine
test-race-real-time:
	go test -race -timeout 30m -skip '$(LARGE_TEST)|$(FAKE_TIME_ENGINE_TESTS)' ./internal/engine/... \
		$(filter-out $(FAKE_TIME_PACKAGES),$(shell go list $(RACE_PACKAGES)))

# Runs each Fuzz function for FUZZ_TIME. `make test` runs only their seed corpora.
fuzz:
	scripts/fuzz $(FUZZ_TIME) $(FUZZ_PACKAGES)

# Also needs promtool.
lint: js/node_modules $(PYTHON_ENVIRONMENT)
	go mod tidy -diff
	$(GOLANGCI_LINT) run ./...
	cd js && npm run check
	$(PYTHON_TOOLS)/ruff check && $(PYTHON_TOOLS)/ruff format --check
	cd python && $(PYTHON_TOOLS)/mypy
	cd proto && $(BUF) lint
	promtool test rules deploy/alerts_test.yml

generate:
	cd proto && $(BUF) generate

release:
	scripts/build-release

js/node_modules: js/package-lock.json
	cd js && npm ci
	touch $@

$(CURDIR)/python/.environment: python/environment.yml
	micromamba create --yes --quiet --prefix $@ --file $<
	touch $@
