package storagenode

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// Adoption compares a piece store with the network's record of its node.
type Adoption struct {
	StoredPieceCount int64
	// ListedPieceCount is 0 if the cluster does not know the node.
	ListedPieceCount uint64
}

// AdoptStore makes the piece directory of the stopped node in dataDirectory its current
// store, if confirm returns nil. It overrides missing files and an outdated counter,
// but not the manifest of another node, cluster or format.
func AdoptStore(ctx context.Context, dataDirectory string, confirm func(Adoption) error) (err error) {
	loaded, err := loadMember(dataDirectory)
	if err != nil {
		return err
	}
	// A symbolic link into an unmounted disk exists, so openStore refuses it.
	if err := os.Mkdir(GetPieceDirectory(dataDirectory), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	store, err := loaded.openStore(piecestore.Options{RequiredContent: piecestore.RequireNothing, AcceptsLoss: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()

	saved, _ := loadSession(loaded.getPath(sessionFileName)) // The token has addresses too.
	var record *nodepb.GetStatusResponse
	fetchRecord := func(ctx context.Context, service nodepb.NodeServiceClient) (err error) {
		record, err = service.GetStatus(ctx, &nodepb.GetStatusRequest{})
		return err
	}
	err = loaded.callOnce(ctx, saved, statusTimeout, fetchRecord)
	if err != nil && status.Code(err) != codes.NotFound {
		return fmt.Errorf("read the network's record of node %s: %w", loaded.id, err)
	}
	adoption := Adoption{StoredPieceCount: store.GetUsage().PieceCount, ListedPieceCount: record.GetListedPieceCount()}
	if err := confirm(adoption); err != nil {
		return err
	}
	return errors.Join(loaded.bindStore(store, record.GetNextStoreCounter()), store.SaveInventory())
}
