package clustersetup

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/tomlfile"
)

// RevocationFileName is the entry of an admin bundle that copies the cluster's revocations,
// so that the restore of an older backup does not undo them.
const RevocationFileName = "revocations.toml"

// Revocation is an entry of a revocation file.
type Revocation struct {
	Role pki.Role `toml:"role"`
	Name string   `toml:"name"`
}

type revocationFile struct {
	Revoked []Revocation `toml:"revoked"`
}

// LoadRevocations reads the revocation file at path.
func LoadRevocations(path string) ([]Revocation, error) {
	var file revocationFile
	if err := tomlfile.Load(path, &file); err != nil {
		return nil, err
	}
	for _, revocation := range file.Revoked {
		if err := pki.CheckIdentity(revocation.Role, revocation.Name); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return file.Revoked, nil
}

// AddRevocations adds revocations to the file at path, which need not exist.
func AddRevocations(path string, revocations []Revocation) error {
	merged, err := LoadRevocations(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, revocation := range revocations {
		if !slices.Contains(merged, revocation) {
			merged = append(merged, revocation)
		}
	}
	return tomlfile.Save(path, revocationFile{Revoked: merged})
}
