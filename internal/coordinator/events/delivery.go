package events

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/eventpb"
)

const (
	// maxBatchSize keeps a request near 60 kB, below the body limit of common web frameworks.
	maxBatchSize   = 100
	requestTimeout = 15 * time.Second
	// The delay after a failure doubles from pollInterval to maxRetryDelay.
	pollInterval  = time.Second
	maxRetryDelay = time.Minute
	// SignatureHeader has "sha256=" and the hexadecimal HMAC of the body.
	SignatureHeader = "Nimbara-Signature"
)

// Batch is the body of a request to the webhook.
type Batch struct {
	Events []Event `json:"events"`
}

// Event is a change of one node. Its fields from NodeID on are those at the time of delivery.
type Event struct {
	// ID is the same in every delivery of the event.
	ID      string     `json:"id"`
	Time    time.Time  `json:"time"`
	Type    string     `json:"type"`
	Reason  string     `json:"reason"`
	Meaning string     `json:"meaning"`
	Action  string     `json:"action"`
	NodeID  ids.NodeID `json:"node_id"`
	Contact string     `json:"contact"`
	Owner   string     `json:"owner"`
	Region  string     `json:"region"`
	Address string     `json:"address"`
	Version string     `json:"version"`
}

// Run delivers the queue in order while this coordinator leads, until ctx is canceled.
func (service *Service) Run(ctx context.Context) error {
	service.Group.RunWhileLeader(ctx, func(ctx context.Context) {
		retryDelay := pollInterval
		poll.RunAtEachTick(ctx, pollInterval, func() {
			err := service.deliverQueue(ctx)
			if err == nil || ctx.Err() != nil {
				service.lastError.Store(nil)
				retryDelay = pollInterval
				return
			}
			service.lastError.Store(new(strings.ToValidUTF8(err.Error(), "")))
			service.Logger.Warn("webhook delivery failed", "error", err, "retry_delay", retryDelay)
			_ = poll.SleepFor(ctx, retryDelay)
			retryDelay = poll.DoubleDelay(retryDelay, pollInterval, maxRetryDelay)
		})
	})
	return nil
}

// mayDeliver is false while access is locked, because the webhook may be one that the lost entries replaced.
func (service *Service) mayDeliver() bool { return service.Control.GetAccessLock() == nil }

func (service *Service) deliverQueue(ctx context.Context) error {
	for service.State.CountPendingEvents() > 0 && service.mayDeliver() {
		var events []*pb.Event
		start := encodeSequence(service.State.outbox.Load().FirstSequence)
		err := service.Group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
			events, err = control.ReadRecords[*pb.Event](store, eventPrefix, start, maxBatchSize)
			return err
		})
		webhook := service.State.outbox.Load().Webhook
		if err != nil || len(events) == 0 || webhook.GetUrl() == "" {
			return err
		}
		if err := service.postBatch(ctx, webhook, service.newBatch(events)); err != nil {
			return err
		}
		// After a failure from here on, the batch is delivered again.
		operation := &pb.Command_AcknowledgeBefore{AcknowledgeBefore: events[len(events)-1].Sequence + 1}
		_, err = control.Propose(ctx, service.Group, control.TagEvents, &pb.Command{Operation: operation})
		if err != nil {
			return err
		}
	}
	return nil
}

func (service *Service) newBatch(events []*pb.Event) Batch {
	var batch Batch
	core := service.State.control
	for _, event := range events {
		node := core.GetNode(ids.NodeAlias(event.Alias))
		notice := fleet.GetNotice(event.Notice)
		batch.Events = append(batch.Events, Event{
			// Sequence numbers recur after a restore, and control times do not.
			ID:      fmt.Sprintf("%d-%d", event.Time, event.Sequence),
			Time:    clustertime.Time(core.ToWallTime(event.Time)).ToUTC(),
			Type:    "node." + notice.Name,
			Reason:  event.Reason,
			Meaning: notice.Meaning,
			Action:  notice.Action,
			NodeID:  ids.NodeID(node.Id),
			Contact: node.GetProfile().GetContact(),
			Owner:   node.Owner,
			Region:  core.GetRegionName(fleet.RegionID(node.Region)),
			Address: cmp.Or(node.AdvertisedAddress, node.Address),
			Version: node.GetProfile().GetVersion(),
		})
	}
	return batch
}

func (service *Service) postBatch(ctx context.Context, webhook *pb.Webhook, batch Batch) error {
	body, err := json.Marshal(batch)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, webhook.Url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	signature := hmac.New(sha256.New, []byte(service.deriveSecret(webhook)))
	signature.Write(body)
	request.Header.Set(SignatureHeader, fmt.Sprintf("sha256=%x", signature.Sum(nil)))
	request.Header.Set("Content-Type", "application/json")
	client := http.Client{
		Timeout: requestTimeout,
		// A redirect could turn the request into a GET that succeeds without the events.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	response, err := client.Do(request)
	if requestError, hasURL := errors.AsType[*url.Error](err); hasURL {
		err = requestError.Err // The URL may contain a credential.
	}
	if err != nil {
		return fmt.Errorf("post to %s: %w", request.URL.Host, err)
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("%s answered with status %d, expected 2xx", request.URL.Host, response.StatusCode)
	}
	return nil
}
