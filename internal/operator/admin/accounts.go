package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/accesskey"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// AccountLimits are unlimited where they are 0.
type AccountLimits struct {
	QuotaBytes int64 `json:"quota_bytes"`
	// RequestsPerSecond is enforced by each coordinator separately.
	RequestsPerSecond uint32 `json:"requests_per_second"`
}

// Account is a customer.
type Account struct {
	ID        uint64 `json:"id"`
	Name      string `json:"name"`
	Suspended bool   `json:"suspended"`
	// Deleting is set from the start of a deletion until the account disappears.
	Deleting bool `json:"deleting"`
	// PurgeAt is set while the deletion can be canceled, and is the end of that period.
	PurgeAt time.Time `json:"purge_at,omitzero"`
	// HasDeletionGrace is false for a deletion that waits only for locked versions.
	HasDeletionGrace bool `json:"-"`
	// HasLockedVersions is set once a compliance retention or a legal hold has postponed PurgeAt.
	HasLockedVersions bool `json:"has_locked_versions,omitzero"`
	AccountLimits
	// UsedBytes is the result of the last accounting scan.
	UsedBytes int64 `json:"used_bytes"`
	// TrashBytes is the deleted or overwritten data that nodes still held in that scan.
	TrashBytes int64 `json:"trash_bytes"`
	// MetadataBytes is the size of the records of its objects and uploads in that scan. It is 0 without a quota.
	MetadataBytes int64     `json:"metadata_bytes"`
	CreatedAt     time.Time `json:"created_at"`
}

// AccountDetails is an account with its keys and buckets.
type AccountDetails struct {
	Account
	Keys    []Key    `json:"keys"`
	Buckets []string `json:"buckets"`
}

// AccountChanges leaves the fields that are nil unchanged.
type AccountChanges struct {
	Suspended         *bool
	QuotaBytes        *int64
	RequestsPerSecond *uint32
}

// KeyScope restricts a key.
type KeyScope = accesskey.Scope

// Key is an access key.
type Key = accesskey.Key

func convertAccount(record *controlpb.Account) Account {
	return Account{
		ID:        record.GetId(),
		Name:      record.GetName(),
		Suspended: record.GetSuspended(),
		AccountLimits: AccountLimits{
			QuotaBytes:        record.GetQuotaBytes(),
			RequestsPerSecond: record.GetRequestsPerSecond(),
		},
		UsedBytes:     record.GetUsedBytes(),
		TrashBytes:    record.GetTrashBytes(),
		MetadataBytes: record.GetMetadataBytes(),
		CreatedAt:     convertTime(record.GetCreatedAt()),
		Deleting:      record.GetPhase() != controlpb.AccountPhase_ACCOUNT_PHASE_ACTIVE,
		PurgeAt:       convertTime(record.GetPurgeAt()),

		HasDeletionGrace:  record.GetDeletionGrace() != 0,
		HasLockedVersions: record.GetHasLockedVersions(),
	}
}

// CreateAccount fails with controlerror.ErrAlreadyExists if name is in use.
func (client *Client) CreateAccount(ctx context.Context, name string, limits AccountLimits) (Account, error) {
	response, err := client.executeCommand(
		ctx,
		&controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_CreateAccount{
			CreateAccount: &controlpb.CreateAccount{
				Name:              name,
				QuotaBytes:        limits.QuotaBytes,
				RequestsPerSecond: limits.RequestsPerSecond,
			},
		}},
	)
	return convertAccount(response.GetAccount()), err
}

// UpdateAccount suspends or resumes the account name, or changes its limits.
func (client *Client) UpdateAccount(ctx context.Context, name string, changes AccountChanges) (Account, error) {
	response, err := client.executeCommand(
		ctx,
		&controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_UpdateAccount{
			UpdateAccount: &controlpb.UpdateAccount{
				Name:              name,
				Suspended:         changes.Suspended,
				QuotaBytes:        changes.QuotaBytes,
				RequestsPerSecond: changes.RequestsPerSecond,
			},
		}},
	)
	return convertAccount(response.GetAccount()), err
}

// deletionPollInterval is the period at which WaitForAccountDeletion checks its progress.
const deletionPollInterval = 250 * time.Millisecond

// StartAccountDeletion disables the account name, and makes the coordinators delete it after its grace period.
// Without purge it refuses an account that has a bucket. It may be repeated.
func (client *Client) StartAccountDeletion(ctx context.Context, name string, purge bool) (Account, error) {
	deletion := &controlpb.OperatorCommand_DeleteAccount{
		DeleteAccount: &controlpb.DeleteAccount{Name: name, Purge: purge},
	}
	response, err := client.executeCommand(ctx, &controlpb.OperatorCommand{Operation: deletion})
	return convertAccount(response.GetAccount()), err
}

// UndeleteAccount cancels the deletion of the account name. After its grace period, it fails
// with controlerror.ErrNotFound.
func (client *Client) UndeleteAccount(ctx context.Context, name string) (Account, error) {
	operation := &controlpb.OperatorCommand_UndeleteAccount{UndeleteAccount: &controlpb.UndeleteAccount{Name: name}}
	response, err := client.executeCommand(ctx, &controlpb.OperatorCommand{Operation: operation})
	return convertAccount(response.GetAccount()), err
}

// WaitForAccountDeletion returns once the account name, its buckets and their rows are gone. It fails once
// locked versions have postponed that.
func (client *Client) WaitForAccountDeletion(ctx context.Context, name string) error {
	for {
		account, err := client.GetAccount(ctx, name)
		// An account that is not being deleted is a new one with the same name.
		if errors.Is(err, controlerror.ErrNotFound) || err == nil && !account.Deleting {
			return nil
		}
		if account.HasLockedVersions {
			return fmt.Errorf("account %q is disabled, but has versions under compliance retention or legal hold, "+
				"so it is not deleted before %s", name, account.PurgeAt.Format(time.RFC3339))
		}
		if err == nil {
			err = poll.SleepFor(ctx, deletionPollInterval)
		}
		if err != nil {
			return fmt.Errorf("the deletion of account %q continues; repeat the command to wait for it: %w", name, err)
		}
	}
}

// ListAccounts returns every account in order of creation.
func (client *Client) ListAccounts(ctx context.Context) ([]Account, error) {
	response, err := callControl(
		ctx, client, adminpb.NewAdminClient, adminpb.AdminClient.ListAccounts, &adminpb.ListAccountsRequest{},
	)
	accounts := make([]Account, len(response.GetAccounts()))
	for index, record := range response.GetAccounts() {
		accounts[index] = convertAccount(record)
	}
	return accounts, err
}

// GetAccount returns the account name, without secrets.
func (client *Client) GetAccount(ctx context.Context, name string) (AccountDetails, error) {
	response, err := callControl(
		ctx, client, adminpb.NewAdminClient, adminpb.AdminClient.GetAccount, &adminpb.GetAccountRequest{Name: name},
	)
	details := AccountDetails{Account: convertAccount(response.GetAccount()), Keys: []Key{}, Buckets: []string{}}
	for _, record := range response.GetKeys() {
		details.Keys = append(details.Keys, accesskey.ConvertRecord(record, response.ControlTime))
	}
	for _, bucket := range response.GetBuckets() {
		details.Buckets = append(details.Buckets, bucket.Name)
	}
	return details, err
}

// CreateKey returns a new key of the account, with its secret.
func (client *Client) CreateKey(ctx context.Context, accountName string, scope KeyScope) (Key, error) {
	command, err := accesskey.NewCommand(scope)
	if err != nil {
		return Key{}, err
	}
	command.Id = accesskey.GenerateID()
	command.AccountName = accountName
	return client.issueKey(ctx, &controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_CreateKey{CreateKey: command}})
}

// RotateKey returns a new key with the scope of accessKey, which expires after grace.
func (client *Client) RotateKey(ctx context.Context, accessKey string, grace time.Duration) (Key, error) {
	return client.issueKey(ctx, &controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_RotateKey{
		RotateKey: &controlpb.RotateKey{OldId: accessKey, NewId: accesskey.GenerateID(), Grace: int64(grace)},
	}})
}

func (client *Client) issueKey(ctx context.Context, command *controlpb.OperatorCommand) (Key, error) {
	response, err := client.executeCommand(ctx, command)
	if err != nil {
		return Key{}, err
	}
	return accesskey.ConvertNewRecord(response.Key, response.SecretKey), nil
}

// RevokeKey permanently disables accessKey, and the keys that were created with it.
func (client *Client) RevokeKey(ctx context.Context, accessKey string) error {
	_, err := client.executeCommand(ctx, &controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_RevokeKey{
		RevokeKey: &controlpb.RevokeKey{Id: accessKey},
	}})
	return err
}
