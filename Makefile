export CGO_ENABLED = 0
# RAPID_SEED seeds the property-based tests. 0 selects a random seed.
export RAPID_SEED ?= 1

TOOLS = bin/tools/.installed
# PROTO restricts "make generate" to one directory, such as proto/metadatapb.
PROTO = proto
# "make fuzz" runs each Fuzz test of FUZZ_PACKAGES for FUZZTIME.
FUZZTIME = 10s
FUZZ_PACKAGES = ./...
RACE_TEST = CGO_ENABLED=1 go test -race -short -timeout 30m
SERIAL_PACKAGES = ./client ./internal/coordinator/repair ./internal/rpc/transfer ./internal/replication/simulation

# RELEASE is the newest release in CHANGELOG.md. A Git tag on the commit takes precedence.
RELEASE = v0.4.0
VERSION ?= $(shell git describe --tags --exact-match --dirty 2>/dev/null || \
	echo $(RELEASE)+$$(git describe --always --dirty --exclude "*" 2>/dev/null || echo unknown))
VERSION_FLAG = -X github.com/nimbara/nimbara/internal/operator/cli.version=$(VERSION)
DIST_ARCHITECTURES = amd64 arm64

.PHONY: build dist demo test test-race test-race-others test-race-part1 test-race-part2 test-race-part3 fuzz lint generate clean

build:
	go build -ldflags '$(VERSION_FLAG)' -o bin/ ./cmd/...

dist:
	rm -rf dist
	set -e; for architecture in $(DIST_ARCHITECTURES); do \
		name=nimbara-$(VERSION)-linux-$$architecture; \
		GOOS=linux GOARCH=$$architecture go build -trimpath -o dist/$$name/bin/ \
			-ldflags '-s -w $(VERSION_FLAG)' ./cmd/...; \
		cp -R CHANGELOG.md LICENSE README.md deploy docs journal dist/$$name/; \
		tar -C dist --owner=0 --group=0 -czf dist/$$name.tar.gz $$name; \
		rm -r dist/$$name; \
	done
	cd dist && sha256sum *.tar.gz > SHA256SUMS

demo: build
	bin/nimbara-lab demo --source "$$(go env GOROOT)/src/go"

test:
	go test -timeout 120m ./...

# Tests with virtual timers use one processor under the race detector, so three processes share those of SERIAL_PACKAGES.
test-race:
	CGO_ENABLED=1 go build -race ./...
	$(MAKE) --jobs 4 --keep-going --output-sync test-race-others test-race-part1 test-race-part2 test-race-part3

test-race-others:
	$(RACE_TEST) $(filter-out $(shell go list $(SERIAL_PACKAGES)),$(shell go list ./...))

test-race-part1:
	$(RACE_TEST) -run '^Test[A-O]' $(SERIAL_PACKAGES)

test-race-part2:
	$(RACE_TEST) -run '^Test[P-R]' $(SERIAL_PACKAGES)

test-race-part3:
	$(RACE_TEST) -skip '^Test[A-R]' $(SERIAL_PACKAGES)

fuzz:
	status=0; for directory in $$(go list -f '{{.Dir}}' $(FUZZ_PACKAGES)); do \
		for name in $$(sed -n 's/^func \(Fuzz[A-Za-z0-9]*\)(.*/\1/p' $$directory/*.go); do \
			echo "$$name in $$directory"; \
			go test -run '^$$' -fuzz "^$$name\$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 100x $$directory || status=1; \
		done; \
	done; exit $$status

# Identifiers and comments use the technical term in place of these words. Released names keep theirs.
REJECTED_WORDS := witness|accuser|testify|excus|corroborat|complaint|probation|relapse|census|survey|hopeless|doubtful|symptom|judge
RELEASED_NAMES := WitnessCheckpoint|FaultyWitnesses|faulty_witnesses|JudgeExits|STATE_PROBATION|"probation"

lint: $(TOOLS)
	go vet ./...
	bin/tools/golangci-lint run
	! grep -rniE --include='*.go' --exclude='*.pb.go' '$(REJECTED_WORDS)' client cmd internal test | grep -vE '$(RELEASED_NAMES)'

generate: $(TOOLS)
	bin/tools/buf generate $(if $(filter proto,$(PROTO)),,--path $(PROTO))

clean:
	rm -rf bin dist

$(TOOLS): tools/go.mod tools/go.sum
	GOBIN=$(CURDIR)/bin/tools go -C tools install tool
	touch $@
