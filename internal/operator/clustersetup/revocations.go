package clustersetup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/tomlfile"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// RevocationFileName is the entry of an admin bundle that copies the cluster's revocations,
// so that the restore of an older backup does not undo them.
const RevocationFileName = "revocations.toml"

// Revocations is the content of a revocation file.
type Revocations struct {
	AccessKeys      []string             `toml:"access_keys,omitempty,multiline"`
	JoinTokens      []string             `toml:"join_tokens,omitempty,multiline"`
	DeletedAccounts []ids.AccountID      `toml:"deleted_accounts,omitempty,multiline"`
	Certificates    []RevokedCertificate `toml:"revoked,omitempty"`
	RotatedKeys     []RotatedKey         `toml:"rotated_keys,omitempty"`
	Suspensions     []Suspension         `toml:"suspensions,omitempty"`
}

// RevokedCertificate names every certificate with Role and Name.
type RevokedCertificate struct {
	Role pki.Role `toml:"role"`
	Name string   `toml:"name"`
}

// RotatedKey is an access key whose grace ends at the wall time ExpiresAt.
type RotatedKey struct {
	AccessKey string    `toml:"access_key"`
	ExpiresAt time.Time `toml:"expires_at"`
}

// Suspension records that Account was suspended or resumed at the wall time ChangedAt.
type Suspension struct {
	Account     ids.AccountID `toml:"account"`
	IsSuspended bool          `toml:"suspended"`
	ChangedAt   time.Time     `toml:"changed_at"`
}

// MergeEntries adds the entries of added, and keeps only the latest Suspension of each account.
func (revocations *Revocations) MergeEntries(added Revocations) {
	revocations.AccessKeys = appendMissing(revocations.AccessKeys, added.AccessKeys)
	revocations.JoinTokens = appendMissing(revocations.JoinTokens, added.JoinTokens)
	revocations.DeletedAccounts = appendMissing(revocations.DeletedAccounts, added.DeletedAccounts)
	revocations.Certificates = appendMissing(revocations.Certificates, added.Certificates)
	revocations.RotatedKeys = appendMissing(revocations.RotatedKeys, added.RotatedKeys)

	suspensions := slices.Concat(added.Suspensions, revocations.Suspensions)
	slices.SortStableFunc(suspensions, func(left, right Suspension) int {
		return cmp.Or(cmp.Compare(left.Account, right.Account), right.ChangedAt.Compare(left.ChangedAt))
	})
	revocations.Suspensions = slices.CompactFunc(suspensions, func(left, right Suspension) bool {
		return left.Account == right.Account
	})
}

func appendMissing[Entry comparable](entries, added []Entry) []Entry {
	for _, entry := range added {
		if !slices.Contains(entries, entry) {
			entries = append(entries, entry)
		}
	}
	return entries
}

// LoadRevocations reads the revocation file at path.
func LoadRevocations(path string) (Revocations, error) {
	var revocations Revocations
	if err := tomlfile.Load(path, &revocations); err != nil {
		return Revocations{}, err
	}
	for _, certificate := range revocations.Certificates {
		if err := pki.CheckIdentity(certificate.Role, certificate.Name); err != nil {
			return Revocations{}, fmt.Errorf("%s: %w", path, err)
		}
	}
	return revocations, nil
}

// AddRevocations adds revocations to the file in bundleDirectory, which it creates if necessary.
// A lock on the directory keeps concurrent commands from losing each other's entries.
func AddRevocations(bundleDirectory string, revocations Revocations) error {
	directory, err := os.Open(bundleDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", bundleDirectory, err)
	}
	path := filepath.Join(bundleDirectory, RevocationFileName)
	merged, err := LoadRevocations(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	merged.MergeEntries(revocations)
	return tomlfile.Save(path, merged)
}
