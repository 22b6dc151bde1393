package events

import (
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"
	"net/netip"
	"net/url"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	pb "github.com/nimbara/nimbara/proto/eventpb"
)

const maxURLLength = 2048

// Service implements eventpb.WebhooksServer and delivers the queue.
type Service struct {
	pb.UnimplementedWebhooksServer
	// State is a module of Group, the control group.
	State      *State
	Control    *control.State
	Group      replication.Group
	MasterKeys *masterkey.Ring
	Logger     *slog.Logger

	// lastError is nil unless the last attempt failed.
	lastError atomic.Pointer[string]
}

// Register adds the Webhooks service.
func (service *Service) Register(registrar grpc.ServiceRegistrar) {
	pb.RegisterWebhooksServer(registrar, service)
}

// NewCollector returns the metric of the queue's length. A replica that is not current omits it.
func (service *Service) NewCollector() prometheus.Collector {
	description := prometheus.NewDesc("nimbara_webhook_pending_events", "Node events that the webhook has not accepted yet.", nil, nil)
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		if service.Group.CheckCurrent() == nil {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(service.State.CountPendingEvents()))
		}
	})
}

// SetWebhook implements eventpb.WebhooksServer.
func (service *Service) SetWebhook(ctx context.Context, webhook *pb.Webhook) (*pb.WebhookStatus, error) {
	if webhook.Url != "" && !isAcceptedURL(webhook.Url) {
		// The error is logged, and the URL may contain a credential.
		return nil, fmt.Errorf(
			"URL is refused, expected at most %d bytes with https, or http to a loopback address: %w",
			maxURLLength, rpcerror.ErrInvalidArgument,
		)
	}
	command := &pb.Command{Operation: &pb.Command_SetWebhook{SetWebhook: webhook}}
	if _, err := control.Propose(ctx, service.Group, control.TagEvents, command); err != nil {
		return nil, err
	}
	service.lastError.Store(nil)
	return service.GetWebhook(ctx, nil)
}

// isAcceptedURL keeps the owners' contacts from crossing a network in plaintext.
func isAcceptedURL(text string) bool {
	parsed, err := url.Parse(text)
	if err != nil || len(text) > maxURLLength || parsed.Hostname() == "" {
		return false
	}
	address, _ := netip.ParseAddr(parsed.Hostname()) // The zero address is not loopback.
	isLoopback := address.IsLoopback() || parsed.Hostname() == "localhost"
	return parsed.Scheme == "https" || (parsed.Scheme == "http" && isLoopback)
}

// GetWebhook implements eventpb.WebhooksServer.
func (service *Service) GetWebhook(ctx context.Context, request *pb.GetWebhookRequest) (*pb.WebhookStatus, error) {
	status, err := service.GetDelivery(ctx, request)
	if webhook := service.State.outbox.Load().GetWebhook(); err == nil && webhook.GetUrl() != "" {
		status.Url = webhook.Url
		status.Secret = service.deriveSecret(webhook)
	}
	return status, err
}

// GetDelivery implements eventpb.WebhooksServer.
func (service *Service) GetDelivery(ctx context.Context, _ *pb.GetWebhookRequest) (*pb.WebhookStatus, error) {
	if err := replication.ConfirmLeadership(ctx, service.Group); err != nil {
		return nil, err
	}
	status := &pb.WebhookStatus{
		PendingCount: service.State.CountPendingEvents(),
		DroppedCount: service.State.outbox.Load().GetDroppedCount(),
	}
	if lastError := service.lastError.Load(); lastError != nil {
		status.LastError = *lastError
	}
	return status, nil
}

// HasOutdatedSecret reports whether the webhook's secret is derived from an earlier master key.
func (service *Service) HasOutdatedSecret() bool {
	webhook := service.State.outbox.Load().GetWebhook()
	return webhook.GetUrl() != "" && webhook.SecretsGeneration < uint32(service.Control.GetSecretsGeneration())
}

func (service *Service) deriveSecret(webhook *pb.Webhook) string {
	masterKey := service.MasterKeys.GetKey(ids.SecretsGeneration(webhook.SecretsGeneration))
	secret := masterkey.DeriveSubkey(masterKey, masterkey.WebhookSecrets+masterkey.Purpose(" "+webhook.Id))
	return hex.EncodeToString(secret[:])
}
