package disks

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/piecestore"
)

// BenchmarkCompaction reports the disk time for each copied piece of the mean size, from one full log.
func BenchmarkCompaction(b *testing.B) {
	const pieceCount = 220
	for _, garbagePercent := range []int{25, 30, 60} {
		b.Run(fmt.Sprintf("garbage=%d", garbagePercent), func(b *testing.B) {
			for b.Loop() {
				state, err := OpenState(filepath.Join(b.TempDir(), "state"))
				testcheck.RequireNoError(b, err)
				options := piecestore.Options{Allocation: 1 << 40, WrapFile: NewDisk(state, 4<<20).WrapFile}
				store, err := piecestore.Open(b.TempDir(), options)
				testcheck.RequireNoError(b, err)
				var purged []ids.PieceID
				piece := piecestore.Piece{Data: make([]byte, 1_160_000)}
				for serial, position := range rand.New(rand.NewPCG(1, 1)).Perm(pieceCount) {
					binary.BigEndian.PutUint64(piece.ID.Segment[8:], uint64(serial))
					testcheck.RequireNoError(b, store.Put([]piecestore.Piece{piece})[0])
					if position < pieceCount*garbagePercent/100 {
						purged = append(purged, piece.ID)
					}
				}
				testcheck.RequireNoError(b, store.Purge(purged))
				state.SetEnabled(true)
				testcheck.RequireNoError(b, store.Compact(b.Context()))
				b.ReportMetric(state.GetUsage().GetBusyTime().Seconds()*1000/float64(pieceCount-len(purged)), "disk-ms/piece")
				testcheck.RequireNoError(b, errors.Join(store.Close(), state.Close()))
			}
		})
	}
}
