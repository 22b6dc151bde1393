package e2e

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/events"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// eventReceiver refuses every request until it has the secret.
type eventReceiver struct {
	mutex  sync.Mutex
	secret string
	events []events.Event
}

func (receiver *eventReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	signature := hmac.New(sha256.New, []byte(receiver.secret))
	body, err := io.ReadAll(io.TeeReader(request.Body, signature))
	isAuthentic := request.Header.Get(events.SignatureHeader) == fmt.Sprintf("sha256=%x", signature.Sum(nil))
	var batch events.Batch
	if err != nil || !isAuthentic || json.Unmarshal(body, &batch) != nil {
		writer.WriteHeader(http.StatusForbidden)
		return
	}
	receiver.events = append(receiver.events, batch.Events...)
}

func (receiver *eventReceiver) setSecret(secret string) {
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	receiver.secret = secret
}

func (receiver *eventReceiver) waitForEvent(t *testing.T, node devcluster.Process, eventType string) events.Event {
	t.Helper()
	var found events.Event
	devtest.WaitUntil(t, func(context.Context) error {
		receiver.mutex.Lock()
		defer receiver.mutex.Unlock()
		for _, found = range receiver.events {
			if found.Type == eventType && found.NodeID.String() == node.NodeID {
				return nil
			}
		}
		return fmt.Errorf("none of %d events is %s of %s", len(receiver.events), eventType, node.Name)
	})
	return found
}

func (cluster operatedCluster) reconfigureNode(node devcluster.Process, flags ...string) {
	testcheck.RequireNoError(cluster.t, cluster.Kill(node.Name))
	cluster.Run(cluster.t, "nimbara-node", append([]string{"configure", "--data-dir", node.DataDirectory}, flags...)...)
	cluster.Run(cluster.t, "nimbara", "dev", "start", "--dir", cluster.Directory, node.Name)
}

func (cluster operatedCluster) requireOwnerStatus(node devcluster.Process, fragments ...string) {
	cluster.t.Helper()
	output := string(cluster.Run(cluster.t, "nimbara-node", "status", "--data-dir", node.DataDirectory))
	if slices.ContainsFunc(fragments, func(fragment string) bool { return !strings.Contains(output, fragment) }) {
		cluster.t.Fatalf("the status of %s is\n%s\nexpected %q", node.Name, output, fragments)
	}
}

func (cluster operatedCluster) waitForAdminOutput(line, fragment string) {
	cluster.t.Helper()
	devtest.WaitUntil(cluster.t, func(context.Context) error {
		output := cluster.Run(cluster.t, "nimbara", strings.Fields("admin "+line)...)
		if !strings.Contains(string(output), fragment) {
			return fmt.Errorf("admin %s printed %.500q, expected %q", line, output, fragment)
		}
		return nil
	})
}

func TestOwnersLearnOfChangesAcrossAFailover(t *testing.T) {
	t.Parallel()
	const contact, reason = "owner@example.com", "abuse-report-17"
	cluster := startOperatedCluster(t, 63, 56, map[string]string{"repair.background_threshold": "0"})
	receiver := &eventReceiver{}
	server := httptest.NewServer(receiver)
	t.Cleanup(server.Close)
	webhook, err := cluster.Admin.SetWebhook(t.Context(), server.URL)
	testcheck.RequireNoError(t, err)

	suspended, unreachable, exiting := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
	cluster.reconfigureNode(suspended, "--contact", contact)
	cluster.waitForAdminOutput("node show "+suspended.NodeID, contact)
	cluster.requireSuccess("node suspend " + suspended.NodeID + " --yes --reason " + reason)
	cluster.requireOwnerStatus(suspended, reason, "no storage pay", "What to do")
	cluster.waitForAdminOutput("webhook show", "status 403")
	cluster.waitForAdminOutput("status --json", "webhook_failing")
	testcheck.RequireNoError(t, cluster.Kill(cluster.getControlLeader()))
	receiver.setSecret(webhook.Secret)
	event := receiver.waitForEvent(t, suspended, "node.suspended")
	if event.Contact != contact || event.Reason != reason {
		t.Errorf("event is %+v, expected contact %s and reason %s", event, contact, reason)
	}

	// The node answers neither at its recorded address nor at the new one, which is the receiver's.
	listenAddress := strings.Replace(unreachable.Address, "127.0.0.1", "127.0.0.2", 1)
	cluster.reconfigureNode(unreachable,
		"--listen-address", listenAddress, "--address", server.Listener.Addr().String())
	cluster.Run(t, "nimbara-node", "exit", "--data-dir", exiting.DataDirectory)
	receiver.waitForEvent(t, unreachable, "node.unreachable")
	receiver.waitForEvent(t, unreachable, "node.offline")
	cluster.reconfigureNode(unreachable, "--listen-address", unreachable.Address, "--address", unreachable.Address)
	receiver.waitForEvent(t, unreachable, "node.online")
	receiver.waitForEvent(t, exiting, "node.exited")

	cluster.checkMinimumVersion(receiver, cluster.nodes[3])
	cluster.requireSuccess("set node.minimum_free_space=900TB --yes")
	cluster.requireOwnerStatus(cluster.nodes[3], "never receives a piece")
}

func (cluster operatedCluster) checkMinimumVersion(receiver *eventReceiver, node devcluster.Process) {
	t := cluster.t
	var members []admin.Node
	testcheck.RequireNoError(t, json.Unmarshal(cluster.Run(t, "nimbara", "admin", "nodes", "--json"), &members))
	for _, member := range members {
		if member.Version == "" || member.TokenID == "" {
			t.Fatalf("node is %+v, expected a version and a token", member)
		}
	}
	cluster.requireRefusal("set node.minimum_version=latest", "such as v1.4.0")
	cluster.requireRefusal("set node.minimum_version=v999.0.0", "would get no new pieces")
	cluster.requireSuccess("set node.minimum_version=v999.0.0 --yes")
	receiver.waitForEvent(t, node, "node.outdated")
	cluster.requireOwnerStatus(node, "requires v999.0.0")
	_, err := cluster.Client.Put(t.Context(), operatedBucket, "refused", strings.NewReader("x"), 1, client.PutOptions{})
	if err == nil {
		t.Fatal("an upload succeeded, expected no node to be selectable")
	}
	cluster.requireSuccess("set node.minimum_version=")
	devtest.WaitUntil(t, func(ctx context.Context) error {
		_, err := cluster.Client.Put(ctx, operatedBucket, "accepted", strings.NewReader("x"), 1, client.PutOptions{})
		return err
	})
}
