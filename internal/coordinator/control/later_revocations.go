package control

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// IsCredentialKey reports whether the store keeps an access key, a join token, an account or the revocation of a
// certificate under key.
func (state *State) IsCredentialKey(key []byte) bool {
	keyTypes := []byte{state.keys.keyType, state.joinTokens.keyType, state.accounts.keyType, revocationKeyType}
	return len(key) > 1 && key[0] == byte(TagCore) && slices.Contains(keyTypes, key[1])
}

// LaterState is a state of the control group from after a restore point. It needs only the rows of IsCredentialKey.
type LaterState struct {
	*State
	// HasSameLog holds if it follows from the restore point, so that a record which it lacks has been removed.
	HasSameLog bool
}

// hasHistoryUntil reports whether later includes the restore point's entries up to entryTime.
func (later LaterState) hasHistoryUntil(entryTime clustertime.Time) bool {
	record := later.GetIncarnationRecord()
	return later.HasSameLog || record != nil && entryTime <= later.GetTokenCheckTime(clustertime.Time(record.StartedAt), true)
}

// ApplyLaterRevocations withdraws in state and store what laterStates, which has the newest first, has withdrawn at now.
// It only removes access, and returns a description of each change. It is deterministic.
func (state *State) ApplyLaterRevocations(store kv.Transaction, laterStates []LaterState, now clustertime.Time) (changes []string) {
	for _, later := range laterStates {
		changes = slices.Concat(changes, state.applyLaterKeys(store, later, now), state.applyLaterCertificates(store, later))
		for _, token := range state.joinTokens.listAll() {
			// Another log may only have lost the token, but a new one is the whole cost of that doubt.
			if later.GetJoinToken(token.Digest) == nil {
				state.joinTokens.remove(store, token)
				changes = append(changes, fmt.Sprintf("join token %s is revoked", token.Digest))
			}
		}
	}
	return append(changes, state.applyLaterSuspensions(store, laterStates)...)
}

func (state *State) applyLaterKeys(store kv.Transaction, later LaterState, now clustertime.Time) (changes []string) {
	for _, key := range state.keys.listAll() {
		laterKey := later.GetKey(key.Id)
		if !IsKeyValid(key, now) || laterKey == nil && !later.hasHistoryUntil(clustertime.Time(key.CreatedAt)) {
			continue
		}
		key = proto.CloneOf(key)
		var effect string
		switch {
		case !IsKeyValid(laterKey, now): // Only an invalid key is ever removed.
			key.Revoked = true
			effect = "is revoked"
		case expiresLater(key.ExpiresAt, laterKey.ExpiresAt):
			key.ExpiresAt = laterKey.ExpiresAt
			key.ExpiryDate = laterKey.ExpiryDate
			effect = "expires at the end of its rotation"
		default:
			continue
		}
		state.keys.put(store, key)
		accountName := state.GetAccount(ids.AccountID(key.AccountId)).GetName()
		changes = append(changes, fmt.Sprintf("access key %s of account %q %s", key.Id, accountName, effect))
	}
	return changes
}

func (state *State) applyLaterCertificates(store kv.Transaction, later LaterState) (changes []string) {
	for _, revocation := range later.ListRevocations() {
		if !state.IsRevoked(pki.Role(revocation.Role), revocation.Name) {
			state.security.revocations.put(store, revocation)
			changes = append(changes, fmt.Sprintf("the certificate of %s %q is revoked", revocation.Role, revocation.Name))
		}
	}
	return changes
}

// applyLaterSuspensions follows the newest state that has the account, because a suspension can end.
func (state *State) applyLaterSuspensions(store kv.Transaction, laterStates []LaterState) (changes []string) {
	for _, account := range state.accounts.listAll() {
		id := ids.AccountID(account.Id)
		index := slices.IndexFunc(laterStates, func(later LaterState) bool { return later.GetAccount(id) != nil })
		if !account.Suspended && index >= 0 && laterStates[index].GetAccount(id).Suspended {
			account = proto.CloneOf(account)
			account.Suspended = true
			state.accounts.put(store, account)
			changes = append(changes, fmt.Sprintf("account %q is suspended", account.Name))
		}
	}
	return changes
}
