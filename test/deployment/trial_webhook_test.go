package deployment

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// rejectingWebhook fails every request, so the events stay in the coordinator's queue.
type rejectingWebhook struct {
	hasReceivedRequest atomic.Bool
}

func (webhook *rejectingWebhook) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	webhook.hasReceivedRequest.Store(true)
	writer.WriteHeader(http.StatusServiceUnavailable)
}

func (webhook *rejectingWebhook) checkRequestReceived(context.Context) error {
	if !webhook.hasReceivedRequest.Load() {
		return errors.New("the webhook has received no request")
	}
	return nil
}

// enqueueWebhookEvent unlocks a restored cluster, sets its webhook and suspends a node.
func (site *site) enqueueWebhookEvent() *rejectingWebhook {
	webhook := &rejectingWebhook{}
	server := httptest.NewServer(webhook)
	site.t.Cleanup(server.Close)
	site.runCommand("nimbara admin access unlock --yes --timeout %s", devtest.WaitTimeout)
	site.runCommand("nimbara admin webhook set %s", server.URL)
	site.runCommand("nimbara admin node suspend %s --yes --reason test", runAdminJSON[[]admin.Node](site, "nodes")[0].NodeID)
	return webhook
}

func TestTrialVerdictPersistsAcrossARestartWithoutTheLiveCluster(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	cluster.runCommand("nimbara admin set node.offline_timeout=3s --yes")
	for _, name := range []string{"first", "second"} { // The live cluster keeps a majority of the fleet.
		cluster.joinNode(name, cluster.binaryDirectory)
	}
	cluster.restoreTrialAtRemovedAddress()
	cluster.startCoordinators(map[string]string{"a": cluster.hosts["a"], "b": cluster.hosts["b"]})
	cluster.waitForAlert("fleet_lease_expired", false)
	cluster.startTrialCoordinator(cluster.hosts["c"])
	cluster.waitForAlert("join_token_needed", true)
	webhook := cluster.enqueueWebhookEvent()

	for _, name := range []string{"a", "b", "trial"} {
		cluster.stopService(name)
	}
	cluster.startCoordinators(map[string]string{"trial": cluster.hosts["c"]})
	time.Sleep(4 * time.Second) // The first probes take at most 2 s, and delivery polls once per second.
	if webhook.checkRequestReceived(t.Context()) == nil {
		t.Fatal("the trial has posted to the webhook, expected that only after a join token")
	}
	cluster.waitForAlert("join_token_needed", true)

	cluster.runCommand("nimbara admin token create")
	devtest.WaitUntil(t, webhook.checkRequestReceived)
	cluster.stopService("trial")
	cluster.startCoordinators(map[string]string{"trial": cluster.hosts["c"]})
	cluster.waitForAlert("join_token_needed", false)
}
