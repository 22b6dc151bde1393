export CGO_ENABLED = 0

TOOLS = bin/tools/.installed
# PROTO restricts "make generate" to one directory, such as proto/metadatapb.
PROTO = proto

.PHONY: build demo test test-race lint generate clean

build:
	go build -o bin/ ./cmd/...

demo: build
	bin/nimbara-lab demo --source "$$(go env GOROOT)/src/go"

test:
	go test -timeout 60m ./...

test-race:
	CGO_ENABLED=1 go test -race -short -timeout 30m ./...

lint: $(TOOLS)
	go vet ./...
	bin/tools/golangci-lint run

generate: $(TOOLS)
	bin/tools/buf generate $(if $(filter proto,$(PROTO)),,--path $(PROTO))

clean:
	rm -rf bin dist

$(TOOLS): tools/go.mod tools/go.sum
	GOBIN=$(CURDIR)/bin/tools go -C tools install tool
	touch $@
