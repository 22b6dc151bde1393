package record

import (
	"encoding/binary"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// packedAliasSize is the number of bytes of MaxAlias.
const packedAliasSize = 3

// PackedHolders is a Holders in half the memory.
type PackedHolders struct {
	count, lostCount uint8
	// aliases has a spare byte, so that each alias is read with one load.
	aliases [packedAliasSize*ids.TotalPieces + 1]byte
}

// Pack overwrites packed with holders.
func (packed *PackedHolders) Pack(holders *Holders) {
	packed.count = uint8(holders.count)
	packed.lostCount = uint8(holders.lostCount)
	for index, alias := range holders.aliases[:holders.count+holders.lostCount] {
		binary.LittleEndian.PutUint32(packed.aliases[index*packedAliasSize:], uint32(alias))
	}
}

// Unpack overwrites holders.
func (packed *PackedHolders) Unpack(holders *Holders) {
	holders.count = uint32(packed.count)
	holders.lostCount = uint32(packed.lostCount)
	for index := range min(int(packed.count+packed.lostCount), ids.TotalPieces) {
		word := binary.LittleEndian.Uint32(packed.aliases[index*packedAliasSize : index*packedAliasSize+4])
		holders.aliases[index] = ids.NodeAlias(word) & MaxAlias
	}
}
