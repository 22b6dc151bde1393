package fleetbench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
)

// runEvent is a step of the observer for which hosts wait.
type runEvent string

const (
	eventConfigured runEvent = "configured"
	eventJoined     runEvent = "joined"
	eventPreloaded  runEvent = "preloaded"
	eventLoss       runEvent = "loss"
	eventDetected   runEvent = "detected"
	// eventKill has the name of the control leader as its value.
	eventKill     runEvent = "kill"
	eventRepaired runEvent = "repaired"
	// eventEnded also follows a failure.
	eventEnded runEvent = "ended"
)

var runEvents = []runEvent{
	eventConfigured, eventJoined, eventPreloaded, eventLoss, eventDetected, eventKill, eventRepaired, eventEnded,
}

// resultFile is a file that a host sends to the observer. Its arrival also ends a step.
type resultFile string

const (
	fileFaultyNodeID resultFile = "faulty-node-id"
	filePreload      resultFile = "preload.json"
	// fileReady is empty. The host has begun its first write of the traffic.
	fileReady      resultFile = "ready"
	fileSamples    resultFile = "traffic.samples"
	fileCheck      resultFile = "check.json"
	fileCPUProfile resultFile = "cpu.pprof"
	fileAllocation resultFile = "allocs.pprof"
	fileFailure    resultFile = "failure.txt"
	fileLog        resultFile = "log.gz"
	// fileUsage is the last file of a host.
	fileUsage resultFile = "usage.json.gz"
)

var resultFiles = []resultFile{
	fileFaultyNodeID, filePreload, fileReady, fileSamples, fileCheck, fileCPUProfile, fileAllocation, fileFailure, fileLog, fileUsage,
}

const (
	maxResultSize         = 1 << 30
	exchangeRetryInterval = 500 * time.Millisecond
	filePollInterval      = 50 * time.Millisecond
)

func getResultPath(outputDirectory string, host host, file resultFile) string {
	return filepath.Join(outputDirectory, host.name+"."+string(file))
}

// exchangeServer publishes the observer's events and stores the hosts' files. It carries no commands.
type exchangeServer struct {
	plan            *plan
	outputDirectory string
	// failRun receives the first fileFailure.
	failRun context.CancelCauseFunc
	events  map[runEvent]*eventState
}

type eventState struct {
	once        sync.Once
	isPublished chan struct{}
	// value is constant once isPublished is closed.
	value string
}

func newExchangeServer(plan *plan, outputDirectory string, failRun context.CancelCauseFunc) *exchangeServer {
	server := &exchangeServer{plan: plan, outputDirectory: outputDirectory, failRun: failRun, events: map[runEvent]*eventState{}}
	for _, event := range runEvents {
		server.events[event] = &eventState{isPublished: make(chan struct{})}
	}
	return server
}

func (server *exchangeServer) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /events/{event}", server.serveEvent)
	mux.HandleFunc("PUT /hosts/{host}/{file}", server.storeFile)
	return mux
}

func (server *exchangeServer) publishEvent(event runEvent, value string) {
	state := server.events[event]
	state.once.Do(func() {
		state.value = value
		close(state.isPublished)
	})
}

func (server *exchangeServer) serveEvent(response http.ResponseWriter, request *http.Request) {
	state, found := server.events[runEvent(request.PathValue("event"))]
	if !found {
		http.NotFound(response, request)
		return
	}
	select {
	case <-state.isPublished:
		_, _ = io.WriteString(response, state.value) // The host repeats a failed request.
	case <-request.Context().Done():
	}
}

func (server *exchangeServer) storeFile(response http.ResponseWriter, request *http.Request) {
	host, err := server.plan.findHost(request.PathValue("host"))
	file := resultFile(request.PathValue("file"))
	if err != nil || !slices.Contains(resultFiles, file) {
		http.NotFound(response, request)
		return
	}
	content, err := io.ReadAll(http.MaxBytesReader(response, request.Body, maxResultSize))
	if err == nil {
		// The rename keeps waitForFiles from seeing a part of the file.
		path := getResultPath(server.outputDirectory, host, file)
		err = errors.Join(os.WriteFile(path+".partial", content, 0o600), os.Rename(path+".partial", path))
	}
	if err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
	} else if file == fileFailure {
		server.failRun(fmt.Errorf("%s (%s) failed: %q", host.name, host.getAddress(), content))
	}
}

func (server *exchangeServer) waitForFiles(ctx context.Context, hosts []host, file resultFile) error {
	for _, host := range hosts {
		err := poll.WaitUntil(ctx, filePollInterval, func() error {
			_, err := os.Stat(getResultPath(server.outputDirectory, host, file))
			return err
		})
		if err != nil {
			return fmt.Errorf("wait for %s of %s: %w", file, host.getAddress(), err)
		}
	}
	return nil
}

// exchangeClient repeats each request until its context ends, so hosts may start before the observer.
type exchangeClient struct {
	observerAddress string
	host            host
}

func (client exchangeClient) waitForEvent(ctx context.Context, event runEvent) (value string, err error) {
	return client.sendRequest(ctx, http.MethodGet, "/events/"+string(event), nil)
}

func (client exchangeClient) sendFile(ctx context.Context, file resultFile, content []byte) error {
	_, err := client.sendRequest(ctx, http.MethodPut, "/hosts/"+client.host.getAddress()+"/"+string(file), content)
	return err
}

func (client exchangeClient) sendRequest(ctx context.Context, method, path string, content []byte) (answer string, err error) {
	err = poll.WaitUntil(ctx, exchangeRetryInterval, func() error {
		request, err := http.NewRequestWithContext(ctx, method, "http://"+client.observerAddress+path, bytes.NewReader(content))
		if err != nil {
			return poll.NewPermanentError(err)
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		answer = string(body)
		if response.StatusCode != http.StatusOK {
			return poll.NewPermanentError(fmt.Errorf("the observer answered %s %s with %s: %q", method, path, response.Status, answer))
		}
		return err
	})
	return answer, err
}
