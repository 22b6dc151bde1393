package client

import (
	"context"
	"encoding/json"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/base/requesttrace"
	"github.com/nimbara/nimbara/internal/model/accesskey"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// revocationDelay is the time for which a revocation can wait for an unreachable coordinator.
const revocationDelay = 45 * time.Second

// KeyScope restricts a new key. Its fields are ReadOnly, Buckets, Permissions (names such as "read" or "manage-keys"),
// Prefix and Lifetime. A field that is zero takes the calling key's restriction, but the permissions
// bypass-governance, manage-keys and usage are granted only if they are listed.
type KeyScope = accesskey.Scope

// Key describes an access key. It has the fields of KeyScope, and AccessKey, SecretKey, State ("active", "expired" or
// "revoked"), CreatedAt, ExpiresAt, Parent and Successor. Only CreateKey and RotateKey set SecretKey.
type Key = accesskey.Key

// Usage is what an account stores, and what it is charged. Its sizes are those of the last accounting scan.
type Usage struct {
	Account   string `json:"account"`
	UsedBytes int64  `json:"used_bytes"`
	// TrashBytes is recently deleted data. It is not charged.
	TrashBytes int64 `json:"trash_bytes"`
	// MetadataBytes is measured only for an account with a quota.
	MetadataBytes int64 `json:"metadata_bytes"`
	// QuotaBytes and RequestsPerSecond are unlimited if they are 0.
	QuotaBytes        int64  `json:"quota_bytes"`
	RequestsPerSecond uint32 `json:"requests_per_second"`
	// Charges has up to 25 billing periods, oldest first.
	Charges []Charge `json:"charges"`
}

// Charge is the total of one billing period. That of the open period grows.
type Charge struct {
	Period   uint64    `json:"period"`
	Start    time.Time `json:"start"`
	End      time.Time `json:"end"`
	IsClosed bool      `json:"closed"`
	Currency string    `json:"currency"`
	// Amount includes the operator's Adjustment.
	Amount       json.Number `json:"amount"`
	Adjustment   json.Number `json:"adjustment"`
	ByteHours    json.Number `json:"byte_hours"`
	SegmentHours json.Number `json:"segment_hours"`
	// BilledBytes is DownloadBytes in whole stripes.
	DownloadBytes uint64 `json:"download_bytes"`
	BilledBytes   uint64 `json:"billed_bytes"`
}

// CreateKey returns a new key with its secret. The client's key needs the permission manage-keys, and gets
// ErrPermissionDenied if the new key could do more or would expire later. Its revocation also revokes the new key.
func (client *Client) CreateKey(ctx context.Context, scope KeyScope) (Key, error) {
	command, err := accesskey.NewCommand(scope)
	if err == nil {
		err = validateText(append([]string{scope.Prefix}, scope.Buckets...)...)
	}
	if err != nil {
		return Key{}, wrapError("create key", "", "", err)
	}
	return client.changeKey(ctx, "create key", &controlpb.KeyOperation{
		Operation: &controlpb.KeyOperation_CreateKey{CreateKey: command},
	})
}

// RotateKey returns a new key with the scope of accessKey, which expires after grace. The keys that accessKey has
// created stay valid. The client's own key needs a grace of at least 5 minutes.
func (client *Client) RotateKey(ctx context.Context, accessKey string, grace time.Duration) (Key, error) {
	if err := validateText(accessKey); err != nil {
		return Key{}, wrapError("rotate key", "", "", err)
	}
	return client.changeKey(ctx, "rotate key", &controlpb.KeyOperation{
		Operation: &controlpb.KeyOperation_RotateKey{RotateKey: &controlpb.RotateKey{OldId: accessKey, Grace: int64(grace)}},
	})
}

// RevokeKey permanently disables accessKey and every key that was created with it. It returns once no coordinator
// accepts them, which takes 40 s while one is unreachable.
func (client *Client) RevokeKey(ctx context.Context, accessKey string) error {
	if err := validateText(accessKey); err != nil {
		return wrapError("revoke key", "", "", err)
	}
	_, err := client.changeKey(ctx, "revoke key", &controlpb.KeyOperation{
		Operation: &controlpb.KeyOperation_RevokeKey{RevokeKey: &controlpb.RevokeKey{Id: accessKey}},
	})
	return err
}

func (client *Client) changeKey(ctx context.Context, name string, operation *controlpb.KeyOperation) (Key, error) {
	timeout := client.shared.options.MetadataTimeout
	if operation.GetCreateKey() == nil {
		timeout += revocationDelay
	}
	var attempts commitAttempts
	response, err := callAccounts(ctx, client, timeout, recordAttempts(&attempts, controlpb.AccountsClient.ChangeKey),
		&controlpb.ChangeKeyRequest{RequestId: newIdentifier(), Operation: operation})
	if err != nil {
		return Key{}, wrapError(name, "", "", attempts.explainFailure(err))
	}
	return accesskey.ConvertNewRecord(response.GetKey(), response.GetSecretKey()), nil
}

// ListKeys returns the keys that the client's key manages, also revoked and expired ones, ordered by ID.
func (client *Client) ListKeys(ctx context.Context) ([]Key, error) {
	response, err := callAccounts(ctx, client, client.shared.options.MetadataTimeout,
		controlpb.AccountsClient.ListKeys, &controlpb.ListKeysRequest{})
	convertKey := func(record *controlpb.AccessKey) Key { return accesskey.ConvertRecord(record, response.GetUnixNanos()) }
	return convertAll(response.GetKeys(), convertKey), wrapError("list keys", "", "", err)
}

// GetUsage describes the whole account. The client's key needs the permission usage.
func (client *Client) GetUsage(ctx context.Context) (Usage, error) {
	response, err := callAccounts(ctx, client, client.shared.options.MetadataTimeout,
		controlpb.AccountsClient.GetUsage, &controlpb.GetUsageRequest{})
	account := response.GetAccount()
	return Usage{
		Account: account.GetName(), UsedBytes: account.GetUsedBytes(), TrashBytes: account.GetTrashBytes(),
		MetadataBytes: account.GetMetadataBytes(), QuotaBytes: account.GetQuotaBytes(),
		RequestsPerSecond: account.GetRequestsPerSecond(), Charges: convertAll(response.GetCharges(), convertCharge),
	}, wrapError("get usage", "", "", err)
}

func convertCharge(charge *controlpb.Charge) Charge {
	return Charge{
		Period: charge.GetPeriodNumber(), IsClosed: charge.GetIsClosed(), Currency: charge.GetCurrency(),
		Start: time.UnixMilli(charge.GetStartUnixMillis()).UTC(), End: time.UnixMilli(charge.GetEndUnixMillis()).UTC(),
		Amount: json.Number(charge.GetAmount()), Adjustment: json.Number(charge.GetAdjustment()),
		ByteHours: json.Number(charge.GetByteHours()), SegmentHours: json.Number(charge.GetSegmentHours()),
		DownloadBytes: charge.GetDownloadBytes(), BilledBytes: charge.GetBilledBytes(),
	}
}

func callAccounts[Request, Response any](ctx context.Context, client *Client, timeout time.Duration,
	call method[controlpb.AccountsClient, Request, Response], request Request,
) (Response, error) {
	defer requesttrace.BeginSpan(ctx, requesttrace.Metadata).End()
	ctx, cancel := context.WithTimeout(metadata.NewOutgoingContext(ctx, client.credentials), timeout)
	defer cancel()
	response, err := router.CallMethod(ctx, client.shared.router, ids.ControlGroup, controlpb.NewAccountsClient, call, request)
	return response, explainUnimplemented(err)
}
